package io.quorate.platform;

import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the mean of one disk latency in each interval with its baseline. Any thread may record samples, and one
 * thread at a time finishes intervals.
 */
final class MeanLatency {
    private static final double TOLERATED_RATIO = 1.25;
    private static final double QUIET_WEIGHT = 0.05;

    /** Small, because only the low readings of a busy period count, which would soon leave the lowest of them. */
    private static final double BUSY_WEIGHT = 0.005;

    /** While paced work runs, the baseline needs about 17 s to rise 30 times, in which an overloaded disk can recover. */
    private static final double MAX_RISE_FACTOR = 1.02;

    private static final double OVERLOAD_RATIO = 4;
    private static final double OVERLOAD_DELAY_NANOS = 4_000_000;

    enum State {
        IDLE,
        NORMAL,
        SLOW,
        OVERLOADED;

        boolean isSlow() {
            return this == SLOW || this == OVERLOADED;
        }
    }

    private final LongAdder sumNanos = new LongAdder();
    private final LongAdder sampleCount = new LongAdder();
    private double baselineNanos;
    private long intervalCount;
    private double meanNanos;

    void recordSample(long nanos) {
        sumNanos.add(nanos);
        sampleCount.increment();
    }

    /** Returns the mean of the last finished interval, or 0 if it had no sample. */
    long getMeanNanos() {
        return (long) meanNanos;
    }

    /** The baseline rises only if {@code isQuiet}, which means that the paced work is at its floor or below. */
    State finishInterval(boolean isQuiet, boolean hasPacedWork, double toleratedDelayNanos) {
        long count = sampleCount.sumThenReset();
        if (count == 0) {
            meanNanos = 0;
            return State.IDLE;
        }
        meanNanos = (double) sumNanos.sumThenReset() / count;
        intervalCount++;
        if (isQuiet || intervalCount == 1 || meanNanos < baselineNanos) {
            double weight = Math.max(1.0 / intervalCount, isQuiet ? QUIET_WEIGHT : BUSY_WEIGHT);
            double maxNanos = hasPacedWork && intervalCount > 1 ? MAX_RISE_FACTOR * baselineNanos : meanNanos;
            baselineNanos =
                    Math.min(Math.max(maxNanos, baselineNanos), baselineNanos + weight * (meanNanos - baselineNanos));
        }
        if (meanNanos > OVERLOAD_RATIO * baselineNanos + OVERLOAD_DELAY_NANOS) {
            return State.OVERLOADED;
        }
        return meanNanos > TOLERATED_RATIO * baselineNanos + toleratedDelayNanos ? State.SLOW : State.NORMAL;
    }
}
