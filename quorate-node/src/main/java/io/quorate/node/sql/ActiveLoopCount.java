package io.quorate.node.sql;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides how many event loops serve the clients (journal/event-loop-scaling.md). A few busy loops need fewer wake-ups
 * and cache misses for each statement than many idle ones. Thread-safe.
 */
final class ActiveLoopCount {
    /** With one loop, a slow statement would delay every client. */
    private static final int MIN_COUNT = Integer.getInteger("probe.loops", 2);

    /** Longer than a garbage collection and its backlog, which more loops would not shorten. */
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The demand on a saturated loop is unknown, like that on a new primary, so all loops become active. */
    private static final double SATURATED_UTILIZATION = 0.98;

    /** The mean of the active loops over at least {@link #GROWTH_INTERVAL_NANOS}. */
    private static final double GROWTH_UTILIZATION = 0.85;

    /**
     * The highest mean utilization that a decrease of the count may predict. The result is nearer 0.7, because a statement
     * costs less on a busier loop.
     */
    private static final double TARGET_UTILIZATION = 0.8;

    /** Lowers both utilizations while a migration runs, whose bursts would saturate the loops (journal/migration-bursts.md). */
    private static final double MIGRATION_HEADROOM = 0.2;

    /**
     * The same for a primary. A loop that is 80% busy needs four times a pause to work it off, which doubled the write p99
     * (journal/write-tail.md).
     */
    private static final double PRIMARY_HEADROOM = 0.3;

    /** The expected rise of the demand at the start of a migration, which adds work to each write and runs it uncompiled. */
    private static final double MIGRATION_START_FACTOR = 1.5;

    private static final long GROWTH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SHRINK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int maxCount;
    private final BooleanSupplier migrationDetector;
    private final BooleanSupplier primaryDetector;
    private volatile int count;
    private boolean wasMigrating;
    private boolean wasPrimary;

    /** The demand, in saturated loops, over the latest period of at least {@link #GROWTH_INTERVAL_NANOS}. */
    private double busyLoopCount;

    private long intervalStartNanos;
    private long intervalBusyNanos;

    ActiveLoopCount(int maxCount, BooleanSupplier migrationDetector, BooleanSupplier primaryDetector, long nowNanos) {
        this.primaryDetector = primaryDetector;
        this.maxCount = maxCount;
        this.migrationDetector = migrationDetector;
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
        if (intervalNanos >= GROWTH_INTERVAL_NANOS) {
            busyLoopCount = (double) intervalBusyNanos / intervalNanos;
        }
        boolean isMigrating = migrationDetector.getAsBoolean();
        boolean isPrimary = primaryDetector.getAsBoolean();
        double headroom = Math.max(isMigrating ? MIGRATION_HEADROOM : 0, isPrimary ? PRIMARY_HEADROOM : 0);
        if (utilization >= SATURATED_UTILIZATION || (isPrimary && !wasPrimary)) {
            startInterval(maxCount, nowNanos);
        } else if (isMigrating && !wasMigrating) {
            startInterval(
                    Math.clamp(computeRequiredCount(MIGRATION_START_FACTOR * busyLoopCount, headroom), count, maxCount),
                    nowNanos);
        } else if (intervalNanos >= GROWTH_INTERVAL_NANOS && busyLoopCount >= (GROWTH_UTILIZATION - headroom) * count) {
            startInterval(Math.min(count + 1, maxCount), nowNanos);
        } else if (intervalNanos >= SHRINK_INTERVAL_NANOS) {
            startInterval(Math.min(count, computeRequiredCount(busyLoopCount, headroom)), nowNanos);
        }
        wasMigrating = isMigrating;
        wasPrimary = isPrimary;
    }

    private static int computeRequiredCount(double demandLoopCount, double headroom) {
        return Math.max(MIN_COUNT, (int) Math.ceil(demandLoopCount / (TARGET_UTILIZATION - headroom)));
    }

    private void startInterval(int newCount, long nowNanos) {
        count = newCount;
        intervalStartNanos = nowNanos;
        intervalBusyNanos = 0;
    }
}
