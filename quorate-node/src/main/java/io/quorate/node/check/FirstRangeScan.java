package io.quorate.node.check;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.cluster.admin.check.ScanPosition;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Repeats the first range of every index during a pass that can take weeks, which finds a table that has been emptied
 * since its start. One thread uses it.
 */
final class FirstRangeScan {
    static final Duration INTERVAL = Duration.ofMinutes(10);

    private final LongSupplier nanoClock;
    private CheckPass scan = new CheckPass(List.of());
    private long nextStartNanos;
    private boolean hasRunLastStep;

    /** The first scan is due at once. */
    FirstRangeScan(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        nextStartNanos = nanoClock.getAsLong();
    }

    /** Returns false if the next step belongs to the unfinished {@code pass}, which gets at least every second one. */
    boolean tryRunStep(
            CheckPass pass,
            Supplier<CheckApi.Plan> planner,
            Function<List<ScanPosition>, CheckApi.StepResult> stepRunner) {
        if (pass.positions().getFirst().isAtFirstRange()) {
            scan = new CheckPass(List.of());
            postponeScan();
        } else if (scan.isFinished() && nanoClock.getAsLong() - nextStartNanos >= 0) {
            scan = new CheckPass(planner.get().positions());
        }
        hasRunLastStep = !hasRunLastStep && !scan.isFinished();
        if (hasRunLastStep) {
            scan = scan.advancePositions(stepRunner.apply(scan.listNextPositions()).remaining().stream()
                    .filter(ScanPosition::isAtFirstRange)
                    .toList());
            postponeScan();
        }
        return hasRunLastStep;
    }

    private void postponeScan() {
        nextStartNanos = nanoClock.getAsLong() + INTERVAL.toNanos();
    }
}
