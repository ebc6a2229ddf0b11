package io.quorate.platform;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * Counts the processor time that a group of background threads was entitled to and did not get, and derives their
 * minimum priority from it (journal/processor-floors.md). Not thread-safe.
 */
final class ProcessorFloor {
    /** A thread that gets this share of the time in which it is runnable is not starved. */
    private static final double MIN_RUNNABLE_SHARE = 0.5;

    /** Threads that have had no work for this long have no backlog, so their deficit is discarded. */
    private static final long IDLE_RESET_NANOS = MILLISECONDS.toNanos(1000);

    enum Level {
        LOW,
        NORMAL,
        RAISED
    }

    private final double processorCount;
    private final long levelDeficitNanos;
    private long deficitNanos;
    private long idleNanos;

    /** The level rises by one for each {@code levelDeficit} that the threads lack of {@code processorCount}. */
    ProcessorFloor(double processorCount, Duration levelDeficit) {
        this.processorCount = processorCount;
        levelDeficitNanos = levelDeficit.toNanos();
    }

    /** Records an interval in which the threads ran for {@code processorNanos}, and the count of runnable ones at its end. */
    void recordInterval(long intervalNanos, long processorNanos, int runnableCount) {
        idleNanos = runnableCount > 0 ? 0 : idleNanos + intervalNanos;
        long entitledNanos = (long) (intervalNanos * Math.min(processorCount, MIN_RUNNABLE_SHARE * runnableCount));
        deficitNanos = idleNanos >= IDLE_RESET_NANOS
                ? 0
                : Math.clamp(deficitNanos + entitledNanos - processorNanos, 0, 3 * levelDeficitNanos);
    }

    Level getLevel() {
        return deficitNanos < levelDeficitNanos
                ? Level.LOW
                : deficitNanos < 2 * levelDeficitNanos ? Level.NORMAL : Level.RAISED;
    }
}
