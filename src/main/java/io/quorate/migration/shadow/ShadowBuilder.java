package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.platform.Directories;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the shadow table of one migration on this node, in the background, and keeps it equal to the converted source
 * until the cut-over. A build resumes after a restart. A build that fails is discarded and repeated once, and again for
 * as long as a committed cut-over waits for it.
 *
 * <p>Methods are for the apply thread unless they say otherwise.
 */
public final class ShadowBuilder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShadowBuilder.class);
    private static final int MAX_ATTEMPTS = 2;
    private static final Duration URGENT_RETRY_INTERVAL = Duration.ofSeconds(5);
    /** Keeps the flush and the drops away from the writes that were held for the cut-over. */
    private static final int CLEANUP_DELAY_MILLIS = 250;

    private record Attempt(ShadowKeyspaces keyspaces, Capture capture) {}

    private final BuildEnvironment environment;
    private final Path directory;
    private final ExecutorService buildThread;
    private final CompletableFuture<Boolean> cleanup = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closeRequest = new CompletableFuture<>();
    private volatile @Nullable Attempt attempt;
    private volatile ProgressTracker progress;
    private volatile @Nullable String failure;

    ShadowBuilder(BuildEnvironment environment, Path directory) {
        this.environment = environment;
        this.directory = directory;
        progress = new ProgressTracker(environment);
        buildThread = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .name("migration-" + environment.plan().migrationId())
                .daemon()
                .factory());
        byte[] storedState = environment.store().readLocalMetadata(BuildState.getMetadataKey(environment.plan()));
        if (storedState != null) {
            Capture capture = openAttempt(BuildState.decode(storedState)).capture();
            capture.install();
            restoreProgress(capture);
        }
        buildThread.execute(this::runUntilCancelled);
    }

    /**
     * Starts or resumes the build. After a restart, call it before applying any entry.
     *
     * @param directory for the files of this migration only, on the file system of the store
     * @param changeListener called, on any thread, when a task or phase ends and when conflicts appear or disappear
     */
    public static ShadowBuilder open(
            Store store,
            ApplyExecutor applyExecutor,
            Pacer pacer,
            Path directory,
            ShadowPlan plan,
            Runnable changeListener) {
        BuildLimits limits = BuildLimits.createDefault(pacer.getWorkerCount());
        return new ShadowBuilder(
                new BuildEnvironment(
                        store, applyExecutor, ShadowLayout.fromPlan(plan), limits, new Throttle(pacer), changeListener),
                directory);
    }

    /** See {@link Throttle#setControls}. Thread-safe. */
    public void setControls(boolean paused, long maxRowsPerSecond, boolean urgent) {
        environment.throttle().setControls(paused, maxRowsPerSecond, urgent);
    }

    /** Thread-safe. */
    public ShadowProgress getProgress() {
        Attempt current = attempt;
        return progress.createReport(current == null ? null : current.capture(), failure);
    }

    /**
     * Returns whether the shadow table is verified and has no conflict at the applied index. The batch must be written.
     */
    public boolean confirmReady() {
        Attempt current = attempt;
        return current != null
                && findConflicts(1).isEmpty()
                && current.capture().getCompleteTarget() != null;
    }

    /** Returns up to {@code limit} conflicts that hold at the applied index. The batch must be written. */
    public List<Conflict> findConflicts(int limit) {
        Attempt current = attempt;
        return current == null
                ? List.of()
                : current.capture()
                        .checkConflicts(
                                Integer.MAX_VALUE,
                                limit,
                                environment.store().getApplier().getBatch());
    }

    /** Ends the build and, in the background, deletes all its data except the keyspaces of the target. */
    public void finishCutOver(Batch batch) {
        endBuild(batch, keyspace -> keyspace.getName() instanceof KeyspaceName.Local);
    }

    /** Ends the build and, in the background, deletes all its data. */
    public void discard(Batch batch) {
        endBuild(batch, _ -> true);
    }

    /** Returns whether an ended build has deleted its data, after which the same plan can be opened again. */
    public boolean isCleanedUp() {
        return cleanup.isDone();
    }

    /**
     * Stops the build, keeping its work, and waits for its threads and any deletion. Unless the build has ended, no
     * entry may be applied to this state of the store afterwards. Any thread may call it once apply has stopped.
     */
    @Override
    public void close() {
        environment.throttle().cancel();
        closeRequest.complete(true);
        buildThread.close();
        releaseAttempt();
    }

    private void endBuild(Batch batch, Predicate<Keyspace> shouldDrop) {
        environment.throttle().cancel();
        Attempt current = attempt;
        if (current != null) {
            current.capture().uninstall(batch);
        }
        batch.runAfterWrite(() -> {
            if (!buildThread.isShutdown()) {
                buildThread.execute(() -> cleanUp(shouldDrop));
                buildThread.shutdown();
            }
        });
    }

    private void cleanUp(Predicate<Keyspace> shouldDrop) {
        closeRequest
                .completeOnTimeout(false, CLEANUP_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        try {
            deleteAttempt(shouldDrop);
        } catch (RuntimeException e) {
            LOG.warn("cannot delete the temporary data in {}; the next start deletes it", directory, e);
            releaseAttempt();
        }
        cleanup.complete(true);
    }

    private void runUntilCancelled() {
        try {
            while (true) {
                runAttempts();
                // If the nodes that were ready have lost their shadow tables, no snapshot can replace this build.
                do {
                    environment.throttle().sleep(URGENT_RETRY_INTERVAL.toNanos());
                } while (!environment.throttle().isUrgent());
                progress = new ProgressTracker(environment);
            }
        } catch (CancellationException e) {
            LOG.debug("migration {}: the build has ended", environment.plan().migrationId());
        }
    }

    private void runAttempts() {
        try {
            for (int attemptNumber = 1; attemptNumber <= MAX_ATTEMPTS; attemptNumber++) {
                try {
                    runPipeline();
                } catch (IOException | RuntimeException e) {
                    environment.throttle().checkNotCancelled();
                    LOG.error(
                            "migration {}: build attempt {} of {} failed",
                            environment.plan().migrationId(),
                            attemptNumber,
                            MAX_ATTEMPTS,
                            e);
                    failure = e.toString();
                    abandonAttempt();
                }
            }
        } catch (CancellationException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.error(
                    "migration {}: cannot delete the failed build",
                    environment.plan().migrationId(),
                    e);
        }
        progress.startPhase(Phase.FAILED);
    }

    private void runPipeline() throws IOException {
        if (failure != null && attempt != null) {
            // The deletion of this attempt failed. It has missed writes since then, so it must not be resumed.
            abandonAttempt();
        }
        Attempt resumed = attempt;
        Attempt current = resumed == null ? startAttempt() : resumed;
        try (TaskRunner tasks = openTasks(current.capture());
                WorkerPool workers = environment.throttle().createWorkerPool();
                BuildPipeline pipeline = new BuildPipeline(new BuildContext(
                        environment, current.keyspaces(), current.capture(), tasks, workers, progress))) {
            pipeline.run();
        }
    }

    private TaskRunner openTasks(Capture capture) throws IOException {
        return new TaskRunner(
                environment, directory.resolve("build-" + capture.getState().buildId()));
    }

    private void restoreProgress(Capture capture) {
        try (TaskRunner tasks = openTasks(capture)) {
            progress.addCopiedRows(Backfill.countCopiedRows(tasks));
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("cannot read the progress of the build in {}", directory, e);
        }
    }

    private Attempt startAttempt() {
        // A snapshot, or a build whose state was not yet durable at a crash, can leave data behind.
        Directories.deleteRecursively(directory);
        try (ShadowKeyspaces existing = ShadowKeyspaces.open(environment.store(), environment.layout())) {
            existing.listWritten().stream().filter(Keyspace::hasData).forEach(Keyspace::drop);
        }
        Attempt started = openAttempt(BuildState.createInitial());
        environment.runOnApplyThread(batch -> {
            started.capture().install();
            started.capture().writeState(started.capture().getState(), batch);
        });
        return started;
    }

    private Attempt openAttempt(BuildState state) {
        ShadowKeyspaces keyspaces = ShadowKeyspaces.open(environment.store(), environment.layout());
        Attempt opened = new Attempt(keyspaces, new Capture(environment, keyspaces, state));
        attempt = opened;
        progress.setEstimatedRowCount(keyspaces.source().estimateKeyCount());
        return opened;
    }

    private void abandonAttempt() {
        Attempt current = attempt;
        if (current != null) {
            environment.runOnApplyThread(current.capture()::uninstall);
        }
        progress = new ProgressTracker(environment);
        deleteAttempt(_ -> true);
    }

    private void deleteAttempt(Predicate<Keyspace> shouldDrop) {
        // Until the removal of the state is durable, a restart resumes the build from this data.
        environment.store().flush();
        Directories.deleteRecursively(directory);
        Attempt current = attempt;
        if (current != null) {
            current.keyspaces().listWritten().stream().filter(shouldDrop).forEach(Keyspace::drop);
        }
        releaseAttempt();
    }

    private void releaseAttempt() {
        Attempt current = attempt;
        attempt = null;
        if (current != null) {
            current.keyspaces().close();
        }
    }
}
