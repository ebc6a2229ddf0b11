package io.quorate.node.replica;

import io.quorate.migration.LocalBuilds;
import io.quorate.migration.pacing.Pacer;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.AppliedEpoch;
import io.quorate.store.Applier;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.PreparedSnapshot;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.StoreException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The apply thread: writes committed entries to the store, completes their commits, and runs tasks between batches. */
public final class ApplyLoop implements ApplyExecutor, ApplyQueue, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApplyLoop.class);

    /** Answering a large batch in parts lets its first clients send their next writes while the rest is applied. */
    static final int MAX_COMMITS_PER_WRITE = 48;

    private static final int MAX_WRITE_BYTES = 2 << 20;

    /**
     * A large write costs less for each entry. Deferring the next one by this long for each entry of the last makes
     * writes grow to the maximum deferral above 2,000 entries/s, and delays nothing well below that rate.
     */
    private static final long DEFERRAL_NANOS_PER_ENTRY = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final long BLOCKED_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One task follows a shorter write. After a longer one, tasks get as much time as it took, so that they do not starve. */
    private static final long LONG_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** While the node catches up, each task in the first quarter of that time may be followed by such a wait for the next. */
    private static final long FOLLOW_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int FOLLOW_UP_BUDGET_DIVISOR = 4;

    private record Task<T extends @Nullable Object>(
            Supplier<T> action, CompletableFuture<T> result, boolean replacesTables) {
        void run() {
            result.complete(action.get());
        }
    }

    /** Far below the time after which apply counts as stalled. */
    static final long MAX_REPLAY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Store store;
    private final Applier applier;
    private final Pacer pacer;
    private final Consumer<Throwable> failureHandler;
    private final Deque<CommittedBatch> batches = new ConcurrentLinkedDeque<>();
    /** The batches that have left the queue, and whose changes are not written yet. */
    private final List<CommittedBatch> unwrittenBatches = new ArrayList<>();

    private final Queue<Task<?>> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AppliedCommits commits = new AppliedCommits(this::applyEntry);
    private final Thread thread = Thread.ofPlatform().name("apply").daemon().unstarted(this::runLoop);
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private Runnable progressListener = () -> {};
    private long deferralEndNanos = System.nanoTime();
    private volatile boolean deferralAllowed;

    /** While true, the thread wakes by its timeout, and a new batch need not wake it. */
    private volatile boolean deferring;

    /** Queued entries up to this index belong to tables that were discarded. */
    private long discardedIndex;

    private volatile long logBaseIndex;
    private volatile long cutOverCommitNanos = System.nanoTime();
    private volatile long delayNanos;
    private volatile double replayDelayFactor;
    private long replayPauseEndNanos = System.nanoTime();
    private volatile boolean reportsLag;
    private volatile boolean blocked;
    private volatile boolean closed;

    public ApplyLoop(Store store, Pacer pacer, Consumer<Throwable> failureHandler) {
        this.store = store;
        this.pacer = pacer;
        this.failureHandler = failureHandler;
        applier = store.getApplier();
    }

    /** Starts the thread, which calls {@code listener} after each change of the applied index. */
    void start(Runnable listener) {
        progressListener = listener;
        thread.start();
    }

    /**
     * A task that throws stops the node, because it may have left part of its changes in the batch. If a damaged file is
     * the cause, it stops only apply, and all tasks fail until a snapshot is installed.
     */
    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(Function<Batch, T> task) {
        return queueTask(false, () -> applier.runTask(task));
    }

    /** Replaces the tables and {@code builds}. The result is false if apply has reached the snapshot's index in the meantime. */
    public CompletableFuture<Boolean> installSnapshot(PreparedSnapshot snapshot, LocalBuilds builds) {
        return queueTask(true, () -> {
            boolean installed = builds.adoptBuilds(snapshot.getDirectory(), () -> applier.installSnapshot(snapshot));
            progressListener.run();
            return installed;
        });
    }

    /** Deletes the tables and the builds if the log no longer continues them, and completes with whether it did. */
    public CompletableFuture<Boolean> discardObsoleteTables() {
        return queueTask(true, () -> {
            long baseIndex = logBaseIndex;
            boolean isObsolete = store.getAppliedIndex() > 0 && store.getAppliedIndex() < baseIndex;
            if (isObsolete) {
                discardedIndex = baseIndex;
                applier.discardState();
            }
            return isObsolete;
        });
    }

    @Override
    public void queueBatch(CommittedBatch batch) {
        queuedBytes.addAndGet(batch.byteCount());
        batches.add(batch);
        if (!deferring) {
            LockSupport.unpark(thread);
        }
    }

    /** While {@code allowed}, entries that arrive at a high rate wait a few milliseconds for one common write. */
    void setDeferralAllowed(boolean allowed) {
        if (deferralAllowed != allowed) {
            deferralAllowed = allowed;
            if (deferring) {
                LockSupport.unpark(thread);
            }
        }
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes.get();
    }

    @Override
    public Catalog getCatalog() {
        return store.getLatestCatalog();
    }

    @Override
    public long getServedIndex() {
        return store.getServedIndex();
    }

    @Override
    public long getAppliedIndex() {
        return store.getAppliedIndex();
    }

    /** Returns the processor time of the apply thread, or -1 unless it is running. */
    long measureProcessorNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }

    long getPartCount() {
        return applier.getPartCount();
    }

    @Override
    public @Nullable CommittedBatch peekOldestBatch() {
        return batches.peek();
    }

    /** While writes are staged, returns the time since the commit of their cut-over, or since the start of the node. */
    Duration measureServedLag() {
        return Duration.ofNanos(System.nanoTime() - cutOverCommitNanos);
    }

    /** Returns whether the next entry waits for a build of this node. */
    boolean isBlocked() {
        return blocked;
    }

    /** Sets whether apply lag slows the builds. The backlog of an absence is no reason to do so. */
    void setReportsLag(boolean isEnabled) {
        reportsLag = isEnabled;
    }

    /** Records that the log continues only tables at or above {@code index}. The node must serve no reads below it. */
    void setLogBaseIndex(long index) {
        logBaseIndex = index;
    }

    void setDelayNanos(long nanos) {
        if (delayNanos != nanos) {
            delayNanos = nanos;
            LockSupport.unpark(thread);
        }
    }

    private <T extends @Nullable Object> CompletableFuture<T> queueTask(boolean replacesTables, Supplier<T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        tasks.add(new Task<>(action, result, replacesTables));
        LockSupport.unpark(thread);
        if (termination.isDone()) {
            cancelTasks();
        }
        return result;
    }

    /** Pauses apply after each write for {@code factor} times the duration of that write. Tasks run meanwhile. */
    void setReplayDelayFactor(double factor) {
        replayDelayFactor = factor;
    }

    private void runLoop() {
        try {
            long writeNanos = 0;
            while (!closed) {
                runTasks(writeNanos < LONG_WRITE_NANOS ? 0 : writeNanos);
                long startNanos = System.nanoTime();
                long waitNanos = applyUnlessDamaged();
                writeNanos = System.nanoTime() - startNanos;
                if (waitNanos > 0 && tasks.isEmpty()) {
                    waitForWork(waitNanos);
                }
            }
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        } finally {
            termination.complete(true);
            cancelTasks();
        }
    }

    /** Runs one queued task, and further ones until {@code budgetNanos} have elapsed. */
    private void runTasks(long budgetNanos) {
        long startNanos = System.nanoTime();
        for (Task<?> task = tasks.peek(); task != null; task = tasks.peek()) {
            runTask(task);
            tasks.remove();
            if (closed || System.nanoTime() - startNanos >= budgetNanos) {
                return;
            }
            if (!reportsLag && System.nanoTime() - startNanos < budgetNanos / FOLLOW_UP_BUDGET_DIVISOR) {
                waitForFollowUpTask();
            }
        }
    }

    /** A build submits each step after the result of the last, and would otherwise make one for each write of a replay. */
    private void waitForFollowUpTask() {
        long endNanos = System.nanoTime() + FOLLOW_UP_NANOS;
        while (tasks.isEmpty() && endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(this, endNanos - System.nanoTime());
        }
    }

    private void runTask(Task<?> task) {
        if (task.replacesTables()) {
            task.run();
            return;
        }
        try {
            if (!store.isApplyStopped()) {
                task.run();
                return;
            }
        } catch (StoreException e) {
            stopAfterDamage(e);
        }
        task.result()
                .completeExceptionally(new StoreException("apply has stopped until the damaged tables are replaced"));
    }

    private long applyUnlessDamaged() {
        try {
            if (!store.isApplyStopped()) {
                return applyDueBatches();
            }
        } catch (StoreException e) {
            stopAfterDamage(e);
        }
        return BLOCKED_RETRY_NANOS;
    }

    /** Keeps every unwritten entry for the tables that a repair installs. Throws any {@code failure} other than damage. */
    private void stopAfterDamage(StoreException failure) {
        if (!failure.isDamage()) {
            throw failure;
        }
        applier.stopAfterDamage();
        LOG.error(
                "apply stops at index={} until the tables are replaced: {}",
                store.getAppliedIndex(),
                failure.getMessage());
        commits.discardResults();
        unwrittenBatches.reversed().forEach(batches::addFirst);
        unwrittenBatches.clear();
    }

    private void waitForWork(long waitNanos) {
        if (waitNanos < Long.MAX_VALUE) {
            LockSupport.parkNanos(this, waitNanos);
        } else if (batches.isEmpty() && !closed) {
            LockSupport.park(this);
        }
    }

    /** Applies entries with one write, and returns how long to wait before the next call. */
    private long applyDueBatches() {
        long startNanos = System.nanoTime();
        // Set before the other field is read, so that setDeferralAllowed either is seen or wakes this thread.
        deferring = startNanos - deferralEndNanos < 0;
        if (deferring && deferralAllowed) {
            return deferralEndNanos - startNanos;
        }
        deferring = false;
        if (replayDelayFactor > 0 && startNanos - replayPauseEndNanos < 0) {
            return replayPauseEndNanos - startNanos;
        }
        CommittedBatch oldest = batches.peek();
        if (oldest == null) {
            return Long.MAX_VALUE;
        }
        long dueNanos = startNanos - delayNanos;
        if (!isDue(oldest, dueNanos)) {
            return oldest.commitNanos() - dueNanos;
        }
        long previousIndex = store.getAppliedIndex();
        long index = Math.max(previousIndex, discardedIndex);
        long byteCount = 0;
        for (CommittedBatch batch = oldest;
                batch != null
                        && Math.max(byteCount, applier.getBatch().getSizeBytes()) < MAX_WRITE_BYTES
                        && !commits.isWriteDue()
                        && isDue(batch, dueNanos);
                batch = batches.peek()) {
            boolean hadStagedWrites = applier.getStagedWrites() != null;
            index = commits.applyBatch(batch, index);
            if (!hadStagedWrites && applier.getStagedWrites() != null) {
                cutOverCommitNanos = batch.commitNanos();
            }
            blocked = index < batch.getLastIndex();
            if (blocked) {
                break;
            }
            unwrittenBatches.add(batches.remove());
            byteCount += batch.byteCount();
        }
        applier.writeBatch();
        unwrittenBatches.clear();
        queuedBytes.addAndGet(-byteCount);
        commits.completeCommits();
        pacer.recordAppliedEntries(index - previousIndex, startNanos);
        if (index > previousIndex && reportsLag) {
            long deferredNanos = Math.clamp(deferralEndNanos - oldest.commitNanos(), 0, MAX_DEFERRAL_NANOS);
            pacer.recordApplyLag(Math.max(0, dueNanos - oldest.commitNanos() - deferredNanos));
        }
        deferralEndNanos =
                startNanos + Math.min(MAX_DEFERRAL_NANOS, (index - previousIndex - 1) * DEFERRAL_NANOS_PER_ENTRY);
        long endNanos = System.nanoTime();
        replayPauseEndNanos =
                endNanos + Math.min(MAX_REPLAY_PAUSE_NANOS, (long) (replayDelayFactor * (endNanos - startNanos)));
        progressListener.run();
        return blocked ? BLOCKED_RETRY_NANOS : 0;
    }

    private static boolean isDue(CommittedBatch batch, long dueNanos) {
        return batch.commitNanos() - dueNanos <= 0 || !batch.commits().isEmpty();
    }

    private ApplyResult applyEntry(LogEntry entry) {
        if (entry.kind() == EntryKind.DATA) {
            return applier.apply(entry.index(), entry.payload());
        }
        AppliedEpoch.recordEpoch(applier, entry.epoch());
        applier.skipEntry(entry.index());
        return ApplyResult.APPLIED;
    }

    private void cancelTasks() {
        for (Task<?> task = tasks.poll(); task != null; task = tasks.poll()) {
            task.result().completeExceptionally(new StoreException("the apply thread has stopped"));
        }
    }

    @Override
    public void close() {
        closed = true;
        store.cancelSpaceWaits();
        LockSupport.unpark(thread);
        if (!thread.isAlive()) {
            termination.complete(true);
        }
        termination.join();
        cancelTasks();
    }
}
