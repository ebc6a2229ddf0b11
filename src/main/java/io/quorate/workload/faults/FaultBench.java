package io.quorate.workload.faults;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.Names;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Migrates the list table again and again under a recorded load, with one fault in each migration. */
public final class FaultBench {
    private static final int CALIBRATION_COUNT = 3;
    /** Offsets range up to this multiple of the time from a request to cut over until a client reads the new layout. */
    private static final double CUT_OVER_OFFSET_RANGE = 1.5;

    private static final Duration BACKFILL_OFFSET_RANGE = Duration.ofMillis(1500);

    private final TargetGroup group;
    private final FaultSettings settings;
    private final ListWorkload workload;
    private final SplittableRandom random;
    private final List<FaultReport.InjectedFault> injectedFaults = new ArrayList<>();

    private FaultBench(TargetGroup group, FaultSettings settings, ListWorkload workload) {
        this.group = group;
        this.settings = settings;
        this.workload = workload;
        this.random = new SplittableRandom(settings.seed());
    }

    public static FaultReport runWithFaults(TargetGroup group, FaultSettings settings) {
        return recordAndCheck(group, settings, FaultBench::runRounds);
    }

    /** Runs the load and the migrations until {@code isFinished}, while something else injects faults. */
    public static FaultReport runWithExternalFaults(
            TargetGroup group, FaultSettings settings, BooleanSupplier isFinished) {
        return recordAndCheck(group, settings, bench -> {
            while (!isFinished.getAsBoolean()) {
                bench.startMigration(bench.random.nextBoolean());
                bench.workload.finishMigration();
                settings.log().accept("generation=" + bench.workload.getGeneration());
            }
        });
    }

    private static FaultReport recordAndCheck(TargetGroup group, FaultSettings settings, Consumer<FaultBench> driver) {
        settings.log().accept("recording with seed=" + settings.seed());
        try (ListWorkload workload =
                new ListWorkload(group, settings.rowCount(), settings.requestsPerSecond(), settings.seed())) {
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
            History history = workload.finishHistory(failureHandler);
            FaultReport report = FaultReport.checkHistory(
                    history, recoveryFailures.summarize(), settings.seed(), bench.injectedFaults);
            if (settings.historyFile() != null) {
                Json.MAPPER.writeValue(settings.historyFile(), history);
            }
            return report;
        }
    }

    private void runRounds() {
        long cutOverDelayNanos = measureCutOverDelayNanos();
        List<Fault> pendingFaults = new ArrayList<>();
        for (int round = 1; round <= settings.roundCount(); round++) {
            if (pendingFaults.isEmpty()) {
                pendingFaults.addAll(settings.faults());
                Collections.shuffle(pendingFaults, random);
            }
            Fault fault = pendingFaults.removeLast();
            boolean aroundCutOver = random.nextInt(100) < settings.cutOverPercent();
            long offsetNanos = random.nextLong(
                    aroundCutOver
                            ? (long) (CUT_OVER_OFFSET_RANGE * cutOverDelayNanos)
                            : BACKFILL_OFFSET_RANGE.toNanos());
            settings.log()
                    .accept("round %d of %d: %s, %.1f ms after %s"
                            .formatted(
                                    round,
                                    settings.roundCount(),
                                    Names.formatConstant(fault),
                                    Timing.toMillis(offsetNanos),
                                    aroundCutOver ? "the request to cut over" : "the start of the backfill"));
            runRound(fault, aroundCutOver, offsetNanos);
        }
        waitForHealthyGroup();
    }

    private long measureCutOverDelayNanos() {
        long[] delays = new long[CALIBRATION_COUNT];
        for (int index = 0; index < delays.length; index++) {
            startMigration(false);
            waitUntilReady();
            int generation = workload.getGeneration();
            long requestNanos = Timing.getNanos();
            workload.tryControlMigration(MigrationApi.Action.COMPLETE);
            workload.finishMigration();
            delays[index] = Math.min(Timing.getNanos(), workload.getRecorder().getFirstReadNanos(generation + 1))
                    - requestNanos;
        }
        Arrays.sort(delays);
        return delays[delays.length / 2];
    }

    private void runRound(Fault fault, boolean aroundCutOver, long offsetNanos) {
        waitForHealthyGroup();
        startMigration(!aroundCutOver);
        if (aroundCutOver) {
            waitUntilReady();
        }
        FaultRound round = new FaultRound(group, workload, group.getAdmin().waitForPrimary(), random.split());
        try (Tasks tasks = new Tasks()) {
            long faultNanos = Timing.getNanos() + offsetNanos;
            tasks.start("complete-migration", () -> workload.tryControlMigration(MigrationApi.Action.COMPLETE));
            Timing.sleepUntil(faultNanos);
            boolean afterNewLayout =
                    workload.getRecorder().getFirstReadNanos(workload.getGeneration() + 1) != Timing.NEVER;
            injectedFaults.add(
                    new FaultReport.InjectedFault(fault, aroundCutOver, Timing.toMillis(offsetNanos), afterNewLayout));
            round.runFault(fault);
        }
        workload.finishMigration();
    }

    /** A throttled backfill takes about a second, so that faults and live writes fall into each of its phases. */
    private void startMigration(boolean throttled) {
        workload.startMigration(throttled ? settings.rowCount() : 0);
    }

    private void waitUntilReady() {
        workload.waitForMigration(
                "is ready",
                migration -> migration.state().isFinished() || migration.state() == GroupMigration.State.READY);
        // A majority is ready. Otherwise the others' grace period would move the cut-over away from the fault.
        Deadline deadline = Deadline.after(Duration.ofSeconds(2));
        workload.waitForMigration(
                "is ready on every node",
                migration -> deadline.isExpired()
                        || migration.nodes().stream()
                                .allMatch(node -> node.phase().equals("ready")));
    }

    /** Fails at once if a node has exited by itself. */
    private void waitForHealthyGroup() {
        GroupAdmin admin = group.getAdmin();

        boolean isHealthy = Deadline.after(ListWorkload.RECOVERY_TIMEOUT)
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
