package io.quorate.replication.health;

import org.jspecify.annotations.Nullable;

/**
 * Derives a node's delays from a timer on its replication thread. That thread calls {@link #recordTick}, and one other
 * thread {@link #takeSample}; neither waits for the other.
 */
public final class DelayMeter {
    /** A stall begins about 10 ms before the tick that it delays, so this corresponds to a wait of 25 ms. */
    private static final long TOLERATED_LATENESS_MICROS = 15_000;

    private record Totals(long elapsedMicros, long delayedMicros, long syncAgeMicros, long syncTickCount) {}

    private final long periodMicros;
    private volatile Totals totals = new Totals(0, 0, 0, 0);
    private Totals sampledTotals = totals;

    /** Each tick is due {@code periodMicros} after the previous one has run. */
    public DelayMeter(long periodMicros) {
        this.periodMicros = periodMicros;
    }

    /**
     * Records a tick that came {@code elapsedMicros} after the previous one.
     *
     * @param busyMicros the part of that time in which the thread ran or the garbage collector had paused it
     * @param syncAgeMicros the age of the log's running fsync, or 0 if there is none
     */
    public void recordTick(long elapsedMicros, long busyMicros, long syncAgeMicros) {
        long excessMicros = elapsedMicros - periodMicros - TOLERATED_LATENESS_MICROS;
        // A pause of the process also ages the fsync.
        boolean countsSync = syncAgeMicros > 0 && excessMicros <= 0;
        Totals previous = totals;
        totals = new Totals(
                previous.elapsedMicros + elapsedMicros,
                previous.delayedMicros + Math.max(0, excessMicros - busyMicros),
                previous.syncAgeMicros + (countsSync ? syncAgeMicros : 0),
                previous.syncTickCount + (countsSync ? 1 : 0));
    }

    /** Returns the sample of the ticks since the previous one, or null if there was no tick. */
    public @Nullable HealthSample takeSample(long readMicros, HealthSample.Load load) {
        Totals start = sampledTotals;
        Totals end = totals;
        if (end.elapsedMicros == start.elapsedMicros) {
            return null;
        }
        sampledTotals = end;
        // On average, a tick finds an fsync half done.
        return new HealthSample(
                100 * (end.delayedMicros - start.delayedMicros) / (end.elapsedMicros - start.elapsedMicros),
                2 * (end.syncAgeMicros - start.syncAgeMicros) / Math.max(1, end.syncTickCount - start.syncTickCount),
                readMicros,
                load);
    }
}
