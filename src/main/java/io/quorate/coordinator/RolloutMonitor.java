package io.quorate.coordinator;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.status.Problem;
import io.quorate.coordinator.rollout.RolloutOverview;
import io.quorate.coordinator.rollout.RolloutService;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Relates a coordinator's rollouts to the state of the groups that store and run them. Thread-safe. */
public final class RolloutMonitor {
    /** Longer than a round in which some groups do not answer. */
    private static final Duration MAX_OVERVIEW_AGE = Duration.ofSeconds(8);

    private final FleetMonitor fleet;
    private final RolloutService rollouts;
    private @Nullable Set<String> reviewedRestoreIds;

    RolloutMonitor(FleetMonitor fleet, RolloutService rollouts) {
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
                && (overview.readAt().plus(MAX_OVERVIEW_AGE).isBefore(Instant.now())
                        || fleet.findGroup(cluster.coordinatorGroup())
                                .filter(group -> !group.hasReachableMajority())
                                .isPresent());
    }

    public List<Problem> listProblems(RolloutOverview overview) {
        if (!isOutdated(overview)) {
            return overview.problems();
        }
        Problem outage = new Problem(
                Problem.Severity.WARNING,
                "rollouts",
                null,
                null,
                "no more groups start and their figures are outdated: their state in group %s was last read at %s"
                        .formatted(
                                fleet.readConfig().coordinatorGroup(),
                                overview.readAt().truncatedTo(ChronoUnit.SECONDS)),
                null);
        return Stream.concat(Stream.of(outage), overview.problems().stream()).toList();
    }

    List<Problem> listProblems() {
        return listProblems(getOverview());
    }

    /** Reviews the settled rollouts at the first call, and after each restore of a group until that has answered. */
    synchronized void reviewAfterRestore() {
        Set<String> restoreIds = fleet.listGroups().stream()
                .flatMap(group -> group.findPrimaryStatus().map(NodeStatus::getRestoreId).stream())
                .collect(Collectors.toSet());
        if (!restoreIds.equals(reviewedRestoreIds) && rollouts.reviewSettledRollouts()) {
            reviewedRestoreIds = restoreIds;
        }
    }
}
