package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.time.InstantSource;

/**
 * Pauses long builds periodically, so that each {@link LatencySignal} gets a new baseline as the load changes. The
 * pauses follow the wall clock, so those of all nodes and of all groups on a host coincide. Not thread-safe.
 */
final class BaselinePauses {
    private static final long INTERVAL_MILLIS = Duration.ofMinutes(2).toMillis();
    private static final long PAUSE_NANOS = LatencySignal.WINDOW_NANOS + MILLISECONDS.toNanos(200);
    private static final long MIN_BUILD_NANOS = Duration.ofMinutes(1).toNanos();

    private final InstantSource clock;
    private long buildStartNanos = System.nanoTime();
    private long lastCallNanos = buildStartNanos;

    BaselinePauses(InstantSource clock) {
        this.clock = clock;
    }

    /** Returns the rest of the current pause, or 0. A build calls it continually. */
    long pollRemainingNanos(long nowNanos) {
        if (nowNanos - lastCallNanos > PAUSE_NANOS) {
            buildStartNanos = nowNanos;
        }

        lastCallNanos = nowNanos;
        return nowNanos - buildStartNanos < MIN_BUILD_NANOS
                ? 0
                : Math.max(0, PAUSE_NANOS - MILLISECONDS.toNanos(clock.millis() % INTERVAL_MILLIS));
    }
}
