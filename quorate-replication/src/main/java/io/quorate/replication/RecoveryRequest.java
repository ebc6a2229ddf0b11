package io.quorate.replication;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The parameters of a group recovery.
 *
 * @param time selects the epoch range of the {@link Succession successor}
 * @param descriptors the {@link Member#descriptor} of each node of the successor; the recovering node may be omitted
 */
public record RecoveryRequest(Instant time, Map<NodeId, String> descriptors, LineageEncoder lineageEncoder) {
    /** Records in the successor's log which group it continues. */
    @FunctionalInterface
    public interface LineageEncoder {
        /** Returns the payloads of the successor's first entries. The entries up to {@code lastIndex} are those that {@code groupId} has committed, and later ones belong to the successor. */
        List<byte[]> encodeEntries(long groupId, long lastIndex);
    }
}
