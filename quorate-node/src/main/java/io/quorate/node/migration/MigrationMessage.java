package io.quorate.node.migration;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.BuildReport;
import io.quorate.migration.pacing.LatencyReading;
import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message between the migration services of a group. Any message may be lost. */
sealed interface MigrationMessage {
    int FORMAT_VERSION = 1;
    int RECONFIRM_TAG = 0;
    int REPORT_TAG = 1;
    int WRITE_LATENCY_TAG = 2;
    int LEADERS_TAG = 3;

    /** From the primary, from group version 2 on: the most advanced report of each build. */
    record Leaders(long epoch, List<BuildReport> builds) implements MigrationMessage {}

    /** From the primary, for pacing. {@code isBehind} concerns the recipient's builds, and needs group version 4. */
    record WriteLatency(long epoch, LatencyReading reading, boolean isBehind) implements MigrationMessage {}

    /** From the primary: asks for an immediate report. */
    record Reconfirm(long epoch, long round) implements MigrationMessage {}

    /**
     * To the primary of {@code epoch}.
     *
     * @param confirmedRound the last round received in {@code epoch} before the report was made, or 0
     */
    record Report(
            long epoch,
            long incarnation,
            long confirmedRound,
            long appliedIndex,
            Duration applyLag,
            long availableDiskBytes,
            List<BuildReport> builds)
            implements MigrationMessage {
        Optional<BuildReport> findBuild(long buildId) {
            return builds.stream().filter(build -> build.buildId() == buildId).findAny();
        }

        /** Returns whether this node is still working on a build that has ended on {@code primary}. */
        boolean isCatchingUpWith(Report primary) {
            return streamOutdatedBuilds(primary).findAny().isPresent();
        }

        /** Returns whether such a build has begun or advanced since this node's {@code previous} report. */
        boolean hasAdvancedSince(Report previous, Report primary) {
            return streamOutdatedBuilds(primary)
                    .anyMatch(build -> previous.findBuild(build.buildId())
                            .map(earlier -> earlier.progress().fraction()
                                    < build.progress().fraction())
                            .orElse(true));
        }

        private Stream<BuildReport> streamOutdatedBuilds(Report primary) {
            return builds.stream()
                    .filter(build -> !build.isFailed()
                            && !build.isReady()
                            && build.buildId() <= primary.appliedIndex()
                            && primary.findBuild(build.buildId()).isEmpty());
        }
    }

    long epoch();

    default byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);

        writer.writeVarLong(epoch());
        switch (this) {
            case Reconfirm reconfirm -> {
                writer.writeByte(RECONFIRM_TAG);
                writer.writeVarLong(reconfirm.round());
            }
            case WriteLatency(long _, LatencyReading reading, boolean isBehind) -> {
                writer.writeByte(WRITE_LATENCY_TAG);
                writer.writeVarLong(reading.limitNanos());
                writer.writeLong(Double.doubleToLongBits(reading.excessFraction()));
                writer.writeLong(Double.doubleToLongBits(reading.overloadFraction()));
                if (isBehind) {
                    writer.writeBoolean(true);
                }
            }
            case Leaders leaders -> {
                writer.writeByte(LEADERS_TAG);
                writer.writeList(leaders.builds(), build -> writeBuild(build, writer));
            }
            case Report report -> {
                writer.writeByte(REPORT_TAG);
                writer.writeVarLong(report.incarnation());
                writer.writeVarLong(report.confirmedRound());
                writer.writeVarLong(report.appliedIndex());
                writer.writeVarLong(report.applyLag().toMillis());
                writer.writeLong(report.availableDiskBytes());
                writer.writeList(report.builds(), build -> writeBuild(build, writer));
            }
        }
        return writer.toByteArray();
    }

    static MigrationMessage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        reader.checkFormatVersion("migration message", FORMAT_VERSION);
        long epoch = reader.readVarLong();
        int tag = reader.readByte();
        return switch (tag) {
            case RECONFIRM_TAG -> new Reconfirm(epoch, reader.readVarLong());
            case WRITE_LATENCY_TAG ->
                new WriteLatency(
                        epoch,
                        new LatencyReading(
                                reader.readVarLong(),
                                Double.longBitsToDouble(reader.readLong()),
                                Double.longBitsToDouble(reader.readLong())),
                        reader.hasRemaining() && reader.readBoolean());
            case LEADERS_TAG -> new Leaders(epoch, reader.readList(() -> readBuild(reader)));
            case REPORT_TAG ->
                new Report(
                        epoch,
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        Duration.ofMillis(reader.readVarLong()),
                        reader.readLong(),
                        reader.readList(() -> readBuild(reader)));
            default -> throw new IllegalArgumentException("unknown migration message tag " + tag);
        };
    }

    private static void writeBuild(BuildReport build, ByteWriter writer) {
        ShadowProgress progress = build.progress();
        writer.writeVarLong(build.buildId());
        writer.writeString(progress.phase().name());
        writer.writeVarLong(progress.copiedRowCount());
        writer.writeVarLong(progress.estimatedRowCount());
        writer.writeLong(Double.doubleToLongBits(progress.fraction()));
        writeOptionalString(progress.waitReason(), writer);
        writer.writeVarInt(progress.conflictCount());
        writeOptionalString(progress.failure(), writer);
        writer.writeBoolean(build.remainingTime() != null);
        if (build.remainingTime() != null) {
            writer.writeVarLong(build.remainingTime().toMillis());
        }
    }

    private static BuildReport readBuild(ByteReader reader) {
        long buildId = reader.readVarLong();
        ShadowProgress progress = new ShadowProgress(
                ShadowProgress.Phase.valueOf(reader.readString()),
                reader.readVarLong(),
                reader.readVarLong(),
                Double.longBitsToDouble(reader.readLong()),
                readOptionalString(reader),
                reader.readVarInt(),
                readOptionalString(reader));
        return new BuildReport(
                buildId, progress, reader.readBoolean() ? Duration.ofMillis(reader.readVarLong()) : null);
    }

    private static void writeOptionalString(@Nullable String value, ByteWriter writer) {
        writer.writeString(value == null ? "" : value);
    }

    private static @Nullable String readOptionalString(ByteReader reader) {
        String value = reader.readString();
        return value.isEmpty() ? null : value;
    }
}
