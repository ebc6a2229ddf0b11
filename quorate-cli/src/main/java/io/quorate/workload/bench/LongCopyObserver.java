package io.quorate.workload.bench;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Check;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.MetricValues;
import io.quorate.workload.group.NodeUsage;
import io.quorate.workload.load.NodeObservation;
import io.quorate.workload.table.TableLayout;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the progress, files and memory of each node during a {@link LongCopy}. One thread observes. */
final class LongCopyObserver {
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);
    private static final String TABLE_SIZE_QUERY =
            "SELECT MAX(DATA_LENGTH + INDEX_LENGTH) FROM information_schema.TABLES WHERE TABLE_SCHEMA = '"
                    + TableLayout.DATABASE + "'";

    private final Consumer<String> log;
    private final ProgressLoss progressLoss = new ProgressLoss();
    private final ResourcePeaks peaks = new ResourcePeaks();
    private final Set<NodeObservation> unhealthyNodes = new HashSet<>();
    private volatile @Nullable GroupMigration migration;
    private long nextLogNanos;

    LongCopyObserver(Consumer<String> log) {
        this.log = log;
    }

    ProgressLoss getProgressLoss() {
        return progressLoss;
    }

    /** Returns the latest report, or null before the first. */
    @Nullable
    GroupMigration getMigration() {
        return migration;
    }

    List<Check> listChecks() {
        return Stream.concat(progressLoss.listChecks().stream(), peaks.listChecks().stream())
                .toList();
    }

    /** Passes each node without a process to {@code exitListener}. {@code seconds} counts from the submission. */
    void observeGroup(
            FaultPlan.Target target, SqlSession session, double seconds, Consumer<NodeObservation> exitListener) {
        GroupAdmin admin = target.group().getAdmin();
        List<String> healthyIds = target.monitor().getNodes().stream()
                .filter(NodeObservation::isHealthy)
                .map(node -> node.getEndpoint().getName())
                .toList();
        GroupAdmin.tryCommand(() -> {
            GroupMigration report = admin.readMigration(LongCopy.MIGRATION_ID);
            migration = report;
            progressLoss.recordProgress(report, healthyIds);
        });
        boolean isLogged = Timing.getNanos() >= nextLogNanos;
        long tableBytes = readTableBytes(target, session);
        StringBuilder line = new StringBuilder("seconds=%.0f table=%dMiB feed_lag=%.0fms"
                .formatted(
                        seconds,
                        tableBytes >> 20,
                        target.feed() == null ? 0 : target.feed().getLagMillis()));
        for (NodeObservation node : target.monitor().getNodes()) {
            String nodeId = node.getEndpoint().getName();
            if (!node.isHealthy()) {
                unhealthyNodes.add(node);
            } else if (unhealthyNodes.remove(node)) {
                target.faults().recordEvent(nodeId + " serves reads");
            }
            NodeUsage usage = target.group().getNodeControl().measureUsage(nodeId);
            if (usage.residentBytes() == 0) {
                exitListener.accept(node);
            } else {
                peaks.recordUsage(nodeId, seconds, usage, tableBytes);
                line.append(isLogged ? formatNode(nodeId, usage, admin) : "");
            }
        }
        if (isLogged) {
            nextLogNanos = Timing.getNanos() + LOG_INTERVAL.toNanos();
            log.accept(line.toString());
        }
    }

    private String formatNode(String nodeId, NodeUsage usage, GroupAdmin admin) {
        String progress = Stream.ofNullable(migration)
                .flatMap(report -> report.nodes().stream())
                .filter(node -> node.id().equals(nodeId))
                .flatMap(node -> Stream.ofNullable(node.progress()))
                .map(fraction -> "%.1f%%".formatted(100 * fraction))
                .findFirst()
                .orElse("unknown");
        return " | %s progress=%s files=%dMiB free=%.0fMiB resident=%dMiB"
                .formatted(
                        nodeId,
                        progress,
                        usage.fileBytes() >> 20,
                        admin.findMetrics(nodeId).orElse(MetricValues.EMPTY).sumSeries("quorate_disk_free_bytes")
                                / (1 << 20),
                        usage.residentBytes() >> 20);
    }

    /** Returns 0 if the primary does not answer. */
    private static long readTableBytes(FaultPlan.Target target, SqlSession session) {
        try {
            return session.execute(
                    target.monitor().waitForPrimary().getEndpoint(), () -> session.queryLong(TABLE_SIZE_QUERY));
        } catch (SQLException _) {
            return 0;
        }
    }
}
