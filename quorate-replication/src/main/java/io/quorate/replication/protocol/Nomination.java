package io.quorate.replication.protocol;

import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.ReplicationSettings;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.NodeReport;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The node that should fence the epoch after {@code highestEpoch}. The choice affects only how soon the group serves
 * again; {@link CandidateRole} enforces safety whichever node is nominated.
 */
record Nomination(NodeId nominee, long highestEpoch) {

    static boolean isEligible(NodeReport report) {
        return report.trust() != TrustState.STALE
                && report.readiness() != Readiness.UNABLE
                && !report.isAwaitingSnapshot();
    }

    /** A deep backlog costs more than code that is not compiled. */
    private static Readiness getReadinessIgnoringWarmUp(NodeReport report, long laggingIndex) {
        if (report.readiness().compareTo(Readiness.DEPRIORITIZED) < 0 && report.appliedIndex() <= laggingIndex) {
            return Readiness.DEPRIORITIZED;
        }
        return report.readiness() == Readiness.WARMING_UP ? Readiness.READY : report.readiness();
    }

    /** Returns the highest applied index of a node that reports lag, or -1. A node that was away does not know its lag. */
    private static long findLaggingIndex(ReportSet set) {
        return set.reports().values().stream()
                .filter(report ->
                        report.readiness() == Readiness.DEPRIORITIZED && report.appliedIndex() < report.commitIndex())
                .mapToLong(NodeReport::appliedIndex)
                .max()
                .orElse(-1);
    }

    /**
     * Returns the node with the most received log among those that can serve soonest. Of equal ones it is that with the
     * most advanced build, because a primary builds slowest and the cut-over needs it (journal/build-order.md).
     */
    static Optional<NodeId> chooseNominee(ReportSet set, ReplicationSettings settings) {
        NodeReport mostReceived = set.findMostReceived().getValue();
        ToLongFunction<NodeReport> backlog =
                report -> Math.max(0, mostReceived.lastPosition().index() - report.appliedIndex());
        // Backlogs are compared coarsely, so that nodes that probe at slightly different times agree.
        long backlogUnit = settings.maxPromotionBacklog() / 4 + 1L;
        long laggingIndex = findLaggingIndex(set);
        Function<NodeReport, Readiness> rank = report -> getReadinessIgnoringWarmUp(report, laggingIndex);
        // The entries of a lagging node may be large, so there a few of them count.
        ToLongFunction<NodeReport> deepBacklog =
                report -> rank.apply(report) == Readiness.DEPRIORITIZED ? 1 : settings.maxPromotionBacklog();
        Comparator<NodeReport> preference = Comparator.comparing(rank)
                .thenComparingLong(
                        report -> Long.highestOneBit(backlog.applyAsLong(report) / deepBacklog.applyAsLong(report)))
                .thenComparing(NodeReport::readiness)
                .thenComparing(NodeReport::lastPosition, Comparator.reverseOrder())
                .thenComparingLong(report -> backlog.applyAsLong(report) / backlogUnit)
                .thenComparingInt(NodeReport::remainingBuildSteps);
        return set.reports().entrySet().stream()
                .filter(entry -> isEligible(entry.getValue()))
                .filter(entry -> entry.getValue().lastPosition().index()
                        >= mostReceived.basePosition().index())
                .min(Map.Entry.<NodeId, NodeReport>comparingByValue(preference).thenComparing(Map.Entry::getKey))
                .map(Map.Entry::getKey);
    }
}
