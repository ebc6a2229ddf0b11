package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.platform.BackgroundScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Applies the operator's controls, cancellation and the node's {@link Pacer} to the workers of one build. */
public final class Throttle {
    /** The longest that a worker runs between two checks of the controls. */
    private static final long SLICE_NANOS = MICROSECONDS.toNanos(1000);

    private static final long YIELD_INTERVAL_NANOS = MICROSECONDS.toNanos(200);
    private static final long TASK_START_INTERVAL_NANOS = 10 * SLICE_NANOS;
    private static final int ROWS_PER_SECOND_PER_TASK = 50_000;
    private static final int BYTES_PER_CLOCK_READ = 32 << 10;
    private static final int ENTRY_COST_BYTES = 256;

    private record Controls(boolean paused, long maxRowsPerSecond, boolean urgent) {}

    /** Controls with the reservations made under them, and a latch that wakes the workers when they are replaced. */
    private record State(Controls controls, RateLimiter rowLimiter, CountDownLatch replaced) {
        State(Controls controls) {
            this(controls, new RateLimiter(), new CountDownLatch(1));
        }
    }

    private final Pacer pacer;
    private volatile State state = new State(new Controls(false, 0, false));
    private volatile boolean cancelled;
    private int runningTaskCount;

    public Throttle(Pacer pacer) {
        this.pacer = pacer;
    }

    /**
     * Replaces the controls.
     *
     * @param maxRowsPerSecond 0 for no limit
     * @param urgent overrides the pause, the row limit and the pacer
     */
    public synchronized void setControls(boolean paused, long maxRowsPerSecond, boolean urgent) {
        Controls controls = urgent ? new Controls(false, 0, true) : new Controls(paused, maxRowsPerSecond, false);
        State previous = state;
        if (!controls.equals(previous.controls())) {
            state = new State(controls);
            previous.replaced().countDown();
        }
    }

    /** Makes every current and later wait throw {@link CancellationException}. */
    public synchronized void cancel() {
        cancelled = true;
        state.replaced().countDown();
    }

    public boolean isUrgent() {
        return state.controls().urgent();
    }

    public boolean isCancelled() {
        return cancelled;
    }

    public WorkerPool createWorkerPool() {
        return new WorkerPool(pacer.getWorkerCount());
    }

    public void checkNotCancelled() {
        if (cancelled) {
            throw new CancellationException("the build was cancelled");
        }
    }

    public @Nullable String getWaitReason() {
        Controls controls = state.controls();
        if (controls.paused()) {
            return "paused";
        }
        if (controls.maxRowsPerSecond() > 0) {
            return "max_rows_per_second(" + controls.maxRowsPerSecond() + ")";
        }
        return controls.urgent() ? null : pacer.getThrottleReason();
    }

    /** Sleeps for {@code nanos}, or until the controls change. */
    public void sleep(long nanos) {
        sleep(state, nanos);
    }

    private void sleep(State observed, long nanos) {
        checkNotCancelled();
        try {
            if (nanos > 0 && observed.replaced().await(nanos, NANOSECONDS)) {
                checkNotCancelled();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the build thread was interrupted");
        }
    }

    /**
     * Blocks while the build is paused or enough tasks run to use up its limits. A slow build thus completes a few
     * tasks soon instead of many late, and a restart loses little.
     */
    public WorkMeter startTask() {
        while (!tryStartTask()) {
            sleep(TASK_START_INTERVAL_NANOS);
        }
        return new WorkMeter();
    }

    private synchronized boolean tryStartTask() {
        checkNotCancelled();
        Controls controls = state.controls();
        boolean isSaturated = (!controls.urgent() && runningTaskCount > pacer.getBudget())
                || (controls.maxRowsPerSecond() > 0
                        && runningTaskCount > controls.maxRowsPerSecond() / ROWS_PER_SECOND_PER_TASK);
        if (controls.paused() || isSaturated) {
            return false;
        }
        runningTaskCount++;
        return true;
    }

    private synchronized void finishTask() {
        runningTaskCount--;
    }

    /** Measures the work of one task and blocks it when it exceeds a limit. Not thread-safe. */
    public final class WorkMeter implements AutoCloseable {
        private final long startNanos = System.nanoTime();
        private long sliceStartNanos = startNanos;
        private long yieldNanos = startNanos;
        private int uncheckedBytes;
        private long unchargedRowCount;

        /** Creates an output file of the task, replacing that of an interrupted attempt. */
        public PacedFile createFile(Path path) throws IOException {
            return new PacedFile(
                    path, () -> WritebackQueue.computeRangeBytes(isUrgent() ? 1 : pacer.getBudgetSurplus()));
        }

        /** Records that the task processed one entry of {@code byteCount} bytes. */
        public void recordEntry(int byteCount) {
            uncheckedBytes += byteCount + ENTRY_COST_BYTES;
            if (uncheckedBytes >= BYTES_PER_CLOCK_READ) {
                uncheckedBytes = 0;
                checkTime();
            }
        }

        /** Records one copied row, which counts against the operator's row limit. */
        public void recordCopiedRow() {
            long maxRowsPerSecond = state.controls().maxRowsPerSecond();
            if (maxRowsPerSecond > 0 && ++unchargedRowCount > maxRowsPerSecond / 1000) {
                finishSlice();
            }
        }

        /** Returns whether the task has run for {@code limitNanos} or the build is paused, so that it should end. */
        public boolean shouldYield(long limitNanos) {
            return sliceStartNanos - startNanos >= limitNanos
                    || state.controls().paused();
        }

        @Override
        public void close() {
            finishTask();
        }

        private void checkTime() {
            long nowNanos = System.nanoTime();
            if (nowNanos - sliceStartNanos >= SLICE_NANOS) {
                finishSlice();
            }
            if (nowNanos - yieldNanos >= YIELD_INTERVAL_NANOS) {
                BackgroundScheduler.yieldProcessor();
                yieldNanos = System.nanoTime();
            }
        }

        /** Charges the work since the previous slice, and blocks as long as the limits require. */
        private void finishSlice() {
            State observed = state;
            Controls controls = observed.controls();
            long nowNanos = System.nanoTime();
            long delayNanos = controls.urgent() ? 0 : pacer.chargeWork(nowNanos - sliceStartNanos, nowNanos);
            if (controls.maxRowsPerSecond() > 0) {
                long costNanos = SECONDS.toNanos(unchargedRowCount) / controls.maxRowsPerSecond();
                delayNanos = Math.max(delayNanos, observed.rowLimiter().reserve(costNanos, nowNanos));
            }
            unchargedRowCount = 0;
            sleep(observed, delayNanos);
            sliceStartNanos = System.nanoTime();
        }
    }
}
