package io.quorate.store;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Spaces the replies to large commits while compactions are behind, so that a bulk load runs at their speed and leaves no
 * backlog (journal/bulk-load-backlog.md). Small commits and apply never wait. Thread-safe.
 */
final class BulkWriteLimiter {
    private static final int MIN_COMMIT_BYTES = 16 << 10;
    static final long MAX_DELAY_NANOS = SECONDS.toNanos(2);
    /** A compaction is due at 4 files, and 2 more usually arrive while it runs. */
    private static final int MIN_LEVEL_0_FILE_COUNT = 7;

    private static final double MAX_BYTES_PER_SECOND = 48 << 20;
    private static final double MIN_BYTES_PER_SECOND = 4 << 20;
    private static final double FILES_PER_RATE_HALVING = 2;

    private volatile int level0FileCount;
    private long nextReplyNanos = System.nanoTime();

    /** Records the file count of the fullest level 0. */
    void setLevel0FileCount(int fileCount) {
        level0FileCount = fileCount;
    }

    /** Returns the earliest time of the reply to a commit of {@code byteCount} bytes, in nanoseconds after {@code nowNanos}. */
    long reserveReplyDelay(int byteCount, long nowNanos) {
        int excessFileCount = level0FileCount - MIN_LEVEL_0_FILE_COUNT;
        if (byteCount < MIN_COMMIT_BYTES || excessFileCount < 0) {
            return 0;
        }
        double bytesPerSecond = Math.max(
                MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND * Math.pow(0.5, excessFileCount / FILES_PER_RATE_HALVING));
        synchronized (this) {
            long delayNanos = Math.clamp(nextReplyNanos - nowNanos, 0, MAX_DELAY_NANOS);
            nextReplyNanos = nowNanos + delayNanos + (long) (byteCount / bytesPerSecond * SECONDS.toNanos(1));
            return delayNanos;
        }
    }
}
