package io.quorate.replication.protocol;

import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.NodeReport;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A planned handover to {@code target}, which happens at {@code deadlineMillis} even if the log has not drained. */
record Switchover(NodeId target, long deadlineMillis) {

    /** Returns the best replica that could serve at once: by its priority, then its build, then its applied index. */
    static Optional<NodeId> chooseTarget(NodeContext node, ReplicaSet replicas) {
        return replicas.listStatuses().stream()
                .filter(status -> findRefusalReason(node, replicas, status.id()) == null)
                .max(Comparator.comparing(
                                (ReplicationStatus.ReplicaStatus status) -> hasNormalPriority(replicas, status.id()))
                        .thenComparingInt(status -> -status.remainingBuildSteps())
                        .thenComparingLong(ReplicationStatus.ReplicaStatus::appliedIndex))
                .map(ReplicationStatus.ReplicaStatus::id);
    }

    private static boolean hasNormalPriority(ReplicaSet replicas, NodeId id) {
        ReplicaRun run = replicas.findReachableRun(id);
        return run != null && run.getReport().readiness() != Readiness.DEPRIORITIZED;
    }

    /** Returns why {@code target} could not serve at once, or null if it could. */
    static @Nullable String findRefusalReason(NodeContext node, ReplicaSet replicas, NodeId target) {
        Member member = node.getMembership().findMember(target);
        if (member == null || !member.voter()) {
            return "it is not a voting member";
        }
        ReplicaRun run = replicas.findReachableRun(target);
        if (run == null) {
            return "it is unreachable";
        }
        NodeReport report = run.getReport();
        if (run.getTrust(member) != TrustState.VERIFIED || report.isAwaitingSnapshot()) {
            return "it has not caught up since it started";
        }
        if (report.readiness() == Readiness.DELAYED || report.readiness() == Readiness.UNABLE) {
            return "its apply or its build is delayed, or its disk is full or stalled, or it is slow";
        }
        long backlog = node.log.getCommitIndex() - report.appliedIndex();
        if (backlog > node.settings.maxPromotionBacklog()) {
            return "its apply backlog is %d entries, and the limit is %d"
                    .formatted(backlog, node.settings.maxPromotionBacklog());
        }
        boolean isBehindAnotherReplica = report.readiness() == Readiness.DEPRIORITIZED
                && node.applyLag.isLagging(report.appliedIndex())
                && replicas.listStatuses().stream()
                        .anyMatch(status -> !status.id().equals(target)
                                && !node.applyLag.isLagging(status.appliedIndex())
                                && findRefusalReason(node, replicas, status.id()) == null);
        return isBehindAnotherReplica
                ? "its apply backlog of %d entries is several seconds old".formatted(backlog)
                : null;
    }

    boolean isDue(NodeContext node, ReplicaSet replicas) {
        ReplicaRun run = replicas.findReachableRun(target);
        long lastIndex = node.log.getLastIndex();
        boolean drained = node.log.getCommitIndex() == lastIndex && (run == null || run.getDurableIndex() == lastIndex);
        return drained || node.nowMillis >= deadlineMillis;
    }
}
