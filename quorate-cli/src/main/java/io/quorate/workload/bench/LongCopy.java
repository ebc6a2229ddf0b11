package io.quorate.workload.bench;

import static java.util.Objects.requireNonNull;

import io.quorate.base.Majority;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.workload.Check;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.NodeObservation;
import io.quorate.workload.table.TableLayout;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A migration that is throttled to last for a given time, through restarts, absences, an erased disk and a pause. Times are
 * in sixtieths of that duration, which are minutes by default.
 */
public final class LongCopy implements FaultPlan {
    private static final String MIGRATION_ID = "long-copy";
    private static final int UNIT_COUNT = 60;
    private static final int RESTART_INTERVAL = 2;
    private static final int ABSENCE_LENGTH = 10;
    private static final int FIRST_ABSENCE_START = 5;
    private static final int SECOND_ABSENCE_START = 19;
    private static final int ERASURE_TIME = 35;
    private static final int PAUSE_START = 43;
    private static final int PAUSE_LENGTH = 10;
    private static final int MIN_PRIMARY_RESTART_COUNT = 3;
    /** Every so many restarts, the primary is chosen instead of a random node. */
    private static final int PRIMARY_RESTART_PERIOD = 6;

    private static final long SMALL_RETENTION_BYTES = 64L << 20;
    private static final double MAX_FILES_OVER_TABLE = 2.3;

    private final BenchSettings settings;
    private final Duration unit;
    private final RandomGenerator random;
    private final ProgressLoss progressLoss = new ProgressLoss();
    private final DoubleAccumulator peakFilesOverTable = new DoubleAccumulator(Math::max, 0);
    private final AtomicInteger primaryRestartCount = new AtomicInteger();
    private volatile long retentionLimitBytes;
    private volatile boolean hasResumed;

    private LongCopy(BenchSettings settings, Duration duration) {
        this.settings = settings;
        unit = duration.dividedBy(UNIT_COUNT);
        random = new SplittableRandom(settings.seed());
    }

    public static MigrationResult runCopy(Supplier<TargetGroup> groups, BenchSettings settings, Duration duration) {
        return MigrationRun.runWithFaults(groups, settings, new LongCopy(settings, duration));
    }

    @Override
    public boolean submitMigration(FaultPlan.Target target) {
        long rowsPerSecond = Math.ceilDiv(
                settings.rowCount() * 1000L,
                unit.multipliedBy(UNIT_COUNT - PAUSE_LENGTH).toMillis());
        target.group()
                .getAdmin()
                .startMigration(new MigrationRequest(
                        MIGRATION_ID,
                        TableLayout.DATABASE,
                        settings.change().getStatement(),
                        false,
                        rowsPerSecond,
                        MigrationRequest.OnConflict.ROLLBACK));
        return true;
    }

    @Override
    public void scheduleFaults(FaultPlan.Target target, Tasks tasks, BooleanSupplier hasEnded) {
        long startNanos = Timing.getNanos();
        tasks.start("faults", () -> {
            NodeObservation absent = null;
            for (int time = 1; !hasEnded.getAsBoolean(); time++) {
                Timing.sleepUntil(startNanos + unit.multipliedBy(time).toNanos());
                absent = hasEnded.getAsBoolean() ? absent : injectFault(target, time, absent);
            }
        });
        tasks.start("observer", () -> {
            try (SqlSession session = new SqlSession(Duration.ofSeconds(5))) {
                while (tasks.isRunning()) {
                    observeGroup(target, session);
                    Timing.sleep(Duration.ofMillis(500));
                }
            }
        });
    }

    @Override
    public boolean killsPrimary() {
        return true;
    }

    @Override
    public List<Check> listChecks() {
        return Stream.concat(
                        progressLoss.listChecks().stream(),
                        Stream.of(
                                Check.requireAtMost(
                                        "peak_files_over_table_size", peakFilesOverTable.get(), MAX_FILES_OVER_TABLE),
                                Check.requireAtLeast(
                                        "primary_restarts", primaryRestartCount.get(), MIN_PRIMARY_RESTART_COUNT),
                                Check.requireAtLeast("fault_schedules_completed", hasResumed ? 1 : 0, 1)))
                .toList();
    }

    /** Returns the replica that is away after the fault at {@code time}. */
    private @Nullable NodeObservation injectFault(FaultPlan.Target target, int time, @Nullable NodeObservation absent) {
        switch (time) {
            case FIRST_ABSENCE_START, SECOND_ABSENCE_START -> {
                NodeObservation replica = chooseReplica(target);
                retentionLimitBytes = time == SECOND_ABSENCE_START ? SMALL_RETENTION_BYTES : 0;
                target.faults().killNode(replica, "replica for an absence");
                return replica;
            }
            case FIRST_ABSENCE_START + ABSENCE_LENGTH, SECOND_ABSENCE_START + ABSENCE_LENGTH -> {
                restartNode(target, requireNonNull(absent), retentionLimitBytes > 0);
                retentionLimitBytes = 0;
                return null;
            }
            case ERASURE_TIME -> {
                NodeObservation replica = chooseReplica(target);
                target.faults()
                        .beginFault("erase the disk of", replica, target.group().getNodeControl()::eraseDisk);
                restartNode(target, replica, true);
            }
            case PAUSE_START -> target.group().getAdmin().controlMigration(MIGRATION_ID, MigrationApi.Action.PAUSE);
            case PAUSE_START + PAUSE_LENGTH -> {
                target.group().getAdmin().controlMigration(MIGRATION_ID, MigrationApi.Action.RESUME);
                hasResumed = true;
            }
            default -> {
                if (time % RESTART_INTERVAL == 0) {
                    restartRandomNode(target, time / RESTART_INTERVAL % PRIMARY_RESTART_PERIOD == 0);
                }
            }
        }
        return absent;
    }

    private void restartRandomNode(FaultPlan.Target target, boolean choosesPrimary) {
        List<NodeObservation> nodes = waitForSpareNode(target);
        NodeObservation primary = target.monitor().waitForPrimary();
        NodeObservation node = choosesPrimary ? primary : nodes.get(random.nextInt(nodes.size()));
        if (node.equals(primary)) {
            primaryRestartCount.incrementAndGet();
            target.faults().killPrimary(node);
        } else {
            target.faults().killNode(node, "replica");
        }
        restartNode(target, node, false);
    }

    private void restartNode(FaultPlan.Target target, NodeObservation node, boolean needsSnapshot) {
        progressLoss.recordRestart(node.getEndpoint().getName(), needsSnapshot);
        target.faults().restartNode(node);
    }

    private NodeObservation chooseReplica(FaultPlan.Target target) {
        List<NodeObservation> replicas = new ArrayList<>(waitForSpareNode(target));
        replicas.remove(target.monitor().waitForPrimary());
        return replicas.get(random.nextInt(replicas.size()));
    }

    /** Waits until the healthy nodes are one more than a majority, and returns them. */
    private List<NodeObservation> waitForSpareNode(FaultPlan.Target target) {
        int nodeCount = target.monitor().getNodes().size();
        Timing.waitUntil(
                "the group can lose a node",
                unit.multipliedBy(UNIT_COUNT),
                () -> listHealthyNodes(target).size() > Majority.computeSize(nodeCount));
        return listHealthyNodes(target);
    }

    private static List<NodeObservation> listHealthyNodes(FaultPlan.Target target) {
        return target.monitor().getNodes().stream()
                .filter(NodeObservation::isHealthy)
                .toList();
    }

    /** A request that meets a fault is repeated in the next round. */
    private void observeGroup(FaultPlan.Target target, SqlSession session) {
        GroupAdmin admin = target.group().getAdmin();
        List<String> healthyIds = listHealthyNodes(target).stream()
                .map(node -> node.getEndpoint().getName())
                .toList();
        GroupAdmin.tryCommand(() -> progressLoss.recordProgress(admin.readMigration(MIGRATION_ID), healthyIds));
        for (String nodeId : healthyIds) {
            GroupAdmin.tryCommand(() -> admin.limitRetention(nodeId, retentionLimitBytes));
        }
        long fileBytes = admin.listNodeIds().stream()
                .mapToLong(nodeId ->
                        target.group().getNodeControl().measureUsage(nodeId).fileBytes())
                .max()
                .orElseThrow();
        readTableBytes(target, session)
                .ifPresent(tableBytes -> peakFilesOverTable.accumulate((double) fileBytes / tableBytes));
    }

    private static OptionalLong readTableBytes(FaultPlan.Target target, SqlSession session) {
        String query = "SELECT MAX(DATA_LENGTH + INDEX_LENGTH) FROM information_schema.TABLES WHERE TABLE_SCHEMA = '"
                + TableLayout.DATABASE + "'";
        try {
            return OptionalLong.of(
                    session.execute(target.monitor().waitForPrimary().getEndpoint(), () -> session.queryLong(query)));
        } catch (SQLException _) {
            return OptionalLong.empty();
        }
    }
}
