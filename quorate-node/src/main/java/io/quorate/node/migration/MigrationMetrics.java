package io.quorate.node.migration;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.base.Majority;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.NodeProgress;
import io.quorate.cluster.http.GaugeSet;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Exports the unfinished migrations of the primary as Prometheus gauges. No label has a table's name or values. */
final class MigrationMetrics {
    /** The values of the label {@code reason}, on which deploy/prometheus/alerts.yaml depends. */
    enum WaitReason {
        NONE,
        QUEUE,
        PAUSE,
        CONFLICTS,
        ROW_NUMBERING,
        UNREACHABLE_NODES,
        FAILED_BUILDS,
        DISK_SPACE,
        ROW_LIMIT,
        PACING,
        FOREIGN_KEYS,
        POSTPONEMENT,
        CUT_OVER
    }

    private MigrationMetrics() {}

    static void registerGauges(PrometheusRegistry registry, Supplier<List<GroupMigration>> migrations) {
        registry.register(new GaugeSet<>(migrations, MigrationMetrics::getLabels)
                .addGauge(
                        "quorate_migration_progress_ratio",
                        "The fraction of the build that a majority has finished",
                        GroupMigration::getMinProgress)
                .addGauge(
                        "quorate_migration_eta_seconds",
                        "The estimated time until a majority is ready, or NaN",
                        migration -> Objects.requireNonNullElse(migration.etaSeconds(), Double.NaN))
                .addGauge(
                        "quorate_migration_elapsed_seconds",
                        "The time since the submission or the last retry",
                        GroupMigration::elapsedSeconds));
        registry.register(new GaugeSet<>(
                        migrations,
                        migration -> getLabels(migration)
                                .add("state", Names.formatConstant(migration.state()))
                                .add("reason", Names.formatConstant(classifyWait(migration))))
                .addGauge(
                        "quorate_migration_status", "1, with the state and the reason for waiting as labels", _ -> 1));
    }

    private static Labels getLabels(GroupMigration migration) {
        return Labels.of("group", migration.group(), "id", migration.id());
    }

    static WaitReason classifyWait(GroupMigration migration) {
        return switch (migration.state()) {
            case QUEUED -> WaitReason.QUEUE;
            case PAUSED -> WaitReason.PAUSE;
            case BLOCKED -> WaitReason.CONFLICTS;
            case READY -> migration.postponeCutOver() ? WaitReason.POSTPONEMENT : WaitReason.CUT_OVER;
            case RUNNING -> classifyBuildWait(migration.nodes(), migration.maxRowsPerSecond());
            case COMPLETED, ROLLED_BACK, UNKNOWN -> WaitReason.NONE;
        };
    }

    /** A condition of some nodes is a reason only if the other nodes, less those with a worse one, are no majority. */
    static WaitReason classifyBuildWait(List<NodeProgress> nodes, long maxRowsPerSecond) {
        Predicate<NodeProgress> isUnreachable = node -> node.phase().equals(MigrationDescriber.UNREACHABLE_PHASE);
        Predicate<NodeProgress> hasStopped = isUnreachable.or(node -> hasPhase(node, Phase.FAILED));
        Predicate<NodeProgress> cannotBuild = hasStopped.or(
                node -> node.waitReason() != null && node.waitReason().startsWith(Throttle.LOW_DISK_SPACE));

        if (nodes.isEmpty()) {
            return WaitReason.ROW_NUMBERING;
        }
        if (!blocksMajority(nodes, node -> !hasPhase(node, Phase.READY))) {
            return WaitReason.FOREIGN_KEYS;
        }
        if (blocksMajority(nodes, isUnreachable)) {
            return WaitReason.UNREACHABLE_NODES;
        }
        if (blocksMajority(nodes, hasStopped)) {
            return WaitReason.FAILED_BUILDS;
        }
        if (blocksMajority(nodes, cannotBuild)) {
            return WaitReason.DISK_SPACE;
        }
        if (maxRowsPerSecond > 0) {
            return WaitReason.ROW_LIMIT;
        }
        return blocksMajority(nodes, cannotBuild.or(node -> node.waitReason() != null))
                ? WaitReason.PACING
                : WaitReason.NONE;
    }

    private static boolean hasPhase(NodeProgress node, Phase phase) {
        return node.phase().equals(Names.formatConstant(phase));
    }

    private static boolean blocksMajority(List<NodeProgress> nodes, Predicate<NodeProgress> condition) {
        return Majority.isBlockedBy(nodes.stream().filter(condition).count(), nodes.size());
    }
}
