package io.quorate.node.replica;

import io.quorate.log.CommittedLogReader;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.Membership;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.RoleState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in its group, whatever its role. Every method is thread-safe and none blocks. Futures complete on
 * the replication thread, so their dependent actions must not block.
 */
public interface Replica {
    NodeId getNodeId();

    RoleState getRoleState();

    Membership getMembership();

    /** Returns whether this process has caught up after its start or an absence, and has not learned that it is no longer a member. */
    boolean isServingReads();

    /** Returns whether the disk of the tables has stopped answering reads. */
    boolean isDiskStalled();

    long getCommitIndex();

    /** An entry counts as applied here and in {@link #getApplyLag} once reads can see it. */
    long getAppliedIndex();

    /** Returns the time since this node learned of the oldest commit that it has not applied; zero if there is none. */
    Duration getApplyLag();

    /**
     * Calls {@code listener} after each change of the role state, the membership or {@link #isServingReads}, on the
     * replication thread. It must not block.
     */
    void addStateListener(Runnable listener);

    CompletableFuture<ReplicationStatus> fetchStatus();

    /** Creates the group from these nodes and their member descriptors. */
    CompletableFuture<OperationResult> createGroup(Map<NodeId, String> descriptors);

    CompletableFuture<OperationResult> requestFailover();

    /** On the primary of {@code epoch}: hands over to {@code target}, or to the best replica if it is null. */
    CompletableFuture<OperationResult> requestSwitchover(long epoch, @Nullable NodeId target);

    CompletableFuture<OperationResult> changeMembership(MembershipChange change);

    CompletableFuture<OperationResult> recordRemoval();

    CompletableFuture<OperationResult> trustDisk();

    CompletableFuture<OperationResult> recoverGroup(RecoveryRequest request);

    /** Calls {@link io.quorate.replication.protocol.ReplicationProtocol#setGroupSelection}, and returns the status after it. */
    CompletableFuture<ReplicationStatus> setGroupSelection(GroupSelection selection);

    /** See {@link io.quorate.replication.protocol.ReplicationProtocol#setRemainingBuildFraction}. */
    void setRemainingBuildFraction(double fraction);

    /** Installs a peer's tables unless apply reaches {@code minimumIndex} first. */
    void requestSnapshot(long minimumIndex);

    /** Returns whether a snapshot may soon replace the tables and the builds of this node. */
    boolean isSnapshotPending();

    /** Returns a reader of this node's committed entries from {@code firstIndex} on. */
    CommittedLogReader createCommittedReader(long firstIndex);
}
