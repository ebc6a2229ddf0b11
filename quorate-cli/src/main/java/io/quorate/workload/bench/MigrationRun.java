package io.quorate.workload.bench;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Check;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.LatencySummary;
import io.quorate.workload.load.NodeObservation;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads the table, migrates it under load through the faults of a plan, and checks every validity condition. */
public final class MigrationRun {
    static final Duration APPLY_DELAY = Duration.ofSeconds(2);

    private static final Duration CUT_OVER_RADIUS = Duration.ofMillis(500);
    private static final Duration CUT_OVER_RADIUS_NEAR_FAILOVER = Duration.ofMillis(50);
    private static final Duration MAX_FAILOVER_GAP = Duration.ofMinutes(1);
    private static final Duration MIGRATION_TIMEOUT = Duration.ofHours(6);
    private static final double MAX_WRITE_P99_RATIO = 1.5;
    private static final double MAX_CUT_OVER_GAP_MILLIS = 25;

    private final TargetGroup group;
    private final BenchSettings settings;
    private final FaultPlan plan;
    private final TableWorkload workload;
    private final GroupMonitor monitor;
    private final ObservedFaults faults;
    private final UsageSampler usage;
    private final int earlierMigrationCount;
    private volatile long statementEndNanos = Timing.NEVER;
    private volatile @Nullable String migrationFailure;

    private MigrationRun(TargetGroup group, BenchSettings settings, FaultPlan plan, TableWorkload workload) {
        this.group = group;
        this.settings = settings;
        this.plan = plan;
        this.workload = workload;
        this.monitor = workload.getMonitor();
        this.faults = new ObservedFaults(group, settings.log());
        this.earlierMigrationCount =
                group.findAdmin().map(GroupAdmin::countMigrations).orElse(0);
        this.usage = new UsageSampler(group);
    }

    public static MigrationResult runWithoutFaults(Supplier<TargetGroup> groups, BenchSettings settings) {
        return runWithFaults(groups, settings, new FaultPlan.None());
    }

    static MigrationResult runWithFaults(Supplier<TargetGroup> groups, BenchSettings settings, FaultPlan plan) {
        try (TargetGroup group = groups.get();
                TableWorkload workload = settings.loadTable(group.getEndpoints())) {
            return new MigrationRun(group, settings, plan, workload).runMigration(() -> {});
        }
    }

    /** Migrates the loaded table of {@code workload} without faults. {@code afterWarmUp} runs under the load. */
    static MigrationResult runOnTable(
            TargetGroup group, BenchSettings settings, TableWorkload workload, Runnable afterWarmUp) {
        return new MigrationRun(group, settings, new FaultPlan.None(), workload).runMigration(afterWarmUp);
    }

    private MigrationResult runMigration(Runnable afterWarmUp) {
        Optional<Long> initialEpoch = group.findAdmin().map(GroupAdmin::readEpoch);
        List<NodeObservation> replicas = new ArrayList<>(monitor.getNodes());
        replicas.remove(monitor.waitForPrimary());
        Collections.shuffle(replicas, new SplittableRandom(settings.seed()));
        FaultPlan.Target target = new FaultPlan.Target(group, monitor, faults, replicas);
        TimeRange migration;
        Traffic traffic = workload.startTraffic(settings.load());
        try (traffic;
                Tasks tasks = new Tasks()) {
            plan.injectInitialFaults(target);
            usage.startSampling(tasks);
            settings.waitForWarmUp(traffic);
            afterWarmUp.run();
            Timing.sleep(getBaselineLength());
            long submitNanos = Timing.getNanos();
            if (!plan.submitMigration(target)) {
                tasks.start("alter-table", this::submitAlterTable);
            }
            tasks.start(
                    "progress", () -> ProgressLog.logProgress(group, traffic, settings.log(), tasks, this::detectEnd));
            plan.scheduleFaults(target, tasks, () -> getEndNanos() != Timing.NEVER);
            migration = new TimeRange(submitNanos, waitForMigration());
            traffic.waitForReplies(getMeasuredRange(migration));
        }
        Optional<Long> promotions = initialEpoch.map(epoch -> group.getAdmin().readEpoch() - epoch);
        return createResult(traffic, migration, promotions.orElse(null));
    }

    /** The write p99 before the migration is measured for as long as the warm-up lasted. */
    private Duration getBaselineLength() {
        return settings.warmUp();
    }

    private TimeRange getMeasuredRange(TimeRange migration) {
        return new TimeRange(
                migration.startNanos() - getBaselineLength().toNanos(),
                migration.endNanos() + settings.coolDown().toNanos());
    }

    /** Sends the statement again if a fault has lost it before it started a migration. */
    private void submitAlterTable() {
        do {
            executeAlterTable();
        } while (statementEndNanos == Timing.NEVER && migrationFailure == null && isSubmissionLost());
    }

    private boolean isSubmissionLost() {
        return group.findAdmin()
                .filter(admin -> countMigrationsAfterFaults(admin) == earlierMigrationCount)
                .isPresent();
    }

    /** The faults leave no majority until a killed node has restarted, and the admin client waits only 3 s for one. */
    private static int countMigrationsAfterFaults(GroupAdmin admin) {
        Deadline deadline = Deadline.after(MAX_FAILOVER_GAP);
        while (true) {
            try {
                return admin.countMigrations();
            } catch (OperationException e) {
                if (deadline.isExpired() || e.getKind() != OperationException.Kind.UNREACHABLE) {
                    throw e;
                }
            }
        }
    }

    private void executeAlterTable() {
        try (Connection connection = monitor.waitForPrimary().getEndpoint().openConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(settings.change().getStatement());
            statementEndNanos = Timing.getNanos();
        } catch (SQLException e) {
            // A migration outlives its primary and its client's connection; the monitor sees when it ends.
            if (WriteOutcome.classifyFailure(e) == WriteOutcome.REFUSED
                    && !(plan.killsPrimary() && WriteOutcome.isRetryable(e))) {
                migrationFailure = SqlSession.describeFailure(e);
            }
        }
    }

    /** Covers the outcomes that reads do not show, in case the statement's connection was lost. */
    private void detectEnd(GroupMigration migration) {
        if (migration.state() == GroupMigration.State.COMPLETED && statementEndNanos == Timing.NEVER) {
            statementEndNanos = Timing.getNanos();
        }
        if (migration.state() == GroupMigration.State.ROLLED_BACK) {
            migrationFailure = "rolled back: " + migration.error();
        }
    }

    private long getEndNanos() {
        return monitor.isChangeObservable() ? monitor.getMajorityMigratedNanos() : statementEndNanos;
    }

    private long waitForMigration() {
        Timing.waitUntil(
                "a majority serves the new layout",
                MIGRATION_TIMEOUT,
                () -> getEndNanos() != Timing.NEVER || migrationFailure != null);
        if (migrationFailure != null) {
            throw OperationException.ofFailure(
                    "'%s' failed: %s".formatted(settings.change().getStatement(), migrationFailure));
        }
        return getEndNanos();
    }

    private MigrationResult createResult(Traffic traffic, TimeRange migration, @Nullable Long promotions) {
        TimeRange measured = getMeasuredRange(migration);
        TimeRange baseline = new TimeRange(measured.startNanos(), migration.startNanos());
        TimeRange[] excluded = faults.listFailovers();
        LatencySummary writesBefore = traffic.writes().summarize(baseline);
        LatencySummary writesDuring = traffic.writes().summarize(migration, excluded);

        List<Check> limits = new ArrayList<>(LoadLimits.checkLoad(traffic, monitor, measured, excluded));
        if (settings.load().writesPerSecond() > 0) {
            limits.add(Check.requireAtMost(
                    "write_p99_ratio_to_before", writesDuring.p99Ms() / writesBefore.p99Ms(), MAX_WRITE_P99_RATIO));
            limits.add(Check.requireAtMost(
                    "cut_over_write_gap_ms", computeCutOverGapMillis(traffic), MAX_CUT_OVER_GAP_MILLIS));
        }
        limits.add(
                Check.requireAtMost("running_nodes_without_new_layout", countUnmigratedNodes(measured.endNanos()), 0));
        limits.addAll(plan.listChecks());
        List<Check> preconditions = new ArrayList<>(List.of(LoadLimits.checkGenerator(traffic, measured, excluded)));
        if (plan.killsPrimary()) {
            long killCount = Stream.of(excluded)
                    .filter(failover -> migration.contains(failover.startNanos()))
                    .count();
            preconditions.add(Check.requireAtLeast("primary_kills_during_migration", (double) killCount, 1));
        } else if (promotions != null) {
            limits.add(Check.requireAtMost("promotions", promotions.doubleValue(), 0));
        }
        limits.addAll(preconditions);
        Correctness correctness = settings.verifyWorkload(workload, true);
        List<Check> checks = correctness.listChecks(limits);
        return new MigrationResult(
                Check.areAllPassed(checks),
                !Check.areAllPassed(preconditions),
                settings.rowCount(),
                settings.seed(),
                Timing.toSeconds(migration.getLengthNanos()),
                Math.round(settings.rowCount() * 1e9 / migration.getLengthNanos()),
                writesBefore,
                writesDuring,
                traffic.reads().summarize(baseline),
                traffic.reads().summarize(migration, excluded),
                excluded.length == 0
                        ? null
                        : Stream.of(excluded)
                                .mapToDouble(failover -> traffic.writes()
                                        .findLongestGapMillis(new TimeRange(
                                                failover.startNanos(),
                                                Math.min(
                                                        measured.endNanos(),
                                                        failover.startNanos() + MAX_FAILOVER_GAP.toNanos()))))
                                .max()
                                .orElseThrow(),
                settings.load().standbyConnectionCount(),
                promotions,
                checks,
                correctness,
                usage.summarize(baseline, migration),
                listEvents(migration.startNanos()),
                TimelinePoint.computeTimeline(traffic, monitor, measured, migration.startNanos()));
    }

    private int countUnmigratedNodes(long deadlineNanos) {
        return (int) monitor.getNodes().stream()
                .filter(node ->
                        monitor.isChangeObservable() && !node.isFaulted() && node.getMigratedNanos() > deadlineNanos)
                .count();
    }

    /** The cut-over's gap always counts. The range is narrower where it would include the gap of the failover. */
    private double computeCutOverGapMillis(Traffic traffic) {
        long cutOverNanos = Math.min(monitor.getCutOverNanos(), statementEndNanos);
        TimeRange range = TimeRange.centerAt(cutOverNanos, CUT_OVER_RADIUS);
        boolean isNearFailover = Stream.of(faults.listFailovers()).anyMatch(range::overlaps);
        return traffic.writes()
                .findLongestGapMillis(
                        isNearFailover ? TimeRange.centerAt(cutOverNanos, CUT_OVER_RADIUS_NEAR_FAILOVER) : range);
    }

    private List<MigrationResult.Event> listEvents(long submitNanos) {
        Stream<ObservedFaults.Event> layoutEvents = monitor.getNodes().stream()
                .filter(node -> node.getMigratedNanos() != Timing.NEVER)
                .map(node -> new ObservedFaults.Event(node.getMigratedNanos(), "new layout on " + node.getEndpoint()));
        return Stream.concat(faults.getEvents().stream(), layoutEvents)
                .sorted(Comparator.comparingLong(ObservedFaults.Event::nanos))
                .map(event ->
                        new MigrationResult.Event(Timing.toSeconds(event.nanos() - submitNanos), event.description()))
                .toList();
    }
}
