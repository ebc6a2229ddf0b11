package io.quorate.coordinator;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.placement.BalancePolicy;
import io.quorate.cluster.placement.PrimaryMove;
import io.quorate.coordinator.monitor.FleetMonitor;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps primaries off drained nodes and spread evenly over zones and hosts. Used by one thread. */
final class PrimaryBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryBalancer.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_MOVES_PER_RUN = 8;

    private final String coordinatorId;
    private final FleetMonitor monitor;
    private final AdminClient client;
    private final BalancePolicy policy = new BalancePolicy();

    PrimaryBalancer(String coordinatorId, FleetMonitor monitor, AdminClient client) {
        this.coordinatorId = coordinatorId;
        this.monitor = monitor;
        this.client = client;
    }

    void balancePrimaries() {
        Integer delaySeconds =
                monitor.readConfig().getCoordinator(coordinatorId).rebalanceAfterSeconds();
        List<PrimaryMove> moves = policy.planMoves(
                monitor.listGroups(),
                delaySeconds == null ? null : Duration.ofSeconds(delaySeconds),
                System.nanoTime());
        // Two coordinators would each correct the same imbalance, with different groups.
        if (!monitor.isFirstReachableCoordinator(coordinatorId)) {
            return;
        }
        moves.stream()
                .filter(move -> monitor.findPrimary(move.group()).isPresent())
                .limit(MAX_MOVES_PER_RUN)
                .forEach(this::executeMove);
    }

    private void executeMove(PrimaryMove move) {
        policy.recordAttempt(move);
        try {
            // A migration chooses its own primary, from the nodes that are ready to cut over.
            if (monitor.findGroup(move.group())
                            .filter(GroupView::isPrimaryDrained)
                            .isPresent()
                    || !isMigrating(move)) {
                String primary = move.execute(client, REQUEST_TIMEOUT).primary();
                LOG.info(
                        "moved the primary of group {} from {} to {}",
                        move.group(),
                        move.source().id(),
                        primary);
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
