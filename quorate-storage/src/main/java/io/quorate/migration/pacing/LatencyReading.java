package io.quorate.migration.pacing;

/**
 * The samples of one interval.
 *
 * @param excessFraction the share above {@code limitNanos}, from 0 to 1
 * @param overloadFraction the share so far above it that requests are queueing
 */
public record LatencyReading(long limitNanos, double excessFraction, double overloadFraction) {
    /** A single stall of a busy machine can delay a smaller share of one interval's requests. */
    private static final double MIN_BACKLOG_FRACTION = 0.25;

    /** Bounds the effect of a signal that has no limit relative to the time before the build. */
    private static final double MAX_INDIRECT_EXCESS = 0.02;

    /** Returns a reading that lowers a budget slowly, and delays its growth only briefly. */
    LatencyReading limitExcess() {
        return new LatencyReading(limitNanos, Math.min(excessFraction, MAX_INDIRECT_EXCESS), overloadFraction);
    }

    boolean showsBacklog() {
        return overloadFraction >= MIN_BACKLOG_FRACTION;
    }

    /** For a node on another host, whose build can delay writes only through what its own signals measure. */
    public LatencyReading keepOnlyBacklog() {
        return showsBacklog() ? limitExcess() : new LatencyReading(limitNanos, 0, 0);
    }
}
