package io.quorate.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of one node's protocol state.
 *
 * @param groupId {@link DurableState#NO_GROUP} until the node has joined a group
 * @param baseIndex the index that precedes the first retained entry
 * @param logStalled whether an fsync of the log has been pending for longer than the stall timeout
 * @param replicas the other members as the primary sees them; empty on any other node
 * @param problem why this node has no primary, if it knows
 * @param appliedEpoch see {@link io.quorate.replication.message.NodeReport#appliedEpoch}
 * @param hasGenerationNotice whether a peer has reported that its cluster file names a later generation
 */
public record ReplicationStatus(
        long groupId,
        RoleState roleState,
        TrustState trust,
        long incarnation,
        long baseIndex,
        LogPosition lastPosition,
        long durableIndex,
        boolean logStalled,
        long commitIndex,
        long appliedIndex,
        Membership membership,
        List<ReplicaStatus> replicas,
        @Nullable String problem,
        long appliedEpoch,
        boolean hasGenerationNotice) {

    /** The last report of one replica. Its values are unknown or outdated unless it is {@code reachable}. */
    public record ReplicaStatus(
            NodeId id,
            boolean reachable,
            TrustState trust,
            long durableIndex,
            long appliedIndex,
            boolean awaitingSnapshot,
            int remainingBuildSteps) {}
}
