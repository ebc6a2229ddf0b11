package io.quorate.language.runtime;

import static io.quorate.base.Futures.joinFuture;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.base.WritePhase;
import io.quorate.base.WriteTrace;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one statement may block, and stops it on request.
 *
 * <p>A statement starts on its connection's event loop. There, every operation that could block or take long throws
 * {@link Suspension}, and the statement is run again on a worker thread. Only {@link #cancel} is thread-safe.
 */
public final class ExecutionControl {
    /** About half a millisecond, in units of one scanned row. */
    private static final int MAX_INLINE_WORK = 600;

    private final Consumer<Boolean> activityListener;
    private final WriteTrace trace;
    private volatile boolean cancelled;
    private volatile boolean inTimedWait;
    private volatile boolean killed;
    private volatile @Nullable Thread worker;
    private volatile @Nullable CompletableFuture<Boolean> readWait;
    private @Nullable WorkerSlots slots;
    private boolean defersSlot;

    /** The slots of which a statement that moved only for its disk reads takes one if it proves to be long. */
    private @Nullable WorkerSlots deferredSlots;

    private long work;
    private long nextCheckWork = MAX_INLINE_WORK;
    private long timeoutNanos = Long.MAX_VALUE;

    /** The start of the first wait for a read or of the first attempt on a worker. Earlier attempts are short. */
    private long timerStartNanos;

    private boolean isTimerStarted;

    public ExecutionControl() {
        this(_ -> {});
    }

    /** {@code activityListener} gets false before each blocking wait, and true after it. */
    public ExecutionControl(Consumer<Boolean> activityListener) {
        this(activityListener, WriteTrace.DISABLED);
    }

    public ExecutionControl(Consumer<Boolean> activityListener, WriteTrace trace) {
        this.activityListener = activityListener;
        this.trace = trace;
    }

    public WriteTrace getTrace() {
        return trace;
    }

    /**
     * Declares that the calling thread is a worker that now runs the statement, and waits for any slot that it needs.
     */
    public void attachWorker(WorkerSlots workerSlots) {
        if (defersSlot) {
            deferredSlots = workerSlots;
        } else {
            workerSlots.acquireSlot();
            slots = workerSlots;
        }
        worker = Thread.currentThread();
        startTimer();
    }

    private void startTimer() {
        if (!isTimerStarted) {
            isTimerStarted = true;
            timerStartNanos = System.nanoTime();
        }
    }

    /** Releases the worker's slot, if it has one, before the statement leaves its thread. */
    public void releaseSlot() {
        if (slots != null) {
            slots.releaseSlot();
            slots = null;
        }
    }

    /** Waits for {@code future} regardless of cancellation, and rethrows its {@code SqlException}. */
    public void awaitUninterruptibly(CompletableFuture<?> future) {
        if (future.isDone()) {
            joinFuture(future);
        } else {
            blockWithoutSlot(() -> joinFuture(future));
        }
    }

    public void setTimeout(Duration timeout) {
        timeoutNanos = timeout.toNanos();
    }

    public void cancel() {
        cancelled = true;
        LockSupport.unpark(worker);
        CompletableFuture<Boolean> wait = readWait;
        if (wait != null) {
            // The caller may be the statement's own event loop, which must not resume it within this call.
            var _ = wait.completeAsync(() -> false);
        }
    }

    /** Cancels the statement for a KILL statement. Thread-safe. */
    public void kill() {
        killed = true;
        cancel();
    }

    public boolean isCancelled() {
        return cancelled;
    }

    public boolean isKilled() {
        return killed;
    }

    public boolean isOnWorker() {
        return worker != null;
    }

    /** Returns the action that throws to move the statement to a worker, or null if it is on one. */
    public @Nullable Runnable findMoveToWorker() {
        return isOnWorker() ? null : this::requireWorker;
    }

    /** Returns whether the statement has moved to a worker for another reason than its disk reads. */
    public boolean hasUsedSlot() {
        return worker != null && !defersSlot;
    }

    public void requireWorker() {
        if (worker == null) {
            throw Suspension.moveToWorker();
        }
        if (deferredSlots != null) {
            acquireDeferredSlot(deferredSlots);
        }
    }

    /** Returns the exception that moves the statement to a worker without a slot, so that many can wait for the disk at once. */
    public Suspension suspendForBlockingRead() {
        defersSlot = true;
        return Suspension.moveToWorker();
    }

    /** Returns the exception that suspends the statement until {@code read} completes, it is cancelled or it times out. */
    public Suspension suspendForRead(CompletableFuture<?> read) {
        CompletableFuture<Boolean> wait = read.handle((_, _) -> true);
        readWait = wait;
        if (cancelled) {
            wait.complete(false);
        }
        if (timeoutNanos != Long.MAX_VALUE) {
            startTimer();
            var _ = wait.completeOnTimeout(
                    false, timeoutNanos - (System.nanoTime() - timerStartNanos), TimeUnit.NANOSECONDS);
        }
        return Suspension.waitFor(wait);
    }

    /** Follows {@link #suspendForRead}, and throws unless the read has completed. Other statements have run meanwhile. */
    public void resumeAfterRead() {
        readWait = null;
        work = 0;
        checkCancellation();
        if (isTimerStarted) {
            checkInterruption();
        }
    }

    /**
     * Returns whether the statement is about to wait for its first slot, before which an overloaded node refuses it.
     */
    public boolean needsAdmission() {
        return worker == null && !defersSlot;
    }

    private void acquireDeferredSlot(WorkerSlots workerSlots) {
        SqlException overload = workerSlots.findOverloadError();
        if (overload != null) {
            throw overload;
        }
        defersSlot = false;
        deferredSlots = null;
        workerSlots.acquireSlot();
        slots = workerSlots;
    }

    /** Returns the sum of {@link #recordWork} since the last wait for a read. */
    public long getWork() {
        return work;
    }

    public void recordWork(int units) {
        work += units;
        if (work > nextCheckWork) {
            requireWorker();
            checkInterruption();
            // Much work at once means a large value, which every worker in the queue would otherwise hold in memory.
            if (slots != null && units <= MAX_INLINE_WORK) {
                slots.yieldSlot();
                nextCheckWork = work + MAX_INLINE_WORK;
            }
        }
    }

    /** Blocks until {@code future} completes, and returns false if {@code maxWaitNanos} passes first. */
    public boolean awaitCompletion(CompletableFuture<?> future, long maxWaitNanos) {
        if (future.isDone()) {
            return true;
        }
        requireWorker();
        inTimedWait = maxWaitNanos != Long.MAX_VALUE;
        trace.enterPhase(WritePhase.LOCK);
        try {
            return parkUntilDone(future, maxWaitNanos, Long.MAX_VALUE, () -> {});
        } finally {
            inTimedWait = false;
            trace.enterPhase(WritePhase.EXECUTION);
        }
    }

    /** Returns whether the statement waits for a lock or sleeps. Thread-safe. */
    boolean isInTimedWait() {
        return inTimedWait;
    }

    /** Like {@link #awaitCompletion} on a worker, and runs {@code pollAction} after each {@code interval}. */
    boolean pollCompletion(CompletableFuture<?> future, Duration maxWait, Duration interval, Runnable pollAction) {
        return future.isDone() || parkUntilDone(future, maxWait.toNanos(), interval.toNanos(), pollAction);
    }

    private boolean parkUntilDone(
            CompletableFuture<?> future, long maxWaitNanos, long intervalNanos, Runnable pollAction) {
        var _ = future.whenComplete((_, _) -> LockSupport.unpark(worker));
        long startNanos = System.nanoTime();
        blockWithoutSlot(() -> {
            while (!future.isDone()) {
                checkInterruption();
                long now = System.nanoTime();
                if (now - startNanos >= maxWaitNanos) {
                    return;
                }
                long parkNanos = Math.min(maxWaitNanos - (now - startNanos), timeoutNanos - (now - timerStartNanos));
                LockSupport.parkNanos(Math.min(parkNanos, intervalNanos));
                pollAction.run();
            }
        });
        return future.isDone();
    }

    public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        awaitCompletion(future, Long.MAX_VALUE);
        return joinFuture(future);
    }

    /** Returns once {@code future} has succeeded. On the event loop, suspends the statement instead of blocking. */
    public void awaitOrSuspend(CompletableFuture<?> future) {
        if (!future.isDone() && !isOnWorker()) {
            throw Suspension.waitFor(future);
        }
        awaitResult(future);
    }

    public void checkCancellation() {
        if (cancelled) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED, "Query execution was interrupted");
        }
    }

    /** Releases the worker's slot, if it has one, for the duration of {@code blockingCall}. */
    public void blockWithoutSlot(Runnable blockingCall) {
        WorkerSlots released = slots;
        releaseSlot();
        activityListener.accept(false);
        try {
            blockingCall.run();
        } finally {
            if (released != null) {
                released.acquireSlot();
                slots = released;
            }
            activityListener.accept(true);
        }
    }

    private void checkInterruption() {
        checkCancellation();
        if (System.nanoTime() - timerStartNanos >= timeoutNanos) {
            throw new SqlException(
                    ErrorCode.QUERY_TIMEOUT,
                    "Query execution was interrupted, maximum statement execution time exceeded");
        }
    }
}
