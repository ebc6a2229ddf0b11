package io.quorate.store;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Tells whether reads through the page cache would often wait for the disk (journal/suspended-statements.md). While they
 * do not, it times a sample of them. While they do, statements bypass the page cache, so it times probes instead: reads
 * that repeat a miss through that cache. Thread-safe; concurrent samples may overwrite each other.
 */
final class DiskReadDetector {
    private static final int READS_PER_SAMPLE = 16;

    /** A read from the page cache takes a fraction of this, unless its thread is preempted. */
    private static final long SLOW_READ_NANOS = 150_000;

    private static final long PROBE_INTERVAL_NANOS = 20_000_000;
    private static final double SMOOTHING_WEIGHT = 1.0 / 128;

    /** Of all reads. The row cache answers some of them, so the slow fraction of the probes is at least as high. */
    private static final double ENTRY_FRACTION = 0.1;

    private static final double EXIT_FRACTION = 0.02;

    private record State(double slowFraction, boolean diskBound) {}

    private final BooleanSupplier diskReadPoll;
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile State state = new State(0, false);
    private volatile long lastProbeNanos = System.nanoTime() - PROBE_INTERVAL_NANOS;

    /** {@code diskReadPoll} rules out reads that are slow only because the processors are saturated. */
    DiskReadDetector(BooleanSupplier diskReadPoll) {
        this.diskReadPoll = diskReadPoll;
    }

    static boolean shouldSample() {
        return ThreadLocalRandom.current().nextInt(READS_PER_SAMPLE) == 0;
    }

    /** Ignores the reads of a disk-bound store, which are those of long statements and not typical. */
    void recordSample(long readNanos) {
        if (!isDiskBound()) {
            recordRead(readNanos > SLOW_READ_NANOS && diskReadPoll.getAsBoolean());
        }
    }

    /** Returns whether a probe is due. {@link #finishProbe} must then follow. */
    boolean tryStartProbe(long nowNanos) {
        if (nowNanos - lastProbeNanos < PROBE_INTERVAL_NANOS || !isProbing.compareAndSet(false, true)) {
            return false;
        }
        lastProbeNanos = nowNanos;
        return true;
    }

    void finishProbe(long readNanos) {
        recordRead(readNanos > SLOW_READ_NANOS && diskReadPoll.getAsBoolean());
        isProbing.set(false);
    }

    private void recordRead(boolean isSlow) {
        State previous = state;
        double slowFraction = previous.slowFraction() + SMOOTHING_WEIGHT * ((isSlow ? 1 : 0) - previous.slowFraction());
        state = new State(slowFraction, slowFraction > (previous.diskBound() ? EXIT_FRACTION : ENTRY_FRACTION));
    }

    /** Continues from the state before a restart, which probes then confirm or end. */
    void assumeDiskBound() {
        state = new State(ENTRY_FRACTION, true);
    }

    boolean isDiskBound() {
        return state.diskBound();
    }
}
