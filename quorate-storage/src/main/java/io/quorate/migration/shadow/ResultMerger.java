package io.quorate.migration.shadow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Passes the results that the manifest records to the apply thread, in order. After a restart each must wait until log
 * replay has reached the index that its task read (journal/restarted-builds.md). Build thread only.
 */
final class ResultMerger {
    private static final int RESULTS_PER_STEP = 16;

    /** Bounds the memory and the unchecked suspects of a build whose replay does not advance. */
    private static final int MAX_ADDED_RESULT_COUNT = 512;

    private final BuildEnvironment environment;
    private final Capture capture;
    private final BooleanSupplier isSourceFinal;
    private final Deque<TaskResult> waitingResults;
    private final int maxWaitingCount;
    private final long requiredIndex;
    private boolean isCurrent;

    /** {@code unmergedResults} is the value of {@link Capture#restoreTasks}. */
    ResultMerger(BuildContext context, List<TaskResult> unmergedResults, BooleanSupplier isSourceFinal) {
        this.isSourceFinal = isSourceFinal;
        environment = context.environment();
        capture = context.capture();
        waitingResults = new ArrayDeque<>(unmergedResults);
        maxWaitingCount = unmergedResults.size() + MAX_ADDED_RESULT_COUNT;
        requiredIndex = context.work().getMaxLogIndex();
    }

    /** Returns whether apply has passed the log index of every task in the manifest. */
    boolean isReplayComplete() {
        return getReplayedIndex() >= requiredIndex;
    }

    /** Returns whether {@link #mergeResults} has found the replay complete. Until then files can be ahead of the source. */
    boolean isCurrent() {
        return isCurrent;
    }

    boolean isFull() {
        return waitingResults.size() >= maxWaitingCount;
    }

    void addResults(List<TaskResult> results) {
        waitingResults.addAll(results);
    }

    /** Submits the results that replay has reached. The ranges of the initial results must be complete. */
    void mergeResults() {
        long replayedIndex = isCurrent ? Long.MAX_VALUE : getReplayedIndex();
        while (hasMergeableResult(replayedIndex)) {
            List<TaskResult> group = new ArrayList<>();
            while (group.size() < RESULTS_PER_STEP && hasMergeableResult(replayedIndex)) {
                group.add(waitingResults.removeFirst());
            }
            var _ = environment.submitToApplyThread(batch -> {
                group.forEach(result -> capture.mergeResult(result, batch));
                return true;
            });
        }
        if (!isCurrent && replayedIndex >= requiredIndex) {
            environment.runOnApplyThread(capture::markCurrent);
            isCurrent = true;
        }
    }

    private boolean hasMergeableResult(long replayedIndex) {
        return !waitingResults.isEmpty() && waitingResults.getFirst().logIndex() <= replayedIndex;
    }

    /** Once apply has reached the cut-over, no later entry changes the source. */
    private long getReplayedIndex() {
        return isSourceFinal.getAsBoolean()
                        || environment
                                .store()
                                .hasStagedWrites(environment.plan().source().id())
                ? Long.MAX_VALUE
                : environment.store().getAppliedIndex();
    }
}
