package io.quorate.node.sql;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many event loops serve the clients (journal/event-loop-scaling.md). A few busy loops need fewer wake-ups
 * and cache misses for each statement than many idle ones. Thread-safe.
 */
final class ActiveLoopCount {
    /** With one loop, a slow statement would delay every client. */
    private static final int MIN_COUNT = 2;

    /** Longer than a garbage collection and its backlog, which more loops would not shorten. */
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The demand on a saturated loop is unknown, so all loops become active. */
    private static final double SATURATED_UTILIZATION = 0.98;

    /** The mean of the active loops over at least {@link #GROWTH_INTERVAL_NANOS}. */
    private static final double GROWTH_UTILIZATION = 0.65;

    /**
     * The highest mean utilization that a decrease of the count may predict. The result is nearer 0.7, because a statement
     * costs less on a busier loop.
     */
    private static final double TARGET_UTILIZATION = 0.55;

    private static final long GROWTH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SHRINK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int maxCount;
    private volatile int count;
    private long intervalStartNanos;
    private long intervalBusyNanos;

    ActiveLoopCount(int maxCount, long nowNanos) {
        this.maxCount = maxCount;
        count = maxCount;
        intervalStartNanos = nowNanos;
    }

    int getCount() {
        return count;
    }

    /** Records that one loop was busy for {@code busyNanos} of the {@code sampleNanos} before {@code nowNanos}. */
    synchronized void recordSample(long busyNanos, long sampleNanos, long nowNanos) {
        double utilization = (double) busyNanos / sampleNanos;
        long intervalNanos = nowNanos - intervalStartNanos;
        intervalBusyNanos += busyNanos;
        if (utilization >= SATURATED_UTILIZATION) {
            startInterval(maxCount, nowNanos);
        } else if (intervalNanos >= GROWTH_INTERVAL_NANOS
                && intervalBusyNanos >= GROWTH_UTILIZATION * count * intervalNanos) {
            startInterval(Math.min(count + 1, maxCount), nowNanos);
        } else if (intervalNanos >= SHRINK_INTERVAL_NANOS) {
            int requiredCount = (int) Math.ceil(intervalBusyNanos / (TARGET_UTILIZATION * intervalNanos));
            startInterval(Math.min(count, Math.max(MIN_COUNT, requiredCount)), nowNanos);
        }
    }

    private void startInterval(int newCount, long nowNanos) {
        count = newCount;
        intervalStartNanos = nowNanos;
        intervalBusyNanos = 0;
    }
}
