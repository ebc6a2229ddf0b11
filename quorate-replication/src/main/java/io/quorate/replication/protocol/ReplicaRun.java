package io.quorate.replication.protocol;

import io.quorate.replication.Member;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.NodeReport;

/**
 * What one process run of a replica has told the primary.
 *
 * <p>Invariant: trust and acknowledgements come from the same run, so the trust that a later run earns never vouches
 * for an acknowledgement that was forgotten in between.
 */
final class ReplicaRun {
    /** The first round that began after the primary learned of this run. No earlier run can echo it. */
    private final long firstRound;

    private boolean behindRecord;
    private NodeReport report;
    private long round;
    private long durableIndex;
    private long countedIndex;
    private boolean needsReadBarrier;

    /** {@code recordedIndex} is the highest index that earlier runs acknowledged to this primary. */
    ReplicaRun(NodeReport report, long firstRound, long recordedIndex) {
        this.report = report;
        this.firstRound = firstRound;
        behindRecord =
                report.trust() != TrustState.STALE && report.lastPosition().index() < recordedIndex;
    }

    void onReply(AppendReply reply) {
        // Only a process that was resumed from a memory snapshot keeps its nonce and loses what it has acknowledged.
        behindRecord |= reply.round() > round && reply.report().lastPosition().index() < durableIndex;
        if (reply.round() >= round) {
            round = reply.round();
            report = reply.report();
            needsReadBarrier = reply.needsReadBarrier();
        }
        durableIndex = Math.max(durableIndex, reply.durableIndex());
        if (!reply.report().isAwaitingSnapshot()) {
            countedIndex = Math.max(countedIndex, reply.durableIndex());
        }
    }

    /** Returns whether the run has lost state and does not know it. */
    boolean isUndeclaredStale(Member member) {
        return behindRecord || report.getTrustAs(member) != report.trust();
    }

    TrustState getTrust(Member member) {
        return isUndeclaredStale(member) ? TrustState.STALE : report.trust();
    }

    /** Returns true once for each request of a read barrier that {@code confirmedRound} satisfies. */
    boolean takeReadBarrierRequest(long confirmedRound) {
        boolean satisfied = needsReadBarrier && confirmedRound >= firstRound;
        needsReadBarrier &= !satisfied;
        return satisfied;
    }

    NodeReport getReport() {
        return report;
    }

    long getFirstRound() {
        return firstRound;
    }

    long getRound() {
        return round;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    /** Returns the highest index that counts toward a commit: the replica holds it and all data before it. */
    long getCountedIndex() {
        return countedIndex;
    }
}
