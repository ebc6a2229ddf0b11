package io.quorate.node.check;

import io.quorate.base.Deadline;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.commit.CommitService;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * On the primary: repeats passes in a small share of one thread's time on each node. It makes no pauses while a repair
 * waits for a pass, or while {@link CheckPacing} has a request for one and the group is idle. With traffic, such a pass
 * has shorter pauses while the {@link EarlyPassGate} is open. One thread polls it.
 */
final class BackgroundCheck {
    /** Lets a new primary work off the writes of the failover. */
    private static final Duration START_DELAY = Duration.ofSeconds(10);

    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(30);
    private static final long FIRST_EPOCH = 1;
    private static final int UNPACED_STEPS_PER_POLL = 8;

    private final CheckContext context;
    private final CheckRunner runner;
    private final RepairArbiter arbiter;
    private final CheckPacing pacing;
    private final BuildPause buildPause;
    private final EarlyPassGate earlyPassGate;
    private FirstRangeScan firstRanges = new FirstRangeScan(System::nanoTime);
    private long epoch = CommitService.NO_EPOCH;
    private PassProgress progress = PassProgress.INITIAL;

    private Deadline nextStep = Deadline.after(START_DELAY);
    private Deadline nextSave = Deadline.after(SAVE_INTERVAL);

    BackgroundCheck(
            CheckContext context,
            CheckRunner runner,
            RepairArbiter arbiter,
            CheckPacing pacing,
            BooleanSupplier isBuildRunning,
            BooleanSupplier hasUnfinishedMigration) {
        this.pacing = pacing;
        this.context = context;
        this.runner = runner;
        this.arbiter = arbiter;
        buildPause = new BuildPause(isBuildRunning, System::nanoTime);
        earlyPassGate = new EarlyPassGate(hasUnfinishedMigration, System::nanoTime);
    }

    void runDueSteps() {
        // Polled in every role, so that the pause starts with the build, and a promotion does not extend it.
        boolean isPaused = buildPause.isActive();
        long writableEpoch = context.commits().getWritableEpoch();
        if (writableEpoch == CommitService.NO_EPOCH) {
            return;
        }
        if (writableEpoch != epoch) {
            epoch = writableEpoch;
            progress = CheckState.readState(context.store()).progress();
            requestPass();
            firstRanges = new FirstRangeScan(System::nanoTime);
            nextStep = Deadline.after(START_DELAY);
        }
        boolean isGateOpen = earlyPassGate.isOpen();
        runner.endDisputeOfSoleVoter();
        runner.endRepairOfPreviousGeneration();
        Map<String, Long> requiredIndexes = listRequiredIndexes();
        if (!requiredIndexes.isEmpty() && runUnpacedSteps(requiredIndexes)) {
            return;
        }
        // A pass also stalls if the nodes that a repair lets decide have left the group.
        runner.advanceReference();
        if (requiredIndexes.isEmpty() && !isPaused) {
            for (int stepCount = 0; stepCount < UNPACED_STEPS_PER_POLL && nextStep.isExpired(); stepCount++) {
                runPacedStep(isGateOpen && pacing.isEarlyPassRequested() && !runner.wasGroupIdle());
            }
        }
    }

    /** The first primary of a group has no older tables, and its clients' first writes need no early pass. */
    private void requestPass() {
        long logIndex = context.store().getAppliedIndex();
        earlyPassGate.restartDelay();
        if (epoch == FIRST_EPOCH) {
            pacing.requestPass(logIndex);
        } else {
            pacing.requestEarlyPass(logIndex);
        }
    }

    /** Returns the nodes that wait for a whole pass, each with the least start index of that pass. */
    private Map<String, Long> listRequiredIndexes() {
        Map<String, Long> indexes = new TreeMap<>(arbiter.listPassRequests());
        CheckState.Reference reference = CheckState.readState(context.store()).reference();
        if (reference != null && reference.pendingNodes() == null) {
            indexes.put(reference.node(), reference.logIndex());
        }
        indexes.keySet().retainAll(context.listMembers(_ -> true));
        indexes.entrySet().removeIf(entry -> progress.hasCovered(entry.getKey(), entry.getValue()));
        return indexes;
    }

    /** Returns false if a step has compared no range. */
    private boolean runUnpacedSteps(Map<String, Long> requiredIndexes) {
        if (progress.pass().isFinished()
                || !requiredIndexes.entrySet().stream()
                        .allMatch(entry -> progress.canCover(entry.getKey(), entry.getValue()))) {
            startPass();
        }
        for (int stepCount = 0; stepCount < UNPACED_STEPS_PER_POLL; stepCount++) {
            if (runStep(requiredIndexes.keySet(), new StepPacing(false))
                    .ranges()
                    .isEmpty()) {
                return false;
            }
            if (progress.pass().isFinished()) {
                break;
            }
        }
        return true;
    }

    private void runPacedStep(boolean isEarly) {
        nextStep = Deadline.after(START_DELAY);
        if (progress.pass().isFinished()) {
            startPass();
        }
        if (progress.pass().isFinished()) {
            return;
        }
        PassProgress before = progress;
        StepPacing budgets = new StepPacing(isEarly);
        long startNanos = System.nanoTime();
        if (!firstRanges.tryRunStep(
                progress.pass(),
                runner::planPass,
                positions ->
                        runner.runStep(new CheckApi.StepRequest(positions, false), Set.of(), RewritePolicy.SKIP))) {
            runStep(Set.of(), budgets);
        }
        Duration pause = pacing.computePause(
                before, progress, Duration.ofNanos(System.nanoTime() - startNanos), runner.wasGroupIdle(), isEarly);
        nextStep = Deadline.after(Collections.max(List.of(pause, budgets.getRemainingWait())));
    }

    private void startPass() {
        long logIndex = context.store().getAppliedIndex();
        progress = progress.startPass(runner.planPass(), logIndex, context.listMembers(_ -> true));
    }

    private CheckApi.StepResult runStep(Set<String> requiredNodes, StepPacing budgets) {
        CheckApi.StepResult result = runner.runStep(
                new CheckApi.StepRequest(progress.pass().listNextPositions(), false),
                requiredNodes,
                requiredNodes.isEmpty() ? RewritePolicy.SKIP : RewritePolicy.RESTART_AND_DELAY,
                budgets);
        // The rows of a rewritten table are in keyspaces that this pass does not read.
        PassProgress next = (result.keyspaceSkipped() ? progress.discardCoverage() : progress)
                .excludeUnquarantined(result, arbiter::fetchDamage)
                .recordStep(result);
        if (next.pass().isFinished() || nextSave.isExpired()) {
            runner.updateState(state -> state.withProgress(next));
            nextSave = Deadline.after(SAVE_INTERVAL);
        }
        progress = next;
        return result;
    }
}
