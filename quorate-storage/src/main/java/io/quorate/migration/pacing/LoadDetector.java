package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells whether a node has enough requests for their latencies to be a continuous signal. Thread-safe. */
final class LoadDetector {
    private static final long WINDOW_NANOS = SECONDS.toNanos(1);
    private static final int MIN_REQUESTS_PER_WINDOW = 100;
    /** Outlasts the gap of a failover. */
    private static final long HOLD_NANOS = SECONDS.toNanos(3);

    private long windowStartNanos = System.nanoTime();
    private long loadEndNanos = windowStartNanos;
    private long requestCount;

    synchronized void recordRequests(long count, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            requestCount = 0;
        }
        requestCount += count;
        if (requestCount >= MIN_REQUESTS_PER_WINDOW) {
            loadEndNanos = nowNanos + HOLD_NANOS;
        }
    }

    synchronized boolean isLoaded(long nowNanos) {
        return nowNanos - loadEndNanos < 0;
    }
}
