package io.quorate.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the protocol's state changes on the protocol thread. No method may block or call into the protocol. */
public interface ReplicationListener {
    /** Entries up to {@code commitIndex} may be applied, even before they are durable on this node. */
    void onCommitIndexAdvanced(long commitIndex);

    /**
     * When the role changes from PRIMARY or DRAINING to neither, the entries up to the last reported commit index are
     * committed, the outcome of later ones is unknown, and pending read confirmations have failed, except as {@link #onSwitchoverReadsConfirmed} describes.
     */
    void onRoleChanged(RoleState state, String cause);

    /**
     * Returns a payload that the applied state needs before this node may serve as the primary, or null. The node logs it,
     * and asks again once it is applied.
     */
    default byte @Nullable [] findRequiredPayload() {
        return null;
    }

    /** Reads with a ticket up to {@code ticket} are linearizable once {@code readIndex} is applied. */
    void onReadsConfirmed(long ticket, long readIndex);

    /** Called once after the start and once after each request for a barrier. The node serves no read until it has applied {@code barrierIndex}. */
    void onReadBarrier(long barrierIndex);

    /** The reads that were unconfirmed when this node stepped down in a switchover are linearizable once {@code readIndex} is applied. */
    void onSwitchoverReadsConfirmed(long readIndex);

    /** The node has learned that it is not a member, and serves no read until a call with a null {@code reason}. */
    void onExclusionChanged(@Nullable String reason);

    /**
     * The log no longer continues the tables. The node must durably install a peer's tables with an applied index of at
     * least {@code minimumIndex}, retrying until it succeeds, and then call {@code ReplicationProtocol.onApplied}. A
     * snapshot carries no protocol state. The log is received meanwhile, and a later call supersedes this one.
     *
     * @param sources the peers to ask, best first
     */
    void onSnapshotRequired(long minimumIndex, List<NodeId> sources);

    /** Called at the first poll, and whenever the membership in force changes. */
    void onMembershipChanged(Membership membership);
}
