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

    /** For a node that has lost time, as in a restart, and may be needed for the majority. */
    public LatencyReading keepOnlyOverload() {
        return Boolean.getBoolean("x.nobehind") ? this : new LatencyReading(limitNanos, overloadFraction, overloadFraction);
    }

    /** For a node on another host, whose build can delay writes only through what its own signals measure. */
    public LatencyReading keepOnlyBacklog() {
        return overloadFraction >= MIN_BACKLOG_FRACTION ? this : new LatencyReading(limitNanos, 0, 0);
    }
}
