package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.quorate.base.RowMemory;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.FileAccess;
import io.quorate.platform.IoBudget;
import io.quorate.platform.ThreadUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Applies the operator's controls, cancellation and the node's {@link Pacer} to the workers of one build. */
public final class Throttle {
    /** Starts the wait reason of a build that lacks disk space. */
    public static final String LOW_DISK_SPACE = "low disk space";
    /** The longest that a worker runs between two checks of the controls. */
    private static final long SLICE_NANOS = MICROSECONDS.toNanos(1000);

    private static final long YIELD_INTERVAL_NANOS = MICROSECONDS.toNanos(Integer.getInteger("probe.yield", 200));
    private static final long TASK_START_INTERVAL_NANOS = 10 * SLICE_NANOS;

    private static final int BYTES_PER_CLOCK_READ = 32 << 10;
    private static final int ENTRY_COST_BYTES = 256;
    /** A task also waits for the disk, and one in the idle class for a processor. */
    private static final int NODE_TASKS_PER_PROCESSOR = Integer.getInteger("probe.tasks", 2);

    private static final int WORKER_TASKS_PER_PROCESSOR = 5;

    /** Time in the idle class delays requests far less than time in the node (journal/headline-runs.md). */
    private static final int WORKER_TIME_DIVISOR = 4;

    private static final int AVERAGED_TASK_COUNT = 8;

    private record Controls(boolean paused, long maxRowsPerSecond, boolean urgent) {}

    /** Controls with a latch that wakes the workers when they are replaced. */
    private record State(Controls controls, CountDownLatch replaced) {
        State(Controls controls) {
            this(controls, new CountDownLatch(1));
        }
    }

    private final Pacer pacer;
    private final LongSupplier nanoClock;
    private final LongSupplier processorClock;
    private volatile State state = new State(new Controls(false, 0, false));
    private final RowBudget rowBudget = new RowBudget();
    private volatile boolean cancelled;
    private volatile boolean isDiskSpaceLow;
    private volatile boolean canUseWorker;
    private volatile IoBudget urgentIoBudget = IoBudget.UNLIMITED;
    private volatile FileAccess fileAccess = FileAccess.CACHED;
    private int runningTaskCount;
    private BuildMemory.@Nullable Lease lastLease;
    /** The moving average of the processor time that a task uses in the worker process. */
    private long meanWorkerNanos;

    public Throttle(Pacer pacer) {
        this(pacer, System::nanoTime, ThreadUsage::readProcessorNanos);
    }

    /** The meters use both clocks. {@code processorClock} returns the processor time of the calling thread. */
    Throttle(Pacer pacer, LongSupplier nanoClock, LongSupplier processorClock) {
        this.pacer = pacer;
        this.nanoClock = nanoClock;
        this.processorClock = processorClock;
    }

    /** Returns a throttle that only cancels, for a task in the idle class. */
    public static Throttle createUnpaced(IoBudget ioBudget) {
        Throttle throttle = new Throttle(new Pacer(1));
        throttle.setControls(false, 0, true);
        throttle.urgentIoBudget = ioBudget;
        return throttle;
    }

    /** Records whether the build may send its tasks to a process in the idle class. */
    public void setWorkerUsable(boolean isUsable) {
        canUseWorker = isUsable;
    }

    /** An urgent build cannot wait for spare processor time. */
    public boolean usesWorker() {
        return canUseWorker && !isUrgent();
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
            double limit =
                    controls.maxRowsPerSecond() == 0 ? Double.POSITIVE_INFINITY : (double) controls.maxRowsPerSecond();
            rowBudget.setRate(controls.paused() ? 0 : limit, System.nanoTime());
            state = new State(controls);
            previous.replaced().countDown();
        }
    }

    /** While disk space is low no task starts, even if the build is urgent. */
    public void setDiskSpaceLow(boolean isLow) {
        isDiskSpaceLow = isLow;
    }

    public void setFileAccess(FileAccess access) {
        fileAccess = access;
    }

    /** Returns how the tasks read table files and write their outputs. */
    public FileAccess getFileAccess() {
        return fileAccess;
    }

    private IoBudget getIoBudget() {
        return isUrgent() ? urgentIoBudget : pacer.getIoBudget();
    }

    public boolean isDiskSpaceLow() {
        return isDiskSpaceLow;
    }

    /** Returns the row limit, or 0 if there is none. */
    public long getMaxRowsPerSecond() {
        return state.controls().maxRowsPerSecond();
    }

    /** Counts completed work against the row limit. The caller waits while it has {@link #getExcessRows}. */
    public synchronized void chargeRows(double rowCount) {
        rowBudget.chargeRows(rowCount, System.nanoTime());
    }

    /** See {@link RowBudget#allowCatchUp}. */
    public synchronized void allowCatchUp(long rowCount, double rateFactor) {
        rowBudget.allowCatchUp(rowCount, rateFactor, System.nanoTime());
    }

    /** See {@link RowBudget#getAllowedRowsPerSecond}. */
    public synchronized double getAllowedRowsPerSecond() {
        return rowBudget.getAllowedRowsPerSecond();
    }

    /** Returns the number of rows by which the build is ahead of the row limit. */
    public synchronized double getExcessRows() {
        return rowBudget.getExcessRows(System.nanoTime());
    }

    /** Makes every current and later wait throw {@link CancellationException}. */
    public synchronized void cancel() {
        cancelled = true;
        state.replaced().countDown();
    }

    public boolean isUrgent() {
        return state.controls().urgent();
    }

    /** Returns whether the clients' load currently limits the build. */
    public boolean isPaced() {
        return !isUrgent() && pacer.getBudget(nanoClock.getAsLong()) < pacer.getWorkerCount();
    }

    public boolean isCancelled() {
        return cancelled;
    }

    public int getWorkerCount() {
        return pacer.getWorkerCount();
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
        if (isDiskSpaceLow) {
            return LOW_DISK_SPACE + "; the build continues when space is free";
        }
        if (controls.maxRowsPerSecond() > 0) {
            return "max_rows_per_second(" + controls.maxRowsPerSecond() + ")";
        }
        String diskReason = getIoBudget().getThrottleReason();
        return diskReason != null || controls.urgent() ? diskReason : pacer.getThrottleReason();
    }

    /** Spaces out the deletion of files, unless their space is needed. */
    public void chargeDeletion(long byteCount) {
        if (!isDiskSpaceLow) {
            sleep(getIoBudget().reserveBytes(IoBudget.Kind.DELETE, byteCount));
        }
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
        WorkMeter meter = admitTask();
        try {
            meter.awaitMemory();
            return meter;
        } catch (CancellationException e) {
            meter.close();
            throw e;
        }
    }

    private WorkMeter admitTask() {
        while (true) {
            synchronized (this) {
                if (canStartTask()) {
                    return startAdmittedTask();
                }
            }
            sleep(TASK_START_INTERVAL_NANOS);
        }
    }

    /** Returns the memory for the rows of work that is not a task, and so needs no slot. */
    public BuildMemory.Lease createLease() {
        return pacer.getMemory().createLease(this::checkNotCancelled);
    }

    /** Returns whether another task may start. At most one waits for memory, so the builds of a node take turns. */
    public synchronized boolean canStartTask() {
        checkNotCancelled();
        Controls controls = state.controls();
        if (controls.paused() || isDiskSpaceLow || (lastLease != null && lastLease.isWaitingForSlot())) {
            return false;
        }
        if (controls.urgent()) {
            return true;
        }
        long nowNanos = nanoClock.getAsLong();
        return canUseWorker
                ? pacer.chargeWork(0, nowNanos) == 0
                        && runningTaskCount
                                <= WORKER_TASKS_PER_PROCESSOR * WORKER_TIME_DIVISOR * pacer.getBudget(nowNanos)
                : runningTaskCount
                        <= Math.min(pacer.getWorkerCount(), NODE_TASKS_PER_PROCESSOR * pacer.getBudget(nowNanos));
    }

    /**
     * Starts a task for which {@link #canStartTask} has returned true. The worker process runs a task without a pause, so
     * its expected time is charged now, which spaces out the starts. The task must begin with {@link WorkMeter#awaitMemory}.
     */
    public synchronized WorkMeter startAdmittedTask() {
        runningTaskCount++;
        long prepaidNanos = usesWorker() ? meanWorkerNanos : 0;
        chargeWorkerTime(prepaidNanos);
        BuildMemory.Lease lease = createLease();
        lease.requestSlot(isUrgent());
        lastLease = lease;
        return new WorkMeter(prepaidNanos, lease);
    }

    private synchronized void finishTask(long prepaidNanos, long workerNanos) {
        runningTaskCount--;
        if (workerNanos > 0) {
            meanWorkerNanos += (workerNanos - meanWorkerNanos) / AVERAGED_TASK_COUNT;
        }
        chargeWorkerTime(workerNanos - prepaidNanos);
    }

    private void chargeWorkerTime(long nanos) {
        if (nanos != 0) {
            pacer.chargeWork(nanos / WORKER_TIME_DIVISOR, nanoClock.getAsLong());
        }
    }

    /** Measures the work of one task and blocks it when it exceeds a limit. Not thread-safe. */
    public final class WorkMeter implements AutoCloseable {
        private long sliceStartNanos = nanoClock.getAsLong();
        private long sliceStartProcessorNanos = processorClock.getAsLong();
        private long chargedBlockCount = ThreadUsage.readInputBlockCount();
        private long yieldNanos = sliceStartNanos;
        private int uncheckedBytes;
        private final long prepaidNanos;
        private final BuildMemory.Lease lease;
        private long workerNanos;

        private WorkMeter(long prepaidNanos, BuildMemory.Lease lease) {
            this.lease = lease;
            this.prepaidNanos = prepaidNanos;
        }

        /** Records the processor time that the worker process has used for the task. */
        public void recordWorkerTime(long nanos) {
            workerNanos = nanos;
        }

        /** Blocks until the node has memory for the task's buffers, and then calls {@link #restartClock}. */
        public void awaitMemory() {
            lease.awaitSlot();
            restartClock();
        }

        /** Charges the rows that the calling thread reads and converts to this task. */
        public RowMemory.Scope openRowScope() {
            return RowMemory.openScope(lease);
        }

        /** Starts a slice on the calling thread, which must do so first unless it has created the meter. */
        public void restartClock() {
            chargedBlockCount = ThreadUsage.readInputBlockCount();
            startSlice();
        }

        private void startSlice() {
            sliceStartNanos = nanoClock.getAsLong();
            sliceStartProcessorNanos = processorClock.getAsLong();
        }

        /** Creates an output file of the task, replacing that of an interrupted attempt. */
        public PacedFile createFile(Path path) throws IOException {
            return new PacedFile(path, fileAccess, getIoBudget());
        }

        /** Records that the task processed one entry of {@code byteCount} bytes. */
        public void recordEntry(int byteCount) {
            uncheckedBytes += byteCount + ENTRY_COST_BYTES;
            if (uncheckedBytes >= BYTES_PER_CLOCK_READ) {
                uncheckedBytes = 0;
                checkTime();
            }
        }

        @Override
        public void close() {
            lease.close();
            finishTask(prepaidNanos, workerNanos);
        }

        private void checkTime() {
            long nowNanos = nanoClock.getAsLong();
            if (nowNanos - sliceStartNanos >= SLICE_NANOS) {
                finishSlice();
            }
            if (nowNanos - yieldNanos >= YIELD_INTERVAL_NANOS) {
                BackgroundScheduler.yieldProcessor();
                yieldNanos = nanoClock.getAsLong();
            }
        }

        /** Charges the processor time and disk reads since the previous slice, but no waiting, and blocks as long as the limits require. */
        private void finishSlice() {
            State observed = state;
            Controls controls = observed.controls();
            long nowNanos = nanoClock.getAsLong();
            long workNanos =
                    Math.clamp(processorClock.getAsLong() - sliceStartProcessorNanos, 0, nowNanos - sliceStartNanos);
            long delayNanos = controls.urgent() ? 0 : pacer.chargeWork(workNanos, nowNanos);

            sleep(observed, Math.max(delayNanos, chargeDiskReads()));
            startSlice();
        }

        /** The kernel's count covers every reader, and includes read-ahead but no cache hit. Returns the delay. */
        private long chargeDiskReads() {
            long previousCount = chargedBlockCount;
            chargedBlockCount = ThreadUsage.readInputBlockCount();
            long byteCount = (chargedBlockCount - previousCount) * ThreadUsage.BLOCK_BYTES;
            return byteCount <= 0 ? 0 : getIoBudget().reserveBytes(IoBudget.Kind.READ, byteCount);
        }
    }
}
