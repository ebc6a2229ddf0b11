package io.quorate.node.check;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.sql.CommitService;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** On the primary: repeats passes in a small share of one thread's time on each node. One thread polls it. */
final class BackgroundCheck {
    /** Lets a new primary work off the writes of the failover. */
    private static final Duration START_DELAY = Duration.ofSeconds(10);

    private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(30);
    /** A pause is this many times as long as the step before it. */
    private static final int PAUSE_FACTOR = 49;
    /** For the first range of each keyspace in the first pass, which finds the tables that are empty on a node. */
    private static final int FIRST_RANGE_PAUSE_FACTOR = 4;
    /** A step that waited for a slow node says nothing about its cost. */
    private static final Duration MAX_CHARGED_TIME = Duration.ofMillis(400);

    private final CheckContext context;
    private final CheckRunner runner;
    private final BooleanSupplier isBuildRunning;
    private long epoch = CommitService.NO_EPOCH;
    private CheckPass pass = new CheckPass(List.of());
    private boolean isFirstPass;
    private Deadline nextStep = Deadline.after(START_DELAY);
    private Deadline nextSave = Deadline.after(SAVE_INTERVAL);

    BackgroundCheck(CheckContext context, CheckRunner runner, BooleanSupplier isBuildRunning) {
        this.context = context;
        this.runner = runner;
        this.isBuildRunning = isBuildRunning;
    }

    void runDueStep() {
        long writableEpoch = context.commits().getWritableEpoch();
        if (writableEpoch == CommitService.NO_EPOCH
                || !context.store().getGroupVersion().isAtLeast(GroupVersion.V2)) {
            return;
        }
        if (writableEpoch != epoch) {
            epoch = writableEpoch;
            CheckState state = CheckState.readState(context.store());
            pass = state.pass();
            isFirstPass = state.completedPassCount() == 0;
            nextStep = Deadline.after(START_DELAY);
        }
        if (!nextStep.isExpired() || isBuildRunning.getAsBoolean()) {
            return;
        }
        nextStep = Deadline.after(START_DELAY);
        if (pass.isFinished()) {
            pass = new CheckPass(runner.planPass().positions());
        }
        if (!pass.isFinished()) {
            runStep();
        }
    }

    private void runStep() {
        int pauseFactor = isFirstPass && pass.positions().getFirst().startKey().isEmpty()
                ? FIRST_RANGE_PAUSE_FACTOR
                : PAUSE_FACTOR;
        long startNanos = System.nanoTime();
        pass = pass.advancePositions(runner.runStep(new CheckApi.StepRequest(pass.listNextPositions(), false))
                .remaining());
        long chargedNanos = Math.min(System.nanoTime() - startNanos, MAX_CHARGED_TIME.toNanos());
        nextStep = Deadline.after(pass.isFinished() ? PASS_INTERVAL : Duration.ofNanos(chargedNanos * pauseFactor));
        isFirstPass &= !pass.isFinished();
        if (pass.isFinished() || nextSave.isExpired()) {
            runner.savePass(pass);
            nextSave = Deadline.after(SAVE_INTERVAL);
        }
    }
}
