package io.quorate.store;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * Tells from the durations of a sample of point reads whether many of them wait for the disk. Thread-safe; concurrent
 * samples may overwrite each other.
 */
final class DiskReadDetector {
    private static final int READS_PER_SAMPLE = 16;

    /** A read from the page cache takes a fraction of this, unless its thread is preempted. */
    private static final long SLOW_READ_NANOS = 150_000;

    private static final double SMOOTHING_WEIGHT = 1.0 / 128;
    private static final double ENTRY_FRACTION = 0.3;
    private static final double EXIT_FRACTION = 0.15;

    private record State(double slowFraction, boolean diskBound) {}

    private final BooleanSupplier diskReadPoll;
    private volatile State state = new State(0, false);

    /** {@code diskReadPoll} rules out reads that are slow only because the processors are saturated. */
    DiskReadDetector(BooleanSupplier diskReadPoll) {
        this.diskReadPoll = diskReadPoll;
    }

    static boolean shouldSample() {
        return ThreadLocalRandom.current().nextInt(READS_PER_SAMPLE) == 0;
    }

    void recordSample(long readNanos) {
        boolean isSlow = readNanos > SLOW_READ_NANOS && diskReadPoll.getAsBoolean();
        State previous = state;
        double slowFraction = previous.slowFraction() + SMOOTHING_WEIGHT * ((isSlow ? 1 : 0) - previous.slowFraction());
        state = new State(slowFraction, slowFraction > (previous.diskBound() ? EXIT_FRACTION : ENTRY_FRACTION));
    }

    boolean isDiskBound() {
        return state.diskBound();
    }
}
