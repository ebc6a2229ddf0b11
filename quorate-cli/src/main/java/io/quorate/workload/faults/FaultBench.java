package io.quorate.workload.faults;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.Json;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Timing;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Migrates the list table again and again under a recorded load, with one fault in each migration. */
public final class FaultBench {
    private static final int CALIBRATION_COUNT = 3;
    /** Offsets range up to this multiple of the time from a request to cut over until a client reads the new layout. */
    private static final double CUT_OVER_OFFSET_RANGE = 1.5;

    private static final int MAX_DUPLICATE_OFFSET_DIVISOR = 5;
    private static final Duration BACKFILL_OFFSET_RANGE = Duration.ofMillis(1500);

    private final TargetGroup group;
    private final FaultSettings settings;
    private final ListWorkload workload;
    private final SplittableRandom random;
    private final ShuffledCycle<MigrationScenario> scenarios;
    private final List<FaultReport.InjectedFault> injectedFaults = new ArrayList<>();
    private long cutOverDelayNanos;

    private FaultBench(TargetGroup group, FaultSettings settings, ListWorkload workload) {
        this.group = group;
        this.settings = settings;
        this.workload = workload;
        this.random = new SplittableRandom(settings.seed());
        this.scenarios = new ShuffledCycle<>(settings.scenarios(), random);
    }

    public static FaultReport runWithFaults(TargetGroup group, FaultSettings settings) {
        return recordAndCheck(group, settings, FaultBench::runRounds);
    }

    /** Runs the load and the migrations until {@code isFinished}, while something else injects faults. */
    public static FaultReport runWithExternalFaults(
            TargetGroup group, FaultSettings settings, BooleanSupplier isFinished) {
        return recordAndCheck(group, settings, bench -> {
            bench.measureCutOverDelay();
            while (!isFinished.getAsBoolean()) {
                MigrationScenario scenario = bench.drawScenario();
                settings.log().accept(bench.describeMigration(scenario));
                bench.prepareScenario(scenario, bench.random.nextBoolean()).runWithoutFault();
            }
        });
    }

    private static FaultReport recordAndCheck(TargetGroup group, FaultSettings settings, Consumer<FaultBench> driver) {
        settings.log().accept("recording with seed=" + settings.seed());
        try (ListWorkload workload =
                        new ListWorkload(group, settings.rowCount(), settings.requestsPerSecond(), settings.seed());
                ReferenceWorkload references =
                        settings.checksForeignKeys() ? new ReferenceWorkload(group, settings.seed()) : null) {
            workload.addWriteLoad(settings.additionalWritesPerSecond());
            FaultBench bench = new FaultBench(group, settings, workload);
            Findings recoveryFailures = new Findings();
            Consumer<OperationException> failureHandler = failure -> {
                settings.log().accept(failure.getMessage());
                recoveryFailures.add(failure.getMessage());
            };
            try {
                driver.accept(bench);
            } catch (OperationException e) {
                failureHandler.accept(e);
            }
            List<Check> referenceChecks = references == null ? List.of() : references.finishChecks();
            History history = workload.finishHistory(failureHandler);
            Check recovery = Check.requireNone("recovery_after_faults", recoveryFailures.summarize());
            List<Check> groupChecks = new ArrayList<>(List.of(recovery));
            groupChecks.addAll(referenceChecks);
            groupChecks.addAll(StorageChecks.runChecks(group, recovery.passed()));
            FaultReport report = FaultReport.checkHistory(history, groupChecks, settings.seed(), bench.injectedFaults);
            if (settings.historyFile() != null) {
                Json.MAPPER.writeValue(settings.historyFile(), history);
            }
            return report;
        }
    }

    private void runRounds() {
        measureCutOverDelay();
        ShuffledCycle<Fault> faults = new ShuffledCycle<>(settings.faults(), random);
        for (int round = 1; round <= settings.roundCount(); round++) {
            runRound(round, faults.drawValue());
            waitForHealthyGroup();
            workload.auditAllNodes();
        }
    }

    /** Measures the median time from a request to cut over until a client reads the new layout. */
    private void measureCutOverDelay() {
        long[] delays = new long[CALIBRATION_COUNT];
        for (int index = 0; index < delays.length; index++) {
            MigrationRound.Remainder migration = prepareScenario(MigrationScenario.POSTPONED, true);
            long requestNanos = Timing.getNanos();
            migration.runWithoutFault();
            delays[index] = Math.min(Timing.getNanos(), migration.attempt().getFirstReadNanos()) - requestNanos;
        }
        Arrays.sort(delays);
        cutOverDelayNanos = delays[delays.length / 2];
    }

    private void runRound(int round, Fault fault) {
        MigrationScenario scenario = drawScenario();
        boolean aroundCutOver = random.nextInt(100) < settings.cutOverPercent();
        Duration offset = drawOffset(aroundCutOver);
        double offsetMs = Timing.toMillis(offset.toNanos());
        boolean followsCutOverRequest = aroundCutOver && scenario.postponesCutOver();
        settings.log()
                .accept("round %d of %d: %s; %s %.1f ms after %s"
                        .formatted(
                                round,
                                settings.roundCount(),
                                describeMigration(scenario),
                                Names.formatConstant(fault),
                                offsetMs,
                                followsCutOverRequest ? "the request to cut over" : "the start"));
        waitForHealthyGroup();
        FaultRound.prepareFault(fault, group.getAdmin());
        MigrationRound.Remainder migration = prepareScenario(scenario, aroundCutOver);
        FaultRound faultRound = new FaultRound(
                group, workload, migration.attempt(), group.getAdmin().waitForPrimary(), random.split());
        migration.runWithFault(() -> {
            Timing.sleep(offset);
            boolean afterNewLayout =
                    followsCutOverRequest && migration.attempt().getFirstReadNanos() != Timing.NEVER;
            injectedFaults.add(
                    new FaultReport.InjectedFault(fault, scenario, followsCutOverRequest, offsetMs, afterNewLayout));
            faultRound.runFault(fault);
        });
    }

    /** If the scenario is not possible on the current layout, a migration without a fault makes it so. */
    private MigrationScenario drawScenario() {
        MigrationScenario scenario = scenarios.drawValue();
        if (!scenario.isPossibleOn(workload.getLayouts().getCurrent())) {
            workload.runMigration();
        }
        return scenario;
    }

    private Duration drawOffset(boolean aroundCutOver) {
        return Duration.ofNanos(random.nextLong(
                aroundCutOver ? (long) (CUT_OVER_OFFSET_RANGE * cutOverDelayNanos) : BACKFILL_OFFSET_RANGE.toNanos()));
    }

    private MigrationRound.Remainder prepareScenario(MigrationScenario scenario, boolean aroundCutOver) {
        // The primary holds writes early in the range of offsets, so short ones are drawn more often.
        Duration duplicateOffset = scenario.writesDuplicate()
                ? drawOffset(aroundCutOver).dividedBy(random.nextInt(1, MAX_DUPLICATE_OFFSET_DIVISOR + 1))
                : Duration.ZERO;
        return new MigrationRound(workload, scenario, aroundCutOver).prepareScenario(duplicateOffset);
    }

    private String describeMigration(MigrationScenario scenario) {
        return "scenario=%s method=%s rows=%d"
                .formatted(
                        Names.formatConstant(scenario),
                        Names.formatConstant(workload.getLayouts()
                                .getCurrent()
                                .getNextChange()
                                .method()),
                        workload.getAuditedRowCount());
    }

    /** Fails at once if a node has exited by itself. */
    private void waitForHealthyGroup() {
        GroupAdmin admin = group.getAdmin();

        boolean isHealthy = Deadline.after(Polling.RECOVERY_TIMEOUT)
                .waitUntil(
                        () -> {
                            admin.listNodeIds().forEach(group::checkNodeIsRunning);
                            return admin.readGroup().isHealthy();
                        },
                        Duration.ofMillis(50));
        if (!isHealthy) {
            throw OperationException.ofFailure("the group did not recover after the fault had ended: "
                    + admin.readGroup().describeNodes());
        }
    }
}
