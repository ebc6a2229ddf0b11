package io.quorate.node.snapshot;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.migration.ExportedFiles;
import io.quorate.node.peer.RequestChannel;
import io.quorate.platform.IoBudget;
import io.quorate.replication.NodeId;
import io.quorate.store.PreparedSnapshot;
import io.quorate.store.Store;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads and installs a snapshot in the background, trying one peer after another until it succeeds. Thread-safe.
 */
public final class SnapshotInstaller implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration SPACE_RETRY_INTERVAL = Duration.ofSeconds(15);
    private static final int REPAIR_ROUND_COUNT = 3;

    /** How long after a start an interrupted transfer is kept for a request that continues it. */
    private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(2);

    /** Protects the tables that a snapshot would replace. Its methods may block. */
    public interface Guard {
        /** Returns whether a requested snapshot may replace the tables now. Repairs do not ask. */
        boolean isCatchUpPermitted();

        /** Gets the applied index of each snapshot before it replaces the tables. */
        void recordSnapshot(long appliedIndex);
    }

    private record Requirement(long minimumIndex, Supplier<List<NodeId>> sources) {}

    private final TransferContext context;
    private final Store store;
    private final IncomingDirectory directory;
    private final Supplier<Guard> guard;
    private final Function<PreparedSnapshot, CompletableFuture<Boolean>> installer;
    private final Supplier<CompletableFuture<Boolean>> tableDiscarder;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("snapshot-installer").daemon().factory());
    private final Map<NodeId, String> lastErrors = new HashMap<>();
    private long lastProgressNanos = System.nanoTime();
    private volatile Requirement requirement = new Requirement(0, List::of);
    private volatile boolean isWithheld;
    private @Nullable Future<?> permissionRetry;
    private volatile boolean isAttemptRunning;
    private volatile long remainingBytes;
    private volatile long availableBytes = Long.MAX_VALUE;

    /**
     * Downloads into {@code directory}, which must be on the store's file system.
     *
     * @param guard blocks until the guard exists
     * @param tableDiscarder deletes the tables if only a snapshot can continue them, and completes with whether it did
     */
    public SnapshotInstaller(
            TransferContext context,
            Path directory,
            Supplier<Guard> guard,
            Function<PreparedSnapshot, CompletableFuture<Boolean>> installer,
            Supplier<CompletableFuture<Boolean>> tableDiscarder) {
        this.context = context;
        this.directory = new IncomingDirectory(directory);
        this.guard = guard;
        this.installer = installer;
        this.tableDiscarder = tableDiscarder;
        store = context.store();
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        if (Files.exists(directory)) {
            var _ = executor.schedule(this::installRequiredSnapshot, RESUME_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** Returns whether a snapshot may soon replace the tables. */
    public boolean isSnapshotPending() {
        return isAttemptRunning || !isFinished();
    }

    /** Returns whether a requested snapshot waits for {@link Guard#isCatchUpPermitted}. */
    public boolean isSnapshotWithheld() {
        return isWithheld && !isFinished();
    }

    /** Returns the size of the files that the current transfer has yet to receive, or 0 if there is none. */
    public long getRemainingBytes() {
        return remainingBytes;
    }

    /** A transfer waits while its remaining files exceed {@code byteCount}. */
    public void setAvailableBytes(long byteCount) {
        availableBytes = byteCount;
    }

    /**
     * Works until the store's served index is at least {@code minimumIndex}, by whatever means it gets there.
     *
     * @param sources called for each round of attempts, because an empty node learns its peers only after this call
     */
    public synchronized void requestSnapshot(long minimumIndex, Supplier<List<NodeId>> sources) {
        boolean raised = minimumIndex > requirement.minimumIndex();
        requirement = new Requirement(Math.max(minimumIndex, requirement.minimumIndex()), sources);
        if (raised && !executor.isShutdown()) {
            executor.execute(this::installRequiredSnapshot);
        }
    }

    /** Tries a few times to replace damaged tables, while apply is paused. Completes with whether they are intact. */
    public CompletableFuture<Boolean> repairTables(List<NodeId> sources, BooleanSupplier isCancelled) {
        BooleanSupplier isEnded = () -> executor.isShutdown() || !store.isDamaged() || isCancelled.getAsBoolean();
        return CompletableFuture.supplyAsync(
                () -> {
                    for (int round = 0; round < REPAIR_ROUND_COUNT && !isEnded.getAsBoolean(); round++) {
                        // Lets apply finish its queued entries, and the peers reach that index.
                        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                        tryInstallFromAny(
                                orderSources(sources, Long.MAX_VALUE).stream(),
                                store::getAppliedIndex,
                                isEnded,
                                () -> true);
                    }
                    endTransfer();
                    return !store.isDamaged();
                },
                executor);
    }

    private boolean isFinished() {
        return executor.isShutdown() || store.getServedIndex() >= requirement.minimumIndex();
    }

    private void installRequiredSnapshot() {
        if (permissionRetry != null) {
            permissionRetry.cancel(false);
        }
        while (!isFinished()) {
            isWithheld = !guard.get().isCatchUpPermitted();
            if (isWithheld) {
                // Frees the thread for a repair.
                permissionRetry = executor.schedule(
                        this::installRequiredSnapshot, RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                return;
            }
            List<NodeId> sources = orderSources(requirement.sources().get(), getStalledMillis());
            // Evaluated before each attempt, so that a source which has just failed gets its time to restart.
            Stream<NodeId> eligibleSources = sources.stream()
                    .filter(source -> orderSources(sources, getStalledMillis()).contains(source));
            if (!tryInstallFromAny(
                    eligibleSources,
                    () -> requirement.minimumIndex(),
                    this::isFinished,
                    guard.get()::isCatchUpPermitted)) {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                waitForSpace();
            }
        }
        isWithheld = false;
        if (!executor.isShutdown()) {
            endTransfer();
        }
    }

    /**
     * Every attempt makes a source flush and pin its tables, so a snapshot that does not fit is asked for only when
     * there is space, or now and then because the tables may have shrunk.
     */
    private void waitForSpace() {
        if (!lacksSpace()) {
            return;
        }
        // A checkpoint from which no file has arrived saves no work.
        if (directory
                .findPartialTransfer()
                .filter(transfer -> transfer.byteCount() > 0)
                .isEmpty()) {
            lastErrors.keySet().forEach(this::releaseCheckpoint);
        }
        Deadline deadline = Deadline.after(SPACE_RETRY_INTERVAL);
        while (lacksSpace()
                && !isFinished()
                && !deadline.isExpired()
                && guard.get().isCatchUpPermitted()) {
            deadline.sleepAtMost(RETRY_INTERVAL);
            lastProgressNanos = System.nanoTime();
        }
    }

    private boolean lacksSpace() {
        return remainingBytes > Math.max(0, availableBytes);
    }

    private long getStalledMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos);
    }

    /** Asks a source whose transfer was abandoned to delete its checkpoint. One that is unreachable does so later. */
    private void releaseCheckpoint(NodeId source) {
        try (RequestChannel channel = context.network().openRequestChannel(source, SnapshotMessage.SERVICE)) {
            channel.sendRequest(new SnapshotMessage.Release().encode())
                    .orTimeout(RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .handle((_, _) -> true)
                    .join();
        }
    }

    private void endTransfer() {
        lastErrors.keySet().forEach(this::releaseCheckpoint);
        lastErrors.clear();
        remainingBytes = 0;
        directory.deleteFiles();
    }

    private List<NodeId> orderSources(List<NodeId> sources, long stalledMillis) {
        return directory
                .findPartialTransfer()
                .map(transfer -> transfer.chooseSources(sources, stalledMillis))
                .orElse(sources);
    }

    private boolean tryInstallFromAny(
            Stream<NodeId> sources, LongSupplier minimumIndex, BooleanSupplier isEnded, BooleanSupplier isPermitted) {
        return sources.anyMatch(source ->
                isEnded.getAsBoolean() || tryInstallFrom(source, minimumIndex.getAsLong(), isEnded, isPermitted));
    }

    private boolean tryInstallFrom(
            NodeId source, long minimumIndex, BooleanSupplier isEnded, BooleanSupplier isPermitted) {
        isAttemptRunning = true;
        try (RequestChannel channel = context.network().openRequestChannel(source, SnapshotMessage.SERVICE)) {
            Path download = new SnapshotDownload(channel::sendRequest, directory.root(), source, isEnded)
                    .downloadSnapshot(context.groupId().getAsLong(), minimumIndex, new NodeLimits());
            Path copy = directory.createWorkingCopy(download);
            PreparedSnapshot snapshot = ExportedFiles.containsBuilds(copy)
                    ? store.prepareSnapshotWithBuilds(copy)
                    : store.prepareSnapshot(copy);
            if (!isPermitted.getAsBoolean()) {
                return true;
            }
            guard.get().recordSnapshot(snapshot.getAppliedIndex());
            if (installer.apply(snapshot).join()) {
                LOG.info("installed a snapshot: source={}, applied index={}", source, snapshot.getAppliedIndex());
            }
            return true;
        } catch (IOException | RuntimeException e) {
            if (e instanceof StoreException failure && failure.isDamage()) {
                directory.deleteFiles();
            }
            String error = OperationException.describeCause(e);
            if (!isEnded.getAsBoolean() && !error.equals(lastErrors.put(source, error))) {
                LOG.warn("cannot install a snapshot from source={}: {}", source, error);
            }
            return false;
        } finally {
            isAttemptRunning = false;
        }
    }

    private final class NodeLimits implements SnapshotDownload.Limits {
        @Override
        public void releaseSpaceForBuilds() {
            if (tableDiscarder.get().join()) {
                LOG.info(
                        "deleted the tables that the log no longer continues, to make room for a snapshot with builds");
            }
        }

        @Override
        public void requireSpace(long byteCount) throws IOException {
            // A file that fails again and again is no progress, but a wait for space is no fault of the source.
            if (byteCount < remainingBytes || byteCount > availableBytes) {
                lastProgressNanos = System.nanoTime();
            }
            remainingBytes = byteCount;
            SnapshotDownload.requireSpace(byteCount, availableBytes);
        }

        @Override
        public void paceChunk(int byteCount, boolean isPinned) {
            context.waitForBandwidth(IoBudget.Kind.WRITE, byteCount, isPinned);
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}
