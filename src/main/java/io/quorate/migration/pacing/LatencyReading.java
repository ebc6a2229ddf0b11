package io.quorate.migration.pacing;

/**
 * The samples of one interval.
 *
 * @param excessFraction the share above {@code limitNanos}, from 0 to 1
 * @param overloadFraction the share above a limit that a slower build can keep
 */
public record LatencyReading(long limitNanos, double excessFraction, double overloadFraction) {
    private static final double PRIORITY_WEIGHT = 0.25;

    /** Returns the reading for a node whose build should gain on those of the others. */
    public LatencyReading relaxForPriority() {
        double fraction = PRIORITY_WEIGHT * overloadFraction;
        return new LatencyReading(limitNanos, fraction, fraction);
    }
}
