package io.quorate.replication.health;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What each member periodically tells all others, from group version 4 on. No safety rule depends on it.
 *
 * @param summary see {@link HealthHistory#summarizeSamples}
 * @param slowness null unless the member has found itself slow
 * @param handoverDelayMillis the time for which no slow primary may hand over, because this member recently has
 */
public record HealthReport(
        HealthSample summary,
        Availability availability,
        @Nullable Slowness slowness,
        long handoverDelayMillis) {
    private static final int FORMAT_VERSION = 1;

    /**
     * What a member could do for a slow one.
     *
     * @param isCurrent whether it has the group's recent writes, so that its measurements are comparable
     * @param acceptsReads whether it is a replica to which routers send reads
     * @param acceptsPrimaryRole whether it is neither drained nor worse than {@code Readiness.WARMING_UP}
     */
    public record Availability(boolean isCurrent, boolean acceptsReads, boolean acceptsPrimaryRole) {}

    public byte[] encode() {
        return FieldWriter.encode(writer -> {
            summary.writeFields(writer.writeByte(FORMAT_VERSION));
            writer.writeBoolean(availability.isCurrent)
                    .writeBoolean(availability.acceptsReads)
                    .writeBoolean(availability.acceptsPrimaryRole)
                    .writeBoolean(slowness != null);
            if (slowness != null) {
                slowness.writeFields(writer);
            }
            writer.writeLong(handoverDelayMillis);
        });
    }

    public static HealthReport decode(byte[] bytes) {
        return FieldReader.decode(
                "health report",
                FORMAT_VERSION,
                ByteBuffer.wrap(bytes),
                reader -> new HealthReport(
                        HealthSample.readFields(reader),
                        new Availability(reader.readBoolean(), reader.readBoolean(), reader.readBoolean()),
                        reader.readBoolean() ? Slowness.readFields(reader) : null,
                        reader.readCounter()));
    }
}
