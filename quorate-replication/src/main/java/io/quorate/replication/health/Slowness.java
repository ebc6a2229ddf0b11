package io.quorate.replication.health;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import io.quorate.replication.NodeId;
import java.util.List;

/** The evidence that a node is slow: its delay and that of {@code peer}, in the unit of {@link HealthSample}. */
public record Slowness(Resource resource, long delay, NodeId peer, long peerDelay) {
    private static final List<Resource> RESOURCE_CODES =
            List.of(Resource.PROCESSOR, Resource.DISK_READS, Resource.LOG_SYNCS);

    public String describeCause() {
        String measurement = switch (resource) {
            case PROCESSOR -> "a slow processor: delayed_time=";
            case DISK_READS -> "slow disk reads: read_latency=";
            case LOG_SYNCS -> "slow fsyncs: fsync_latency=";
        };
        // The first use of a formatter or of a concatenation takes a node with 5% of a processor most of a second.
        StringBuilder text = new StringBuilder(measurement);
        appendDelay(text, delay).append(", against ");
        return appendDelay(text, peerDelay).append(" on ").append(peer.name()).toString();
    }

    private StringBuilder appendDelay(StringBuilder text, long value) {
        return resource == Resource.PROCESSOR
                ? text.append(value).append('%')
                : text.append(value / 1000).append('.').append(value / 100 % 10).append("ms");
    }

    void writeFields(FieldWriter writer) {
        writer.writeByte(RESOURCE_CODES.indexOf(resource))
                .writeLong(delay)
                .writeString(peer.name())
                .writeLong(peerDelay);
    }

    static Slowness readFields(FieldReader reader) {
        return new Slowness(
                reader.readCode(RESOURCE_CODES),
                reader.readCounter(),
                new NodeId(reader.readString()),
                reader.readCounter());
    }
}
