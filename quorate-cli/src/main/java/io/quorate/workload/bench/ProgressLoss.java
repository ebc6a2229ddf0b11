package io.quorate.workload.bench;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Check;
import io.quorate.workload.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures how much of a build each node has lost once it serves again after a restart or a snapshot. Thread-safe. */
final class ProgressLoss {
    private static final double MAX_RESTART_LOSS_PERCENT = 1;
    private static final double MAX_SNAPSHOT_LOSS_PERCENT = 2;
    /** Longer than the primary shows the last report of a process that has died. */
    private static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);

    private record Restart(long nanos, double earlierProgress, boolean needsSnapshot) {}

    private final Map<String, Double> progressByNode = new HashMap<>();
    private final Map<String, Restart> restartsByNode = new HashMap<>();
    private double maxRestartLoss;
    private double maxSnapshotLoss;
    private int snapshotCount;

    synchronized void recordRestart(String nodeId, boolean needsSnapshot) {
        restartsByNode.put(
                nodeId, new Restart(Timing.getNanos(), progressByNode.getOrDefault(nodeId, 0.0), needsSnapshot));
    }

    /** A snapshot's source is not known, so the receiver is compared with the least advanced of the other nodes. */
    synchronized void recordProgress(GroupMigration migration, List<String> healthyIds) {
        Map<String, Double> reported = new HashMap<>();
        for (GroupMigration.NodeProgress node : migration.nodes()) {
            if (node.progress() != null && healthyIds.contains(node.id())) {
                reported.put(node.id(), node.progress());
            }
        }
        progressByNode.putAll(reported);
        reported.forEach((nodeId, progress) -> {
            Restart restart = restartsByNode.get(nodeId);
            if (restart != null && !restart.needsSnapshot()) {
                maxRestartLoss = Math.max(maxRestartLoss, restart.earlierProgress() - progress);
            } else if (restart != null && Timing.getNanos() - restart.nanos() > REPORT_LIFETIME.toNanos()) {
                double sourceProgress = reported.entrySet().stream()
                        .filter(entry -> !entry.getKey().equals(nodeId))
                        .mapToDouble(Map.Entry::getValue)
                        .min()
                        .orElse(1);
                maxSnapshotLoss = Math.max(maxSnapshotLoss, sourceProgress - progress);
                snapshotCount++;
                restartsByNode.remove(nodeId);
            }
        });
    }

    synchronized List<Check> listChecks() {
        return List.of(
                Check.requireAtMost("progress_lost_by_restart_percent", 100 * maxRestartLoss, MAX_RESTART_LOSS_PERCENT),
                Check.requireAtMost(
                        "progress_lost_by_snapshot_percent", 100 * maxSnapshotLoss, MAX_SNAPSHOT_LOSS_PERCENT),
                Check.requireAtLeast("nodes_back_after_snapshot", snapshotCount, 2));
    }
}
