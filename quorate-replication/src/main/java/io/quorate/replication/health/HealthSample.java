package io.quorate.replication.health;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;

/**
 * What one node has measured in one interval, or a summary of several.
 *
 * @param delayedPercent the share of the time in which a message would have waited over 25 ms for a processor
 * @param syncMicros the duration of the log's fsyncs, or 0 if there was none
 * @param readMicros the duration of a direct read of one block of a table file
 */
public record HealthSample(long delayedPercent, long syncMicros, long readMicros, Load load) {
    /**
     * What the node's own process has consumed.
     *
     * @param availableMillicores the processor time that it could have had, including {@code usedMillicores}
     * @param bytesPerSecond read from the disk and written to it
     */
    public record Load(long usedMillicores, long availableMillicores, long readsPerSecond, long bytesPerSecond) {}

    void writeFields(FieldWriter writer) {
        writer.writeLong(delayedPercent)
                .writeLong(syncMicros)
                .writeLong(readMicros)
                .writeLong(load.usedMillicores)
                .writeLong(load.availableMillicores)
                .writeLong(load.readsPerSecond)
                .writeLong(load.bytesPerSecond);
    }

    static HealthSample readFields(FieldReader reader) {
        return new HealthSample(
                reader.readCounter(),
                reader.readCounter(),
                reader.readCounter(),
                new Load(reader.readCounter(), reader.readCounter(), reader.readCounter(), reader.readCounter()));
    }
}
