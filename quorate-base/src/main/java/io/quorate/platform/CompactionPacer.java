package io.quorate.platform;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Computes the rate at which flushes and compactions may write (journal/build-pacing.md). The nodes of a group apply the
 * same writes, so their bursts coincide, and no majority avoids them. Not thread-safe.
 *
 * <p>During and just after a migration, and while the bursts delay the log's fsyncs, the rate is a floor that follows the applied bytes.
 * The floor grows for as long as it is used up, so it spreads the work and cannot accumulate a backlog.
 */
public final class CompactionPacer {
    public static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;

    private static final double MIN_BYTES_PER_SECOND = 32 << 20;
    private static final double MIN_WRITE_AMPLIFICATION = 3;
    /** A delay makes the compactions of a bulk load write more (journal/disk-scheduler.md). */
    private static final double BULK_APPLIED_BYTES_PER_SECOND = 24 << 20;

    private static final long AVERAGING_NANOS = SECONDS.toNanos(1);
    private static final long FLOOR_DOUBLING_NANOS = SECONDS.toNanos(30);
    /** In a steady state, the floor is used up for two thirds of the time. */
    private static final int FLOOR_DECAY_RATIO = 2;

    /** The compactions that a migration has deferred become due together, while the new layout's caches are cold. */
    private static final long MIGRATION_HOLD_NANOS = SECONDS.toNanos(30);

    private static final double SATURATED_SHARE = 0.7;
    private static final long RATE_DOUBLING_NANOS = SECONDS.toNanos(3);
    private static final long IDLE_RATE_DOUBLING_NANOS = MILLISECONDS.toNanos(500);
    private static final double DECREASE_FACTOR = 0.6;
    private static final double SLOW_SYNC_RATIO = 2;
    private static final long SLOW_SYNC_DELAY_NANOS = MILLISECONDS.toNanos(2);
    /** A mean would soon accept the latency that a long backlog causes. */
    private static final long LOWEST_SYNC_DOUBLING_NANOS = SECONDS.toNanos(120);

    /**
     * What happened in about 100 ms.
     *
     * @param appliedBytes added to the memtables
     * @param writtenBytes by flushes and compactions
     * @param meanSyncNanos of the log's fsyncs, or 0 if there was none
     */
    public record Interval(long lengthNanos, long appliedBytes, long writtenBytes, long meanSyncNanos) {}

    private double bytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
    private double appliedBytesPerSecond;
    private double lowestSyncNanos = Double.POSITIVE_INFINITY;
    private long saturatedNanos;
    private long remainingHoldNanos;
    private boolean isAtFloor;

    /** Returns the bytes per second for the next interval. */
    public long computeRate(Interval interval, boolean hasMigration) {
        long lengthNanos = Math.clamp(interval.lengthNanos(), 1, AVERAGING_NANOS);
        double seconds = Math.max(1, interval.lengthNanos()) / 1e9;
        double writtenBytesPerSecond = interval.writtenBytes() / seconds;
        appliedBytesPerSecond +=
                (interval.appliedBytes() / seconds - appliedBytesPerSecond) * lengthNanos / AVERAGING_NANOS;
        if (writtenBytesPerSecond < SATURATED_SHARE * bytesPerSecond) {
            saturatedNanos = Math.max(0, saturatedNanos - FLOOR_DECAY_RATIO * lengthNanos);
        } else if (isAtFloor) {
            saturatedNanos += lengthNanos;
        }
        boolean isSyncSlow = recordSyncLatency(interval.meanSyncNanos(), lengthNanos);
        remainingHoldNanos = hasMigration ? MIGRATION_HOLD_NANOS : Math.max(0, remainingHoldNanos - lengthNanos);

        double nextRate;
        if (appliedBytesPerSecond >= BULK_APPLIED_BYTES_PER_SECOND) {
            nextRate = UNLIMITED_BYTES_PER_SECOND;
        } else if (interval.meanSyncNanos() == 0) {
            nextRate = bytesPerSecond * computeGrowth(lengthNanos, IDLE_RATE_DOUBLING_NANOS);
        } else if (remainingHoldNanos > 0) {
            nextRate = 0;
        } else if (isSyncSlow && writtenBytesPerSecond > 0) {
            nextRate = DECREASE_FACTOR * Math.min(bytesPerSecond, writtenBytesPerSecond);
        } else {
            nextRate = bytesPerSecond * computeGrowth(lengthNanos, RATE_DOUBLING_NANOS);
        }
        double floor = computeFloor();
        isAtFloor = nextRate <= floor;
        bytesPerSecond = Math.min((double) UNLIMITED_BYTES_PER_SECOND, Math.max(floor, nextRate));
        return (long) bytesPerSecond;
    }

    private double computeFloor() {
        return Math.max(MIN_BYTES_PER_SECOND, MIN_WRITE_AMPLIFICATION * appliedBytesPerSecond)
                * computeGrowth(saturatedNanos, FLOOR_DOUBLING_NANOS);
    }

    /** Returns whether {@code meanNanos} is far above the lowest recent mean. */
    private boolean recordSyncLatency(long meanNanos, long lengthNanos) {
        if (meanNanos > 0) {
            lowestSyncNanos = Math.min(
                    (double) meanNanos, lowestSyncNanos * computeGrowth(lengthNanos, LOWEST_SYNC_DOUBLING_NANOS));
        }
        return meanNanos > SLOW_SYNC_RATIO * lowestSyncNanos + SLOW_SYNC_DELAY_NANOS;
    }

    private static double computeGrowth(long elapsedNanos, long doublingNanos) {
        return Math.pow(2, (double) elapsedNanos / doublingNanos);
    }
}
