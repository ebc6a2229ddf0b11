package io.quorate.coordinator;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.placement.PrimaryMove;
import io.quorate.cluster.placement.PrimaryPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps primaries off drained nodes and spread evenly over zones and hosts. Used by one thread. */
final class PrimaryBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryBalancer.class);
    /** A group is rebalanced only after it has been healthy in one epoch for this long. */
    private static final Duration STABILITY_PERIOD = Duration.ofSeconds(20);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_MOVES_PER_RUN = 8;

    private record HealthyPeriod(long epoch, Deadline end) {}

    private final String coordinatorId;
    private final FleetMonitor monitor;
    private final AdminClient client;
    private final Map<String, HealthyPeriod> healthyPeriods = new HashMap<>();
    /** A primary that misses one status request must still count, or its zone would appear to have too few. */
    private final Map<String, GroupView> lastWritableViews = new HashMap<>();

    PrimaryBalancer(String coordinatorId, FleetMonitor monitor, AdminClient client) {
        this.coordinatorId = coordinatorId;
        this.monitor = monitor;
        this.client = client;
    }

    void balancePrimaries() {
        List<GroupView> groups = monitor.listGroups();
        groups.forEach(this::updateHealthyPeriod);
        groups.stream()
                .filter(group -> group.findPrimary().isPresent())
                .forEach(group -> lastWritableViews.put(group.name(), group));
        // Two coordinators would each correct the same imbalance, with different groups.
        if (!monitor.isFirstReachableCoordinator(coordinatorId)) {
            return;
        }
        List<GroupView> counted = groups.stream()
                .map(group -> lastWritableViews.getOrDefault(group.name(), group))
                .toList();
        PrimaryPlacement.planMoves(counted, this::isStable).stream()
                .filter(move -> monitor.findPrimary(move.group()).isPresent())
                .limit(MAX_MOVES_PER_RUN)
                .forEach(this::executeMove);
    }

    private void updateHealthyPeriod(GroupView group) {
        long epoch = group.findEpoch().orElse(0L);
        HealthyPeriod period = healthyPeriods.get(group.name());
        if (!group.isHealthy() || period == null || period.epoch() != epoch) {
            healthyPeriods.put(group.name(), new HealthyPeriod(epoch, Deadline.after(STABILITY_PERIOD)));
        }
    }

    private boolean isStable(GroupView group) {
        HealthyPeriod period = healthyPeriods.get(group.name());
        return period != null && period.end().isExpired();
    }

    private void executeMove(PrimaryMove move) {
        // Whatever the outcome, the next plans choose other groups.
        healthyPeriods.remove(move.group());
        try {
            // A migration chooses its own primary, from the nodes that are ready to cut over.
            if (monitor.findGroup(move.group())
                            .filter(GroupView::isPrimaryDrained)
                            .isPresent()
                    || !isMigrating(move)) {
                move.execute(client, REQUEST_TIMEOUT);
                LOG.info(
                        "moved the primary of group {} from {} to {}",
                        move.group(),
                        move.source().id(),
                        move.target().id());
            }
        } catch (OperationException e) {
            LOG.warn("cannot move the primary of group {}: {}", move.group(), e.getMessage());
        }
    }

    private boolean isMigrating(PrimaryMove move) {
        return client
                .call(move.source().httpAddress(), MigrationApi.LIST, Empty.INSTANCE, REQUEST_TIMEOUT)
                .migrations()
                .stream()
                .anyMatch(migration -> !migration.state().isFinished());
    }
}
