package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.base.RowMemory;
import io.quorate.migration.pacing.RowLimits;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.platform.Directories;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Moves a sliding window of tasks along a pass. It starts them on the workers, records them in order, completes their
 * ranges, and reads those back before it goes on. A verification that is repeated after a snapshot runs beside the pass, outside the row limit. Build thread only.
 */
final class TaskScheduler {
    private static final long POLL_MILLIS = 10;

    /** The flushed index is read from a table file. */
    private static final long FLUSH_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** Finished tasks can wait for an earlier one without leaving their workers idle. */
    private static final int SPARE_TASK_COUNT = 2;

    /** A read-back is that much shorter than the scan for which it usually waits. */
    private static final double FINISHED_READ_BACK_WEIGHT = 0.2;

    private static final int ROWS_PER_SECOND_PER_TASK = 50_000;

    private record OpenTask(Task task, CompletableFuture<TaskResult> result) {}

    private final BuildContext context;
    private final BuildEnvironment environment;
    private final Capture capture;
    private final CompletedWork work;
    private final ConflictMonitor conflictMonitor;
    private final InitialSource initialSource;
    private final ResultMerger merger;
    private final CatchUp catchUp;
    private final TaskJob job;
    private final long tableBytes;
    private final List<Pass> verificationPasses;
    private final Deque<OpenTask> openTasks = new ArrayDeque<>();
    private final Semaphore finishedTasks = new Semaphore(0);
    private long nextFlushCheckNanos = System.nanoTime();

    TaskScheduler(
            BuildContext context, ConflictMonitor conflictMonitor, InitialSource initialSource, ResultMerger merger) {
        this.merger = merger;
        this.context = context;
        this.conflictMonitor = conflictMonitor;
        this.initialSource = initialSource;
        environment = context.environment();
        capture = context.capture();
        work = context.work();
        catchUp = new CatchUp(context);
        tableBytes = context.keyspaces().source().estimateBytes();
        job = new TaskJob(
                context.layout(), context.limits(), environment.throttle().getFileAccess());
        verificationPasses = Stream.<Pass>concat(
                        context.layout().parts().stream().map(part -> new ReadBack(context, part)),
                        Stream.of(new Backfill(context, Task.Kind.RESCAN, initialSource)))
                .toList();
    }

    /** Returns once {@code pass} has reached its limit and its ranges are complete. Their read-back can be pending. */
    void runPass(Pass pass) throws IOException {
        List<Pass> passes =
                Stream.concat(verificationPasses.stream(), Stream.of(pass)).toList();
        while (hasUnrecordedWork(pass)) {
            advancePasses(passes, isFarBehindLeader());
        }
        catchUp.completeRanges(true);
    }

    /** Takes one step of the remaining verification, or waits briefly if there is none. */
    void advanceVerification() throws IOException {
        advancePasses(verificationPasses, false);
    }

    private static boolean hasUnrecordedWork(Pass pass) {
        return pass.getLimit().isAheadOf(pass.getCompletedFrontier());
    }

    /** Repeated tasks would then take the window and the budgets from those that gain on the leader. */
    private boolean isFarBehindLeader() {
        long maxRowsPerSecond = environment.throttle().getMaxRowsPerSecond();
        return maxRowsPerSecond > 0
                && environment.throttle().getAllowedRowsPerSecond() >= RowLimits.CATCH_UP_FACTOR * maxRowsPerSecond;
    }

    private void advancePasses(List<Pass> passes, boolean defersRepeated) throws IOException {
        environment.throttle().checkNotCancelled();
        capture.checkNotFailed();
        conflictMonitor.checkNotFailed();
        environment.throttle().setWorkerUsable(environment.taskRunner().canUseWorker(tableBytes));
        if (environment.throttle().getMaxRowsPerSecond() > 0) {
            // Repeated tasks get only the workers that the row limit leaves idle.
            startTasks(passes, false);
        }
        startTasks(passes, !defersRepeated);
        catchUp.completeRanges(false);
        releaseFlushedDeletions();
        waitForFinishedTask();
        recordFinishedTasks();
        merger.mergeResults();
    }

    private void releaseFlushedDeletions() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextFlushCheckNanos >= 0) {
            nextFlushCheckNanos = nowNanos + FLUSH_CHECK_INTERVAL_NANOS;
            long flushedIndex = environment.store().getFlushedIndex();
            capture.listReaders().forEach(reader -> reader.recordFlushedIndex(flushedIndex));
        }
    }

    private void startTasks(List<Pass> passes, boolean includesRepeated) throws IOException {
        for (Pass pass : passes) {
            while (tryStartTask(pass, includesRepeated)) {
                capture.checkNotFailed();
            }
        }
    }

    private boolean isRepeated(Task.Kind kind, int partNumber, Frontier from) {
        return (kind == Task.Kind.RESCAN || kind == Task.Kind.READ_BACK)
                && work.getRepeatLimit(partNumber).isAheadOf(from);
    }

    private boolean tryStartTask(Pass pass, boolean includesRepeated) throws IOException {
        Frontier from = getStartedFrontier(pass);
        Frontier limit = pass.getLimit();
        if (!limit.isAheadOf(from)
                || isWindowFull()
                || (!merger.isCurrent() && (verificationPasses.contains(pass) || merger.isFull()))
                || capture.isConflictSetFull()
                || !environment.throttle().canStartTask()
                || !(isRepeated(pass.getKind(), pass.getPartNumber(), from) ? includesRepeated : isWithinRowLimit())) {
            return false;
        }
        Task task;
        try (ReadView view = context.openReadView()) {
            Frontier to = new Frontier(pass.findTaskStart(view, limit.getRangeFrom(from)));
            task = new Task(work.getTaskCount() + openTasks.size(), pass.getKind(), pass.getPartNumber(), from, to);
        }
        Optional<ReadView> view = startOnApplyThread(pass, task);
        view.ifPresent(taskView -> submitTask(pass, task, taskView));
        return view.isPresent();
    }

    private boolean isWindowFull() {
        double weight = 0;
        for (OpenTask open : openTasks) {
            weight +=
                    open.task().kind() == Task.Kind.READ_BACK && open.result().isDone() ? FINISHED_READ_BACK_WEIGHT : 1;
        }
        return weight + 1 > environment.throttle().getWorkerCount() + SPARE_TASK_COUNT;
    }

    /** A slow build completes a few tasks soon instead of many late, so that it stays close to its row limit. */
    private boolean isWithinRowLimit() {
        long limitedTaskCount = openTasks.stream()
                .map(OpenTask::task)
                .filter(task -> !isRepeated(task.kind(), task.partNumber(), task.from()))
                .count();
        return environment.throttle().getExcessRows() <= 0
                && limitedTaskCount <= environment.throttle().getAllowedRowsPerSecond() / ROWS_PER_SECOND_PER_TASK;
    }

    private Frontier getStartedFrontier(Pass pass) {
        for (OpenTask open : openTasks.reversed()) {
            if (open.task().kind() == pass.getKind() && open.task().partNumber() == pass.getPartNumber()) {
                return open.task().to();
            }
        }
        return pass.getCompletedFrontier();
    }

    private Optional<ReadView> startOnApplyThread(Pass pass, Task task) {
        CompletableFuture<Optional<ReadView>> view = environment.submitToApplyThread(
                batch -> pass.requiresNoConflicts() && !capture.confirmNoConflicts(batch)
                        ? Optional.empty()
                        : Optional.of(capture.startTask(task, batch)));
        try {
            return environment.awaitResult(view);
        } catch (CancellationException e) {
            var _ = view.thenAccept(opened -> opened.ifPresent(ReadView::close));
            throw e;
        }
    }

    /** Takes ownership of {@code view}. */
    private void submitTask(Pass pass, Task task, ReadView view) {
        WorkMeter meter = environment.throttle().startAdmittedTask();
        double rowsPerEntry = getRowsPerEntry(task);
        CompletableFuture<TaskResult> result = context.workers().submit(() -> {
            meter.awaitMemory();
            try (RowMemory.Scope _ = meter.openRowScope();
                    PreparedTask prepared =
                            pass.prepareTask(new PreparedTask.Source(context, task, view, rowsPerEntry))) {
                if (!prepared.getInput().needsStore()) {
                    view.close();
                }
                return environment
                        .taskRunner()
                        .runTask(prepared, job, context.manifest().getDirectory(), meter);
            }
        });
        var _ = result.whenComplete((_, _) -> {
            view.close();
            meter.close();
            finishedTasks.release();
        });
        openTasks.add(new OpenTask(task, result));
    }

    /** Progress counts the scanned rows, whereas a part that is loaded later also has the rows inserted since. */
    private double getRowsPerEntry(Task task) {
        if (task.partNumber() == Task.SOURCE
                || context.layout().parts().get(task.partNumber()).inSourceOrder()) {
            return 1;
        }
        return (double) work.getScannedRowCount() / Math.max(1, work.getScannedRowCount() + capture.getAddedRowCount());
    }

    private void waitForFinishedTask() {
        try {
            if (finishedTasks.tryAcquire(POLL_MILLIS, MILLISECONDS)) {
                finishedTasks.drainPermits();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the build thread was interrupted");
        }
    }

    private void recordFinishedTasks() throws IOException {
        List<CompletableFuture<TaskResult>> finished = new ArrayList<>();
        while (!openTasks.isEmpty() && openTasks.getFirst().result().isDone()) {
            finished.add(openTasks.removeFirst().result());
        }
        if (finished.isEmpty()) {
            return;
        }
        List<TaskResult> results = context.workers().awaitAll(finished);
        environment.throttle().checkNotCancelled();
        if (results.stream().anyMatch(result -> !result.listFileNames().isEmpty())) {
            Directories.syncDirectory(context.manifest().getDirectory());
        }
        context.manifest().recordTasks(results, context.progress().encodeState());
        results.forEach(this::addProgress);
        environment.changeListener().run();
        merger.addResults(results);
    }

    private void addProgress(TaskResult result) {
        double previousRows = work.getRowEquivalent();
        work.addResult(result);
        Task task = result.task();
        boolean isLimited = task.kind() != Task.Kind.SCAN || !initialSource.isBelowAllRows(task.getRange());
        context.progress().recordWork(work, isLimited ? work.getRowEquivalent() - previousRows : 0);
    }
}
