package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Spaces out work by its cost in time, for any number of threads. Thread-safe. */
final class RateLimiter {
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    private static final long CREDIT_NANOS = MILLISECONDS.toNanos(Integer.getInteger("probe.credit", 20));

    private long availableNanos = System.nanoTime();

    /**
     * Reserves {@code costNanos} and returns the nanoseconds to sleep. Sleeps are few and long, because the scheduler
     * tends to wake a thread on a processor that is busy.
     */
    synchronized long reserve(long costNanos, long nowNanos) {
        long delayNanos = Math.max(availableNanos - nowNanos, -CREDIT_NANOS) + costNanos;
        availableNanos = nowNanos + delayNanos;
        return delayNanos < BURST_NANOS ? 0 : delayNanos;
    }
}
