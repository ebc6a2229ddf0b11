package io.quorate.coordinator.monitor;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.status.Problem;
import io.quorate.coordinator.rollout.RolloutOverview;
import io.quorate.coordinator.rollout.RolloutService;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Relates a coordinator's rollouts to the state of the groups that store and run them. Thread-safe. */
public final class RolloutMonitor {
    /** Longer than a round in which some groups do not answer. */
    private static final Duration MAX_OVERVIEW_AGE = Duration.ofSeconds(8);

    private final FleetMonitor fleet;
    private final RolloutService rollouts;
    private final Instant startedAt = Instant.now();
    private @Nullable Map<String, String> reviewedRestoreIds;

    public RolloutMonitor(FleetMonitor fleet, RolloutService rollouts) {
        this.fleet = fleet;
        this.rollouts = rollouts;
    }

    public RolloutOverview getOverview() {
        return rollouts.getOverview();
    }

    /** Returns whether {@code overview} cannot be refreshed. */
    public boolean isOutdated(RolloutOverview overview) {
        ClusterConfig cluster = fleet.readConfig();
        return cluster.groups().size() > 1
                && (Objects.requireNonNullElse(overview.readAt(), startedAt)
                                .plus(MAX_OVERVIEW_AGE)
                                .isBefore(Instant.now())
                        || fleet.findGroup(cluster.coordinatorGroup())
                                .filter(group -> !group.hasReachableMajority())
                                .isPresent());
    }

    public List<Problem> listProblems(RolloutOverview overview) {
        if (!isOutdated(overview)) {
            return overview.problems();
        }
        Instant readAt = overview.readAt();
        Problem outage = new Problem(
                Problem.Severity.WARNING,
                "rollouts",
                null,
                null,
                "no more groups start and their figures are outdated: their state in group %s %s"
                        .formatted(
                                fleet.readConfig().coordinatorGroup(),
                                readAt == null
                                        ? "is unknown to this coordinator"
                                        : "was last read at " + readAt.truncatedTo(ChronoUnit.SECONDS)),
                null);
        return Stream.concat(Stream.of(outage), overview.problems().stream()).toList();
    }

    public List<Problem> listProblems() {
        return listProblems(getOverview());
    }

    /** Stores the restore ids and reviews the settled rollouts at the first call, and after each restore of a group until that has answered. */
    public synchronized void reviewAfterRestore() {
        Map<String, String> restoreIds = new HashMap<>();
        fleet.listGroups()
                .forEach(group -> group.findPrimaryStatus()
                        .map(NodeStatus::getRestoreId)
                        .ifPresent(id -> restoreIds.put(group.name(), id)));
        if (restoreIds.equals(reviewedRestoreIds) || fleet.readConfig().groups().size() == 1) {
            return;
        }
        rollouts.saveRestoreIds(restoreIds);
        if (rollouts.reviewSettledRollouts()) {
            reviewedRestoreIds = restoreIds;
        }
    }
}
