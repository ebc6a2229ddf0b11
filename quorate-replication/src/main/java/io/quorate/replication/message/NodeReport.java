package io.quorate.replication.message;

import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.Readiness;
import io.quorate.replication.TrustState;

/**
 * A node's description of itself, included in every reply that counts toward a sufficient set.
 *
 * @param nonce random; replaced at each start and whenever the node learns that it is stale
 * @param lastPosition the last received entry, durable or not
 * @param remainingBuildSteps the unfinished part of the node's migration builds, from 0 to {@link #MAX_BUILD_STEPS}
 * @param appliedEpoch the epoch of an applied entry if it is above that of {@code lastPosition}, and otherwise 0. Tables
 *     record it from group version 5.
 */
public record NodeReport(
        TrustState trust,
        long incarnation,
        long nonce,
        Readiness readiness,
        LogPosition basePosition,
        LogPosition lastPosition,
        long commitIndex,
        long appliedIndex,
        int remainingBuildSteps,
        long appliedEpoch) {
    public static final int MAX_BUILD_STEPS = 31;

    /** Returns whether entries are missing between the node's tables and its log. */
    public boolean isAwaitingSnapshot() {
        return appliedIndex < basePosition.index();
    }

    /**
     * Returns the position that a candidate must hold to count this node. A node that awaits a snapshot requires only
     * its committed base, because its later entries have counted toward no commit.
     */
    public LogPosition getRequiredPosition() {
        return isAwaitingSnapshot() ? basePosition : lastPosition;
    }

    /** Returns an index that is known to be committed, whatever the node's trust. It can be above the node's log. */
    public long getCommittedIndex() {
        return Math.max(commitIndex, appliedIndex);
    }

    /** Returns whether a log that ends at {@code position} lacks an entry that this node knows to be committed. */
    public boolean hasCommitsMissingFrom(LogPosition position) {
        return getCommittedIndex() > position.index() || appliedEpoch > position.epoch();
    }

    /** Returns the reported trust, or STALE if {@code member} shows that the reporting incarnation is superseded. */
    public TrustState getTrustAs(Member member) {
        return trust == TrustState.VERIFIED && incarnation < member.incarnation() ? TrustState.STALE : trust;
    }
}
