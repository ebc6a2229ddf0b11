package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the builds of one node the worker time that its foreground latencies leave free. Thread-safe.
 *
 * <p>The budget, in workers that may run at once, grows while every signal stays near its value from before the
 * builds, and shrinks otherwise. It has a floor, so that a build always finishes.
 */
public final class Pacer {
    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final double GROWTH_FACTOR = 1.05;
    private static final double REDUCTION_FACTOR = 0.85;

    private final LatencySignal commitLatency = new LatencySignal("commit_latency", MILLISECONDS.toNanos(2));
    private final LatencySignal syncLatency = new LatencySignal("fsync_latency", MILLISECONDS.toNanos(2));
    private final LatencySignal readLatency = new LatencySignal("read_latency", MILLISECONDS.toNanos(5));
    private final LatencySignal applyLag = new LatencySignal("apply_lag", MILLISECONDS.toNanos(250));
    private final List<LatencySignal> signals = List.of(commitLatency, syncLatency, readLatency, applyLag);
    private final RateLimiter workerTime = new RateLimiter();
    private final int workerCount;
    private final double minBudget;
    private double budget;
    private long adjustmentNanos = System.nanoTime();
    private volatile @Nullable String throttleReason;

    public Pacer() {
        this(Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 8));
    }

    public Pacer(int workerCount) {
        this.workerCount = workerCount;
        minBudget = Math.max(0.5, workerCount / 8.0);
        budget = workerCount / 2.0;
    }

    /** Records the time from submission to acknowledgement of a write, or of the oldest write in a batch. */
    public void recordCommitLatency(long nanos) {
        commitLatency.recordSample(nanos, System.nanoTime());
    }

    /** Records the time to write and fsync one log batch. */
    public void recordSyncLatency(long nanos) {
        syncLatency.recordSample(nanos, System.nanoTime());
    }

    /** Records the duration of a short read. A sample of the reads is enough. */
    public void recordReadLatency(long nanos) {
        readLatency.recordSample(nanos, System.nanoTime());
    }

    /** Records the time from commit to apply of the oldest entry in a batch. */
    public void recordApplyLag(long nanos) {
        applyLag.recordSample(nanos, System.nanoTime());
    }

    /** Returns the number of worker threads that the node's builds may use. */
    public int getWorkerCount() {
        return workerCount;
    }

    /** Returns the signal that last reduced the budget, or null if the budget is at its maximum. */
    @Nullable
    String getThrottleReason() {
        return throttleReason;
    }

    synchronized double getBudget() {
        return budget;
    }

    /** Charges {@code workNanos} of one worker to the budget, and returns the nanoseconds that it must sleep. */
    synchronized long chargeWork(long workNanos, long nowNanos) {
        if (nowNanos - adjustmentNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            adjustmentNanos = nowNanos;
            adjustBudget(nowNanos);
        }
        return workerTime.reserve((long) (workNanos / budget), nowNanos);
    }

    private void adjustBudget(long nowNanos) {
        double factor = GROWTH_FACTOR;
        for (LatencySignal signal : signals) {
            String violation = signal.closeInterval(nowNanos);
            if (violation != null) {
                throttleReason = violation;
                factor = REDUCTION_FACTOR;
            }
        }
        budget = Math.clamp(budget * factor, minBudget, workerCount);
        if (budget == workerCount) {
            throttleReason = null;
        }
    }
}
