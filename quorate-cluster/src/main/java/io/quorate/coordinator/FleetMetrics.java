package io.quorate.coordinator;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.http.GaugeSet;
import io.quorate.coordinator.monitor.FleetMonitor;
import io.quorate.coordinator.rollout.RolloutService;
import java.util.Objects;

/** Exports the health of each group and the progress of each unfinished rollout as Prometheus gauges. */
final class FleetMetrics {
    private FleetMetrics() {}

    static void registerGauges(PrometheusRegistry registry, FleetMonitor monitor, RolloutService rollouts) {
        registry.register(new GaugeSet<>(monitor::listGroups, group -> Labels.of("group", group.name()))
                .addFlag(
                        "quorate_group_writable",
                        "Whether the group has a primary",
                        group -> group.findPrimary().isPresent())
                .addGauge(
                        "quorate_group_failures_tolerated",
                        "Further node failures that the group survives",
                        GroupView::countFailuresTolerated)
                .addGauge(
                        "quorate_group_unreachable_nodes",
                        "Members that do not answer",
                        group -> group.nodes().size() - group.listStatuses().size()));
        registry.register(
                new GaugeSet<>(() -> rollouts.getOverview().listAll(), rollout -> Labels.of("id", rollout.id()))
                        .addGauge(
                                "quorate_rollout_progress_ratio",
                                "The finished fraction of the rollout",
                                rollout -> Objects.requireNonNullElse(rollout.progress(), Double.NaN))
                        .addGauge(
                                "quorate_rollout_rolled_back_groups",
                                "Groups in which the migration rolled back",
                                rollout -> rollout.countGroups(GroupMigration.State.ROLLED_BACK))
                        .addGauge(
                                "quorate_rollout_completed_groups",
                                "Groups that have the new layout",
                                rollout -> rollout.countGroups(GroupMigration.State.COMPLETED))
                        .addFlag(
                                "quorate_rollout_halted",
                                "Whether a group is blocked, or groups stay queued after a rollback",
                                FleetMetrics::isHalted));
    }

    private static boolean isHalted(MigrationReport rollout) {
        return rollout.countGroups(GroupMigration.State.BLOCKED) > 0
                || (rollout.state().isFinished() && rollout.countGroups(GroupMigration.State.QUEUED) > 0);
    }
}
