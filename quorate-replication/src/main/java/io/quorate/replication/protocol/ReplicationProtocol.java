package io.quorate.replication.protocol;

import io.quorate.replication.GroupSelection;
import io.quorate.replication.Membership;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Readiness;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.message.Envelope;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one node's protocol state. Its effects go to {@code LogStorage}, {@code Transport} and {@code
 * ReplicationListener}.
 *
 * <p>One thread makes all calls, and calls {@link #poll} after each batch of other inputs. Callbacks run on that thread
 * and must not call into the protocol. An {@link IllegalStateException} reports a violated invariant and must stop the
 * node.
 */
public interface ReplicationProtocol {
    /** Returned instead of an index or ticket when this node is not the primary of the given epoch. */
    long REFUSED = -1;

    /**
     * Runs timers, and emits the batched messages and the sync request for the inputs since the last call.
     *
     * @return the number of milliseconds after which to call again if no input arrives
     */
    int poll(long nowMillis);

    /** Delivers a message from an authenticated peer, which need not be in this node's membership. */
    void onMessage(NodeId sender, Envelope envelope);

    /** Reports a new connection to {@code peer}; earlier messages to it may have been lost. */
    void onPeerConnected(NodeId peer);

    /** Reports that there is no connection to {@code peer} and that an attempt to connect was refused. */
    void onPeerDown(NodeId peer);

    /**
     * Reports that {@code peer} sends or accepts part of a large message, which delays heartbeats and their replies.
     */
    void onTransferProgress(NodeId peer);

    /** Completes {@code LogStorage.requestSync}. */
    void onSynced(long sequence);

    /** Reports the applied index, after a batch of entries or the durable installation of a snapshot. */
    void onApplied(long appliedIndex);

    /** Reports a count that rises while apply advances within one large entry, so that this is no stall. */
    void onApplyProgress(long partCount);

    void setReadiness(Readiness readiness);

    /** Sets the unfinished part of this node's migration builds, from 0 to 1. It must be 0 below group version 4. */
    void setRemainingBuildFraction(double fraction);

    /** While {@code expected}, a primary asks the replicas to tolerate its silence for longer. */
    void setLongPauseExpected(boolean expected);

    /** Sets the peers that may discard entries for lack of disk space. A membership change must not depend on them. */
    void setFullPeers(Set<NodeId> peers);

    /** Appends a DATA entry and returns its index, or {@link #REFUSED}, after which all of {@code epoch} is refused. */
    long submit(long epoch, byte[] payload);

    /**
     * Returns a ticket for {@code ReplicationListener.onReadsConfirmed}, ascending in an epoch, or {@link #REFUSED}.
     */
    long requestReadConfirmation(long epoch);

    /** Gives up the entries through {@code index}, which must not exceed the durable applied index of the tables. */
    void trimLog(long index);

    /** Creates the group from these nodes and their {@code Member.descriptor}s. All must be running and empty. */
    void createGroup(Map<NodeId, String> descriptors, Consumer<OperationResult> callback);

    /** On any node: promotes a node if a sufficient set has lost the primary. UNNECESSARY if there is a primary. */
    void requestFailover(Consumer<OperationResult> callback);

    /** On the primary of {@code epoch}: hands over to {@code target}, or to the best replica if it is null. */
    void requestSwitchover(long epoch, @Nullable NodeId target, Consumer<OperationResult> callback);

    /** On the primary: commits one membership change. */
    void changeMembership(MembershipChange change, Consumer<OperationResult> callback);

    /** Asks for another {@code ReplicationListener.onReadBarrier}, with a commit index from after this call. */
    void requestReadBarrier();

    /** Returns the highest commit index of a majority that has just reported the loss of the primary, if one has. */
    OptionalLong findCommitIndexWithoutPrimary();

    /** Excludes this node until a primary contacts it, because an operator has removed it from the group. */
    OperationResult recordRemoval();

    /** Makes this unverified node verified, on the operator's assurance that its disk was not rolled back. */
    OperationResult trustDisk();

    /** If no sufficient set is reachable, makes this node the only voter of a {@code Succession successor group}. */
    void recoverGroup(RecoveryRequest request, Consumer<OperationResult> callback);

    /** Replaces the previous selection. It takes effect at once, and is not durable. */
    void setGroupSelection(GroupSelection selection);

    /** Returns the membership under which the next entry would commit. */
    Membership getMembership();

    ReplicationStatus getStatus();
}
