package io.quorate.workload.bench;

import static java.util.Objects.requireNonNull;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.bench.MigrationResult.Outcome;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.ChangeFeed;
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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the table, migrates it under load through the faults of a plan, and checks every validity condition. A control
 * does the same, but only waits instead of migrating.
 */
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
    private final PhaseTracker phases = new PhaseTracker();
    private final WritePhaseSampler writePhases = new WritePhaseSampler();
    private final int earlierMigrationCount;
    private final Optional<String> earlierMigrationId;
    private final @Nullable Duration controlLength;
    private final @Nullable ChangeFeed feed;
    /** Failures after which the run still reports what it has measured. */
    private final Findings errors = new Findings();

    private volatile long controlEndNanos = Timing.NEVER;
    private volatile long statementEndNanos = Timing.NEVER;
    private volatile @Nullable String migrationFailure;

    private MigrationRun(
            TargetGroup group,
            BenchSettings settings,
            FaultPlan plan,
            TableWorkload workload,
            @Nullable Duration controlLength) {
        this.controlLength = controlLength;
        this.group = group;
        this.settings = settings;
        this.plan = plan;
        this.workload = workload;
        this.monitor = workload.getMonitor();
        this.faults = new ObservedFaults(group, settings.log());
        this.earlierMigrationCount =
                group.findAdmin().map(GroupAdmin::countMigrations).orElse(0);
        this.earlierMigrationId =
                group.findAdmin().flatMap(GroupAdmin::findLatestMigration).map(GroupMigration::id);
        this.usage = new UsageSampler(group);
        this.feed = plan.hasChangeFeed() ? workload.attachChangeFeed() : null;
    }

    public static MigrationResult runWithoutFaults(Supplier<TargetGroup> groups, BenchSettings settings) {
        return runWithFaults(groups, settings, new FaultPlan.None());
    }

    static MigrationResult runWithFaults(Supplier<TargetGroup> groups, BenchSettings settings, FaultPlan plan) {
        return tryRun(groups, settings, plan, null)
                .orElseThrow(() -> OperationException.ofFailure("the table was not loaded within --timeout=%ds"
                        .formatted(settings.deadline().timeout().toSeconds())));
    }

    /**
     * Returns nothing if the deadline expires before the table is loaded.
     *
     * @param controlLength the time for which a control waits instead of migrating; null migrates
     */
    static Optional<MigrationResult> tryRun(
            Supplier<TargetGroup> groups, BenchSettings settings, FaultPlan plan, @Nullable Duration controlLength) {
        if (settings.deadline().isExpired()) {
            return Optional.empty();
        }
        try (TargetGroup group = groups.get();
                TableWorkload workload = Tasks.callBeforeDeadline(
                                "load", settings.deadline(), () -> settings.loadTable(group.getEndpoints()))
                        .orElse(null)) {
            if (workload == null) {
                return Optional.empty();
            }
            CompactionWait.waitForCompactions(group, settings);
            return Optional.of(new MigrationRun(group, settings, plan, workload, controlLength).runMigration(() -> {}));
        }
    }

    /** Migrates the loaded table of {@code workload} without faults. {@code afterWarmUp} runs under the load. */
    static MigrationResult runOnTable(
            TargetGroup group, BenchSettings settings, TableWorkload workload, Runnable afterWarmUp) {
        return new MigrationRun(group, settings, new FaultPlan.None(), workload, null).runMigration(afterWarmUp);
    }

    /**
     * What is known when the load stops.
     *
     * @param migration ends when the run stopped waiting, unless {@code hasEnded}
     * @param measured the migration with the time before it and the cool-down, as far as the deadline allowed
     */
    private record Observation(
            boolean hasEnded,
            TimeRange migration,
            TimeRange measured,
            NodeObservation initialPrimary,
            Optional<Check> compactions,
            PageCacheEvictor.@Nullable Summary eviction) {}

    private MigrationResult runMigration(Runnable afterWarmUp) {
        Optional<Long> initialEpoch = group.findAdmin().map(GroupAdmin::readEpoch);
        Traffic traffic;
        Observation observation;
        try (PageCacheEvictor evictor = new PageCacheEvictor(group, settings.isCold());
                Traffic started = workload.startTraffic(settings.load());
                Tasks tasks = new Tasks()) {
            traffic = started;
            observation = observeMigration(traffic, tasks, evictor, afterWarmUp);
            runOrRecordError(tasks::close);
            runOrRecordError(started::close);
        }
        Optional<Long> promotions = initialEpoch.flatMap(
                epoch -> group.getAdmin().readGroup().findEpoch().map(finalEpoch -> finalEpoch - epoch));
        if (initialEpoch.isPresent() && promotions.isEmpty()) {
            errors.add("no node reported its epoch after the load");
        }
        return createResult(traffic, observation, promotions.orElse(null));
    }

    private void runOrRecordError(Runnable step) {
        try {
            step.run();
        } catch (OperationException e) {
            errors.add(e.getCause() == null ? e.toString() : e + ": " + e.getCause());
        }
    }

    private Observation observeMigration(Traffic traffic, Tasks tasks, PageCacheEvictor evictor, Runnable afterWarmUp) {
        NodeObservation primary = monitor.waitForPrimary();
        List<NodeObservation> replicas = new ArrayList<>(monitor.getNodes());
        replicas.remove(primary);
        Collections.shuffle(replicas, new SplittableRandom(settings.seed()));
        FaultPlan.Target target = new FaultPlan.Target(group, monitor, faults, replicas, feed);
        Deadline deadline = settings.deadline();
        plan.injectInitialFaults(target);
        usage.startSampling(tasks);
        group.findAdmin().ifPresent(admin -> writePhases.startSampling(admin, tasks));
        // It polls during the warm-up and the baseline too, so that its cost and first calls are not the migration's.
        tasks.start(
                "progress", () -> ProgressLog.logProgress(group, traffic, settings.log(), tasks, this::recordReport));
        settings.waitForWarmUp(traffic);
        afterWarmUp.run();
        long baselineNanos = Timing.getNanos();
        deadline.sleepAtMost(getBaselineLength());
        long submitNanos = Timing.getNanos();
        io.quorate.base.Probe.record(9, baselineNanos);
        if (!deadline.isExpired()) {
            submitMigration(target, tasks, submitNanos);
            plan.scheduleFaults(target, tasks, () -> getEndNanos() != Timing.NEVER);
        }
        boolean hasEnded = waitForMigration();
        TimeRange migration = hasEnded ? new TimeRange(submitNanos, getEndNanos()) : TimeRange.endNow(submitNanos);
        long coolDownNanos =
                hasEnded ? deadline.limitTimeout(settings.coolDown()).toNanos() : 0;
        TimeRange measured = new TimeRange(baselineNanos, migration.endNanos() + coolDownNanos);
        traffic.waitForReplies(measured);
        return new Observation(hasEnded, migration, measured, primary, checkCompactions(), evictor.summarize(measured));
    }

    private void submitMigration(FaultPlan.Target target, Tasks tasks, long submitNanos) {
        if (controlLength != null) {
            controlEndNanos = submitNanos + controlLength.toNanos();
        } else if (!plan.submitMigration(target)) {
            tasks.start("alter-table", this::submitAlterTable);
        }
    }

    private Optional<Check> checkCompactions() {
        return group.findAdmin()
                .flatMap(admin -> CompactionCheck.checkBacklog(monitor.getNodes().stream()
                        .filter(node -> !node.isFaulted())
                        .map(node -> node.getEndpoint().getName())
                        .collect(Collectors.toMap(nodeId -> nodeId, admin::findMetrics))));
    }

    /** The write p99 before the migration is measured for as long as the warm-up lasted. */
    private Duration getBaselineLength() {
        return settings.warmUp();
    }

    /** Sends the statement again if a fault has lost it before it started a migration. */
    private void submitAlterTable() {
        do {
            executeAlterTable();
        } while (!Thread.currentThread().isInterrupted()
                && statementEndNanos == Timing.NEVER
                && migrationFailure == null
                && isSubmissionLost());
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

    private void recordReport(GroupMigration migration) {
        if (!earlierMigrationId.equals(Optional.of(migration.id()))) {
            phases.recordReports(migration.nodes(), Timing.getNanos());
            detectEnd(migration);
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
        if (controlLength != null) {
            return Timing.getNanos() < controlEndNanos ? Timing.NEVER : controlEndNanos;
        }
        return monitor.isChangeObservable() ? monitor.getMajorityMigratedNanos() : statementEndNanos;
    }

    /** Returns whether the migration has ended without a failure, and before a timeout. */
    private boolean waitForMigration() {
        boolean hasEnded = Timing.pollUntil(
                settings.deadline().limitTimeout(MIGRATION_TIMEOUT),
                () -> getEndNanos() != Timing.NEVER || migrationFailure != null);
        if (migrationFailure != null) {
            String message = "'%s' failed: %s".formatted(settings.change().getStatement(), migrationFailure);
            if (!plan.isLongRunning()) {
                throw OperationException.ofFailure(message);
            }
            errors.add(message);
            return false;
        }
        return hasEnded;
    }

    private MigrationResult createResult(Traffic traffic, Observation observation, @Nullable Long promotions) {
        TimeRange migration = observation.migration();
        TimeRange measured = observation.measured();
        Outcome outcome = !observation.hasEnded()
                ? (migrationFailure == null ? Outcome.TIMED_OUT : Outcome.FAILED)
                : controlLength == null ? Outcome.COMPLETED : Outcome.CONTROL;
        TimeRange baseline = new TimeRange(measured.startNanos(), migration.startNanos());
        TimeRange[] excluded = faults.listFailovers();
        LatencySummary writesBefore = traffic.writes().summarize(baseline);
        LatencySummary writesDuring = traffic.writes().summarize(migration, excluded);
        LatencySummary readsDuring = traffic.reads().summarize(migration, excluded);

        List<Check> limits = new ArrayList<>(LoadLimits.checkLoad(traffic, monitor, measured, excluded));
        limits.addAll(LoadLimits.checkTailLatency(writesDuring, readsDuring));
        if (settings.load().writesPerSecond() > 0) {
            limits.add(Check.requireAtMost(
                    "write_p99_ratio_to_before", writesDuring.p99Ms() / writesBefore.p99Ms(), MAX_WRITE_P99_RATIO));
            if (outcome == Outcome.COMPLETED) {
                limits.add(Check.requireAtMost(
                        "cut_over_write_gap_ms", computeCutOverGapMillis(traffic), MAX_CUT_OVER_GAP_MILLIS));
            }
        }
        if (controlLength == null) {
            limits.add(Check.requireAtMost(
                    "running_nodes_without_new_layout", countUnmigratedNodes(measured.endNanos()), 0));
        }
        observation.compactions().ifPresent(limits::add);
        limits.addAll(plan.listChecks());
        List<Check> preconditions = new ArrayList<>(List.of(LoadLimits.checkGenerator(traffic, measured, excluded)));
        if (plan.killsPrimary() && observation.hasEnded()) {
            long killCount = Stream.of(excluded)
                    .filter(failover -> migration.contains(failover.startNanos()))
                    .count();
            preconditions.add(Check.requireAtLeast("primary_kills_during_migration", (double) killCount, 1));
        } else if (!plan.killsPrimary() && promotions != null) {
            limits.add(Check.requireAtMost("promotions", promotions.doubleValue(), 0));
        }
        limits.addAll(preconditions);
        List<FaultCost> costs = FaultCost.computeCosts(
                listEvents(),
                traffic,
                monitor,
                feed,
                new TimeRange(migration.startNanos(), measured.endNanos()),
                excluded);
        if (plan.isLongRunning()) {
            settings.log()
                    .accept("before the verification:\n" + FaultCost.HEADER
                            + costs.stream().map(FaultCost::formatText).collect(Collectors.joining())
                            + Check.formatTable(limits));
        }
        AtomicReference<Correctness> verified = new AtomicReference<>(Correctness.skipVerification(workload));
        if (observation.hasEnded()) {
            runOrRecordError(() -> verified.set(settings.verifyWorkload(workload, outcome == Outcome.COMPLETED)));
        }
        Correctness correctness = requireNonNull(verified.get());
        if (outcome == Outcome.TIMED_OUT || settings.deadline().isExpired()) {
            limits.add(Check.requireAtMost("timeouts", 1, 0));
        }
        if (feed != null) {
            limits.addAll(feed.listChecks());
        }
        if (errors.summarize().count() > 0) {
            limits.add(Check.requireNone("errors", errors.summarize()));
        }
        List<Check> checks = correctness.listChecks(limits);
        return new MigrationResult(
                Check.areAllPassed(checks),
                !Check.areAllPassed(preconditions),
                outcome,
                settings.rowCount(),
                settings.seed(),
                Timing.toSeconds(migration.getLengthNanos()),
                outcome == Outcome.COMPLETED
                        ? Math.round(settings.rowCount() * 1e9 / migration.getLengthNanos())
                        : null,
                writesBefore,
                writesDuring,
                traffic.reads().summarize(baseline),
                readsDuring,
                writePhases.summarize(baseline),
                writePhases.summarize(migration, excluded),
                findFailoverGapMillis(traffic, measured),
                settings.load().standbyConnectionCount(),
                promotions,
                checks,
                correctness,
                usage.summarize(baseline, migration),
                observation.eviction(),
                controlLength == null ? listPhases(observation) : List.of(),
                listEvents().stream()
                        .map(event -> new MigrationResult.Event(
                                Timing.toSeconds(event.nanos() - migration.startNanos()), event.description()))
                        .toList(),
                costs,
                feed == null ? null : feed.summarize(measured),
                TimelinePoint.computeTimeline(traffic, monitor, measured, migration.startNanos()));
    }

    private @Nullable Double findFailoverGapMillis(Traffic traffic, TimeRange measured) {
        return Stream.of(faults.listFailovers())
                .filter(failover -> measured.contains(failover.startNanos()))
                .map(failover -> traffic.writes()
                        .findLongestGapMillis(new TimeRange(
                                failover.startNanos(),
                                Math.min(measured.endNanos(), failover.startNanos() + MAX_FAILOVER_GAP.toNanos()))))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private List<PhaseTracker.NodePhases> listPhases(Observation observation) {
        return group.findAdmin().isEmpty()
                ? List.of()
                : monitor.getNodes().stream()
                        .map(node -> phases.summarizeNode(
                                node.getEndpoint().getName(),
                                node.equals(observation.initialPrimary()),
                                observation.migration().startNanos(),
                                node.getMigratedNanos()))
                        .toList();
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

    private List<ObservedFaults.Event> listEvents() {
        Stream<ObservedFaults.Event> layoutEvents = monitor.getNodes().stream()
                .filter(node -> node.getMigratedNanos() != Timing.NEVER)
                .map(node -> new ObservedFaults.Event(node.getMigratedNanos(), "new layout on " + node.getEndpoint()));
        return Stream.concat(faults.getEvents().stream(), layoutEvents)
                .sorted(Comparator.comparingLong(ObservedFaults.Event::nanos))
                .toList();
    }
}
