package io.quorate.replication;

import java.time.Instant;
import java.util.Map;

/**
 * The parameters of a group recovery.
 *
 * @param time selects the epoch range of the {@link Succession successor}
 * @param descriptors the {@link Member#descriptor} of each node of the successor; the recovering node may be omitted
 */
public record RecoveryRequest(Instant time, Map<NodeId, String> descriptors) {}
