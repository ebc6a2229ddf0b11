package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What one coordinator has seen of the groups of one rollout, keyed by group. It is not replicated. Thread-safe. */
final class RolloutObservations {
    /** A cut-over or a restore of a group changes its version. */
    record LayoutVersion(@Nullable String restoreId, long schemaVersion) {
        static LayoutVersion fromStatus(NodeStatus primary) {
            return new LayoutVersion(primary.getRestoreId(), primary.schemaVersion());
        }
    }

    final Map<String, Observation> migrations = new ConcurrentHashMap<>();

    /** A value is empty if the group has refused to give an estimate. */
    final Map<String, Optional<MigrationApi.Estimate>> estimates = new ConcurrentHashMap<>();

    /** The version at which each outcome was last compared with its group. */
    final Map<String, LayoutVersion> verifiedVersions = new ConcurrentHashMap<>();

    /** The {@link RolloutOrder#findWaitReason} of each group that an earlier rollout holds back. */
    final Map<String, String> waitReasons = new ConcurrentHashMap<>();

    private List<Object> progressKey = List.of();
    private double highestProgress;

    /**
     * Returns the highest {@code progress} so far, because better estimates of the groups' sizes can lower it. A rollback,
     * retry, restore or added group starts again from the given value.
     */
    synchronized double raiseProgress(Rollout rollout, double progress) {
        List<Object> key = rollout.tasks().stream()
                .<Object>map(task -> Arrays.asList(
                        task.attempt(), task.restoreId(), task.hasEnded(GroupMigration.State.ROLLED_BACK)))
                .toList();
        highestProgress = key.equals(progressKey) ? Math.max(highestProgress, progress) : progress;
        progressKey = key;
        return highestProgress;
    }

    Optional<MigrationApi.Estimate> findEstimate(String group) {
        return estimates.getOrDefault(group, Optional.empty());
    }

    /** Returns 0 for an estimate under a second or for none, and one more for each doubling. */
    int computeSizeClass(GroupTask task) {
        return findEstimate(task.group())
                .map(estimate -> estimate.computeSeconds(task.controls().maxRowsPerSecond()))
                .map(seconds -> Math.max(0, 1 + Math.getExponent(seconds)))
                .orElse(0);
    }

    double computeBuildLoad(GroupTask task) {
        return HostBudget.computeBuildLoad(
                findEstimate(task.group()).orElse(null), task.controls().maxRowsPerSecond());
    }
}
