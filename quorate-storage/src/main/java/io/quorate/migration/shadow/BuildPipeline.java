package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.base.Deadline;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.migration.sort.IdleBuffers;
import io.quorate.platform.Directories;
import io.quorate.store.UpcomingKeyspaces;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Takes a build through its passes on the calling thread, from where its manifest ends (journal/range-pipeline.md). */
final class BuildPipeline {
    private static final long REPLAY_POLL_NANOS = MILLISECONDS.toNanos(5);
    /** Covers a flush at the lowest rate. */
    private static final Duration LOOKUP_PREPARATION_TIMEOUT = Duration.ofSeconds(5);

    /** A drop stalls apply briefly, so it waits until a prompt cut-over is unlikely. */
    private static final long DELTA_RETENTION_NANOS = MILLISECONDS.toNanos(5000);

    /** Under load the nodes start at different times, so that no majority compiles the same code at once. */
    private static final long MAX_START_DELAY_NANOS = MILLISECONDS.toNanos(1200);

    /** A table of fewer tasks is built before that delay ends. */
    private static final int MIN_SPREAD_TASK_COUNT = 16;

    private final BuildContext context;
    private final BuildEnvironment environment;
    private final Capture capture;
    private final BooleanSupplier isSourceFinal;

    BuildPipeline(BuildContext context, BooleanSupplier isSourceFinal) {
        this.isSourceFinal = isSourceFinal;
        this.context = context;
        environment = context.environment();
        capture = context.capture();
    }

    /**
     * Builds the shadow table and keeps it ready. Ends only with an exception, on cancellation or failure.
     *
     * @param unmergedResults the value of {@link Capture#restoreTasks}
     * @param stateFlush the job that makes the attempt durable. Until it ends, only the node can read the source, so only
     *     a build without a worker process, a row limit or load overlaps it with its scan.
     */
    void run(List<TaskResult> unmergedResults, CompletableFuture<Boolean> stateFlush) throws IOException {
        waitForStart(stateFlush);
        environment.throttle().setFileAccess(context.selectFileAccess());
        Directories.deleteRecursively(context.getLinkDirectory());
        Files.createDirectory(context.getLinkDirectory());
        ResultMerger merger = new ResultMerger(context, unmergedResults, this::hasReachedCutOver);
        recoverTasks(merger);
        InitialSource initialSource = InitialSource.measureOnce(context);
        try (ConflictMonitor conflictMonitor = new ConflictMonitor(context, merger::isCurrent);
                UpcomingKeyspaces upcoming = new UpcomingKeyspaces()) {
            TaskScheduler scheduler = new TaskScheduler(context, conflictMonitor, initialSource, merger);
            context.progress().startPhase(Phase.BACKFILL);

            scheduler.runPass(new Backfill(context, Task.Kind.SCAN, initialSource));
            context.workers().awaitAll(List.of(stateFlush));
            context.layout().parts().stream()
                    .filter(Part::inSourceOrder)
                    .forEach(part -> upcoming.addKeyspace(context.keyspaces().getKeyspace(part)));
            context.progress().startPhase(Phase.MERGE);
            for (Part part : listLoadOrder()) {
                PartLoader.loadPart(context, part, scheduler);
                upcoming.addKeyspace(context.keyspaces().getKeyspace(part));
            }
            context.progress().startPhase(Phase.VERIFY);
            awaitLookups(upcoming, scheduler);
            while (environment.throttle().getExcessRows() > 0
                    || !environment.callOnApplyThread(capture::confirmVerified)) {
                scheduler.advanceVerification();
            }
            context.progress().startPhase(Phase.READY);
            IdleBuffers.PROCESS.clear();
            stayReady(scheduler);
        } finally {
            IdleBuffers.PROCESS.clear();
        }
    }

    private void waitForStart(CompletableFuture<Boolean> stateFlush) {
        Throttle throttle = environment.throttle();
        long tableBytes = context.keyspaces().source().estimateBytes();
        boolean isSpread = throttle.isPaced()
                && tableBytes >= MIN_SPREAD_TASK_COUNT * context.limits().minTaskBytes();
        if (isSpread && context.work().getTaskCount() == 0) {
            throttle.sleep(ThreadLocalRandom.current().nextLong(MAX_START_DELAY_NANOS));
        }
        boolean usesWorker = !throttle.isUrgent() && environment.taskRunner().canUseWorker(tableBytes);
        if (isSpread || usesWorker || throttle.getMaxRowsPerSecond() > 0) {
            context.workers().awaitAll(List.of(stateFlush));
        }
    }

    /** Otherwise every cache miss would block a worker thread just after the cut-over. */
    private void awaitLookups(UpcomingKeyspaces upcoming, TaskScheduler scheduler) throws IOException {
        Deadline deadline = Deadline.after(LOOKUP_PREPARATION_TIMEOUT);
        while (!upcoming.arePrepared() && !deadline.isExpired() && !hasReachedCutOver()) {
            scheduler.advanceVerification();
        }
    }

    private boolean hasReachedCutOver() {
        return isSourceFinal.getAsBoolean()
                || environment
                        .store()
                        .hasStagedWrites(environment.plan().source().id());
    }

    /**
     * Completes the ranges of the recorded tasks. Their files can contain changes that log replay has yet to reach, but
     * the last write to each key is the same whether replay writes to those ranges directly or through the delta.
     */
    private void recoverTasks(ResultMerger merger) throws IOException {
        capture.checkNotFailed();
        // The detector would take the entry of a replayed insert for that of another row.
        while (OverwriteDetector.isEnabledFor(context.layout()) && !merger.isReplayComplete()) {
            environment.throttle().sleep(REPLAY_POLL_NANOS);
        }
        new CatchUp(context).completeRanges(true);
        merger.mergeResults();
    }

    /** A duplicate in an index is described by its row, which the key owners locate if there are any. Copied indexes
     * come last, because they cost apply nothing until they start. */
    private List<Part> listLoadOrder() {
        return context.layout().parts().stream()
                .filter(part -> !part.inSourceOrder())
                .sorted(Comparator.comparing((Part part) -> part.kind() != ShadowLayout.Kind.KEY_OWNERS)
                        .thenComparing(part -> !part.needsSort()))
                .toList();
    }

    private void stayReady(TaskScheduler scheduler) throws IOException {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < DELTA_RETENTION_NANOS) {
            scheduler.advanceVerification();
        }
        // A restart must not return to a state that still needs the delta.
        environment.store().flush();
        context.keyspaces().delta().drop();
        while (true) {
            scheduler.advanceVerification();
        }
    }
}
