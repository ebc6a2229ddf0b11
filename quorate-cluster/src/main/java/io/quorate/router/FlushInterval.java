package io.quorate.router;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses for how long one connection to a busy node collects requests before it sends them (journal/request-batching.md).
 * Packets and wake-ups are half of what a short request costs that node. Not thread-safe.
 */
final class FlushInterval {
    /** Intervals are powers of two, so that the connections of a process send at the same moments. */
    static final int MAX_NANOS = 1 << 21;

    /** A shorter one saves less than its timer costs. */
    static final int MIN_NANOS = 1 << 18;

    static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

    /** With fewer requests in progress, none would share a packet. */
    private static final int MIN_CONCURRENCY = 3;

    /** A few long queries must not count as many concurrent ones. */
    private static final long MAX_COUNTED_NANOS = 4L * MAX_NANOS;

    private long windowStartNanos;
    private long totalLatencyNanos;
    private long minLatencyNanos = Long.MAX_VALUE;
    private int intervalNanos;

    FlushInterval(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Records the time from handing a request to the connection until its response. */
    void recordResponse(long latencyNanos) {
        totalLatencyNanos += Math.min(latencyNanos, MAX_COUNTED_NANOS);
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    }

    /** Returns 0, or the interval for the next request: at most the time that the fastest recent one took without it. */
    int computeNanos(long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= WINDOW_NANOS) {
            // A request waits for up to one interval at each end, which must not make the interval grow.
            long allowedNanos =
                    Math.max(minLatencyNanos - 2L * intervalNanos, Math.min(minLatencyNanos, intervalNanos));
            intervalNanos = totalLatencyNanos < MIN_CONCURRENCY * windowNanos || allowedNanos < MIN_NANOS
                    ? 0
                    : (int) Long.highestOneBit(Math.min(allowedNanos, MAX_NANOS));
            windowStartNanos = nowNanos;
            totalLatencyNanos = 0;
            minLatencyNanos = Long.MAX_VALUE;
        }
        return intervalNanos;
    }
}
