package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.migration.sort.Frames;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.platform.Directories;
import io.quorate.platform.Threads;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.Batch;
import io.quorate.store.CompactionDeferral;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.Store;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the shadow table of one migration on this node, in the background, and keeps it equal to the converted source
 * until the cut-over. A build resumes after a restart. After an I/O error it repeats only its open tasks. A build whose
 * data is invalid is discarded and repeated once, again on request, and for as long as a committed cut-over waits for it.
 *
 * <p>Methods are for the apply thread unless they say otherwise.
 */
public final class ShadowBuilder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShadowBuilder.class);
    private static final int MAX_ATTEMPTS = 2;
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration RETRY_POLL_INTERVAL = Duration.ofMillis(100);

    /** The delays after consecutive I/O errors. After the last one the build reports a failure, but goes on trying. */
    private static final List<Duration> EARLY_RETRY_DELAYS =
            List.of(Duration.ofMillis(100), Duration.ofMillis(500), Duration.ofSeconds(2));

    /** After about a minute, RocksDB's read errors count as damage. A failure of the whole disk fails the manifest first. */
    private static final int MAX_READ_ERROR_COUNT = 15;

    /** Keeps the flush and the drops away from the writes that were held for the cut-over. */
    private static final int CLEANUP_DELAY_MILLIS = 250;

    private record Recovery(CompletedWork work, List<TaskResult> unmergedResults) {}

    private record Attempt(ShadowKeyspaces keyspaces, Capture capture) {}

    private final BuildEnvironment environment;
    private final BuildTaskExecutor taskExecutor;
    private final Path directory;
    private final ExecutorService buildThread;
    private final CompletableFuture<Boolean> cleanup = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closeRequest = new CompletableFuture<>();
    private volatile @Nullable Attempt attempt;
    private volatile ProgressTracker progress;
    private volatile @Nullable String failure;
    private volatile boolean isStateDurable;
    private volatile boolean isRetryRequested;
    private volatile boolean isSourceFinal;

    /** Held to add to the manifest, to ingest files, and to export or delete them. */
    private final ReentrantLock fileLock = new ReentrantLock();

    // After the constructor, only the build thread uses these.
    private boolean isAttemptInvalid;
    // The keyspaces of an attempt that the apply thread has yet to start.
    private @Nullable ShadowKeyspaces preparedKeyspaces;
    private int errorCount;
    private int readErrorCount;
    private int taskCountAtLastRun;

    ShadowBuilder(BuildEnvironment environment, Path directory) {
        taskExecutor = new BuildTaskExecutor(environment.applyExecutor(), environment.throttle());
        this.environment = environment.withApplyExecutor(taskExecutor);
        this.directory = directory;
        progress = new ProgressTracker(environment);
        buildThread = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .name("migration-" + environment.plan().migrationId())
                .daemon()
                .factory());
        byte[] storedState = environment.store().readLocalMetadata(BuildState.getMetadataKey(environment.plan()));
        if (hasStateOfEarlierRelease() || (storedState != null && BuildState.hasObsoleteFormat(storedState))) {
            LOG.info(
                    "migration {}: restarting the build of an earlier release",
                    environment.plan().migrationId());
            invalidateAttempt(environment.store().getApplier().getBatch());
        } else if (storedState != null) {
            resumeAttempt(storedState);
        }
        buildThread.execute(this::runUntilCancelled);
    }

    /**
     * Starts or resumes the build. After a restart, call it before applying any entry.
     *
     * @param worker null to run every task in this process
     * @param directory for the files of this migration only, on the file system of the store
     * @param changeListener called, on any thread, when a task or phase ends and when conflicts appear or disappear
     */
    public static ShadowBuilder open(
            Store store,
            ApplyExecutor applyExecutor,
            Pacer pacer,
            @Nullable BuildWorker worker,
            Path directory,
            ShadowPlan plan,
            Runnable changeListener) {
        BuildLimits limits = BuildLimits.createDefault(pacer.getWorkerCount());
        Throttle throttle = new Throttle(pacer);
        return new ShadowBuilder(
                new BuildEnvironment(
                        store,
                        applyExecutor,
                        ShadowLayout.fromPlan(plan),
                        limits,
                        throttle,
                        changeListener,
                        worker == null ? TaskRunner.IN_NODE : new WorkerTaskRunner(worker, throttle)),
                directory);
    }

    /** See {@link Throttle#setControls}. Thread-safe. */
    public void setControls(boolean paused, long maxRowsPerSecond, boolean urgent) {
        environment.throttle().setControls(paused, maxRowsPerSecond, urgent);
    }

    /** Records that apply has reached the committed cut-over, where it may stay, so the source changes no more. */
    public void markSourceFinal() {
        isSourceFinal = true;
    }

    /** Repeats the build if it has failed. Thread-safe. */
    public void requestRetry() {
        isRetryRequested = true;
    }

    /** Lets the build exceed its row limit by {@code rateFactor} until it has reached {@code leader}. Thread-safe. */
    public void followLeader(ShadowProgress leader, double rateFactor) {
        progress.followLeader(leader, rateFactor);
    }

    /** See {@link Throttle#setDiskSpaceLow}. Thread-safe. */
    public void setDiskSpaceLow(boolean isLow) {
        environment.throttle().setDiskSpaceLow(isLow);
    }

    /** Thread-safe. */
    public boolean isDiskSpaceLow() {
        return environment.throttle().isDiskSpaceLow();
    }

    /**
     * Returns the result of {@code checkpointCreator}, and fills {@code target} with immutable files that continue this
     * build from that checkpoint of the store, with a new verification. Blocks; not for the apply thread.
     */
    public <T> T exportFiles(Path target, Supplier<T> checkpointCreator) {
        fileLock.lock();
        try {
            T checkpoint = checkpointCreator.get();
            Attempt current = attempt;
            if (current != null) {
                String name = current.capture().getState().getDirectoryName();
                TaskManifest.exportDirectory(directory.resolve(name), target.resolve(name));
            }
            return checkpoint;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot export the build in " + directory, e);
        } finally {
            fileLock.unlock();
        }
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
                && current.capture()
                        .confirmNoConflicts(environment.store().getApplier().getBatch())
                && current.capture().isComplete();
    }

    /** Returns up to {@code limit} conflicts that hold at the applied index. The batch must be written. */
    public List<Conflict> findConflicts(int limit) {
        Attempt current = attempt;
        if (current == null) {
            return List.of();
        }
        Batch batch = environment.store().getApplier().getBatch();
        // Resolved conflicts make room for queued suspects.
        current.capture().recheckConflicts(Capture.MAX_CHECKS_PER_STEP, 1, batch);
        environment.store().getApplier().writeBatch();
        current.capture().checkOldestSuspects(batch);
        return current.capture().recheckConflicts(Capture.MAX_CHECKS_PER_STEP, limit, batch);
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
        stopCapture(batch);
        batch.runAfterWrite(() -> {
            if (!buildThread.isShutdown()) {
                buildThread.execute(() -> cleanUp(shouldDrop));
                buildThread.shutdown();
            }
        });
    }

    /** Repeats a failed deletion, as on a full disk, until {@link #close}. The next start deletes what remains then. */
    private void cleanUp(Predicate<Keyspace> shouldDrop) {
        boolean isLastAttempt = waitForClose(CLEANUP_DELAY_MILLIS);
        while (!tryDeleteAttempt(shouldDrop) && !isLastAttempt) {
            isLastAttempt = waitForClose(RETRY_INTERVAL.toMillis());
        }
        releaseAttempt();
        cleanup.complete(true);
    }

    private boolean waitForClose(long timeoutMillis) {
        return closeRequest
                .copy()
                .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean tryDeleteAttempt(Predicate<Keyspace> shouldDrop) {
        try {
            deleteAttempt(shouldDrop);
            return true;
        } catch (RuntimeException e) {
            LOG.warn("cannot delete the temporary data in {} yet: {}", directory, e.toString());
            return false;
        }
    }

    private void runUntilCancelled() {
        try {
            while (true) {
                runAttempts();
                isRetryRequested = false;
                progress.startPhase(Phase.FAILED);
                waitForRetry();
                progress = new ProgressTracker(environment);
            }
        } catch (CancellationException e) {
            LOG.debug("migration {}: the build has ended", environment.plan().migrationId());
        }
    }

    /** If the nodes that were ready have lost their shadow tables, no snapshot can replace an urgent build. */
    private void waitForRetry() {
        long startNanos = System.nanoTime();
        while (!isRetryRequested
                && !(environment.throttle().isUrgent() && System.nanoTime() - startNanos >= RETRY_INTERVAL.toNanos())) {
            environment.throttle().sleep(RETRY_POLL_INTERVAL.toNanos());
        }
    }

    /** Returns once {@link #MAX_ATTEMPTS} attempts were invalid, or one could not be deleted. */
    private void runAttempts() {
        for (int attemptCount = 0; deleteInvalidAttempt() && attemptCount < MAX_ATTEMPTS; attemptCount++) {
            while (!isAttemptInvalid) {
                try {
                    runPipeline();
                } catch (IOException | RuntimeException e) {
                    handleFailure(e);
                }
            }
        }
    }

    private void handleFailure(Exception cause) {
        environment.throttle().checkNotCancelled();
        failure = cause.toString();
        Attempt current = attempt;
        readErrorCount =
                cause instanceof StoreException storeFailure && storeFailure.isReadError() ? readErrorCount + 1 : 0;
        isAttemptInvalid = !isTransient(cause)
                || readErrorCount > MAX_READ_ERROR_COUNT
                || (current != null && current.capture().hasFailed());
        long migrationId = environment.plan().migrationId();
        if (isAttemptInvalid) {
            environment.taskRunner().recordInvalidAttempt();
            LOG.error("migration {}: the build is invalid and will be discarded", migrationId, cause);
        } else if (errorCount < EARLY_RETRY_DELAYS.size()) {
            LOG.warn("migration {}: a build task failed and will be repeated", migrationId, cause);
            environment.throttle().sleep(EARLY_RETRY_DELAYS.get(errorCount++).toNanos());
        } else {
            LOG.error("migration {}: a build task keeps failing: {}", migrationId, failure);
            progress.startPhase(Phase.FAILED);
            environment.throttle().sleep(RETRY_INTERVAL.toNanos());
        }
    }

    /** Returns whether {@code cause} is an I/O error that leaves the recorded work intact. */
    private static boolean isTransient(Exception cause) {
        return switch (cause) {
            case UncheckedIOException unchecked -> isTransient(requireNonNull(unchecked.getCause()));
            case Frames.DamagedFrameException _, NoSuchFileException _ -> false;
            case IOException _ -> true;
            case StoreException storeFailure -> !storeFailure.isDamage() || storeFailure.isReadError();
            default -> false;
        };
    }

    private void runPipeline() throws IOException {
        Attempt resumed = attempt;
        Attempt current = resumed == null ? startAttempt() : resumed;
        Capture capture = current.capture();
        try (CompactionDeferral _ = current.keyspaces().deferCompactions(environment);
                TaskManifest manifest = openManifest(capture.getState());
                WorkerPool workers = environment.throttle().createWorkerPool()) {
            CompletableFuture<Boolean> stateFlush = workers.submit(() -> makeStateDurable(capture));
            Recovery recovery = restoreTasks(manifest, capture, environment::callOnApplyThread);
            if (recovery.work().getTaskCount() != taskCountAtLastRun) {
                taskCountAtLastRun = recovery.work().getTaskCount();
                errorCount = 0;
                readErrorCount = 0;
            }
            new BuildPipeline(
                            new BuildContext(
                                    environment,
                                    current.keyspaces(),
                                    capture,
                                    manifest,
                                    recovery.work(),
                                    workers,
                                    progress),
                            () -> isSourceFinal)
                    .run(recovery.unmergedResults(), stateFlush);
        }
    }

    /** Until then a restart discards the attempt. */
    private boolean makeStateDurable(Capture capture) {
        if (!isStateDurable) {
            environment.store().flush();
            capture.listReaders().forEach(BulkReader::confirmInitialFlush);
            isStateDurable = true;
        }
        return true;
    }

    private Recovery restoreTasks(
            TaskManifest manifest, Capture capture, Function<Function<Batch, Recovery>, Recovery> applyThreadCaller) {
        List<TaskResult> results = manifest.takeTasks();
        CompletedWork work = new CompletedWork(environment.layout(), manifest.getDirectory(), results);
        Optional.ofNullable(manifest.findProgress()).ifPresent(progress::restoreState);
        progress.recordWork(work, 0);
        return applyThreadCaller.apply(batch -> new Recovery(work, capture.restoreTasks(results, work, batch)));
    }

    private TaskManifest openManifest(BuildState state) throws IOException {
        return new TaskManifest(directory.resolve(state.getDirectoryName()), fileLock);
    }

    /** Delays apply, because the alternative is to discard the build. */
    private TaskManifest openManifestWithRetries(BuildState state) throws IOException {
        for (Duration delay : EARLY_RETRY_DELAYS) {
            try {
                return openManifest(state);
            } catch (IOException | UncheckedIOException e) {
                LOG.warn(
                        "cannot open the build in {}; retrying in {} ms: {}",
                        directory,
                        delay.toMillis(),
                        e.toString());
                Threads.sleepUninterruptibly(delay);
            }
        }
        return openManifest(state);
    }

    private boolean hasStateOfEarlierRelease() {
        return environment.plan().differsInEarlierReleases()
                && environment.store().readLocalMetadata(BuildState.getDefaultMetadataKey(environment.plan())) != null;
    }

    private void resumeAttempt(byte[] storedState) {
        Batch batch = environment.store().getApplier().getBatch();
        BuildState state = BuildState.decode(storedState);
        Capture capture = openAttempt(state).capture();
        isStateDurable = true;
        try (TaskManifest manifest = openManifestWithRetries(state)) {
            restoreTasks(manifest, capture, task -> task.apply(batch));
        } catch (IOException | UncheckedIOException e) {
            // Without the manifest, log replay cannot tell which changes to record.
            LOG.error("cannot resume the build in {}", directory, e);
            invalidateAttempt(batch);
        }
    }

    private void invalidateAttempt(Batch batch) {
        isAttemptInvalid = true;
        stopCapture(batch);
    }

    private Attempt startAttempt() {
        // A snapshot, or a build whose state was not yet durable at a crash, can leave data behind.
        Directories.deleteRecursively(directory);
        try (ShadowKeyspaces existing = ShadowKeyspaces.open(environment.store(), environment.layout())) {
            existing.listWritten().stream().filter(Keyspace::hasData).forEach(Keyspace::drop);
        }
        // Creates the dropped keyspaces again, so that the apply thread need not.
        releasePreparedKeyspaces();
        preparedKeyspaces = ShadowKeyspaces.open(environment.store(), environment.layout());
        isStateDurable = false;
        Attempt result = environment.callOnApplyThread(batch -> {
            BuildState state = BuildState.createInitial(environment.layout());
            Attempt started = openAttempt(state);
            batch.putLocalMetadata(BuildState.getMetadataKey(environment.plan()), state.encode());
            return started;
        });
        releasePreparedKeyspaces();
        return result;
    }

    private Attempt openAttempt(BuildState state) {
        ShadowKeyspaces keyspaces = ShadowKeyspaces.open(environment.store(), environment.layout());
        Attempt opened = new Attempt(
                keyspaces, new Capture(environment, keyspaces, state, taskExecutor::scheduleDeferredChanges));
        attempt = opened;
        progress.setEstimatedRowCount(keyspaces.source().estimateKeyCount());
        return opened;
    }

    private void stopCapture(Batch batch) {
        Attempt current = attempt;
        if (current != null) {
            current.capture().uninstall(batch);
        } else {
            Capture.deleteState(environment.plan(), batch);
        }
    }

    /** Returns false if an invalid attempt remains. */
    private boolean deleteInvalidAttempt() {
        try {
            if (isAttemptInvalid) {
                environment.runOnApplyThread(this::stopCapture);
                progress = new ProgressTracker(environment);
                deleteAttempt(_ -> true);
                isAttemptInvalid = false;
                readErrorCount = 0;
            }
        } catch (RuntimeException e) {
            environment.throttle().checkNotCancelled();
            LOG.error(
                    "migration {}: cannot delete the failed build",
                    environment.plan().migrationId(),
                    e);
        }
        return !isAttemptInvalid;
    }

    private void deleteAttempt(Predicate<Keyspace> shouldDrop) {
        // Until the removal of the state is durable, a restart resumes the build from this data.
        environment.store().flush();
        // The checkpoint of a running export can still have the state.
        fileLock.lock();
        try {
            Directories.deleteRecursively(directory);
        } finally {
            fileLock.unlock();
        }
        Attempt current = attempt;
        ShadowKeyspaces keyspaces = current == null ? preparedKeyspaces : current.keyspaces();
        if (keyspaces != null) {
            keyspaces.listWritten().stream().filter(shouldDrop).forEach(Keyspace::drop);
        }
        releaseAttempt();
    }

    private void releasePreparedKeyspaces() {
        if (preparedKeyspaces != null) {
            preparedKeyspaces.close();
            preparedKeyspaces = null;
        }
    }

    private void releaseAttempt() {
        releasePreparedKeyspaces();
        Attempt current = attempt;
        attempt = null;
        if (current != null) {
            current.keyspaces().close();
        }
    }
}
