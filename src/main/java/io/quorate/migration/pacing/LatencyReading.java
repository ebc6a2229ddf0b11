package io.quorate.migration.pacing;

/**
 * The samples of one interval.
 *
 * @param excessFraction the share above {@code limitNanos}, from 0 to 1
 * @param overloadFraction the share so far above it that requests are queueing
 */
public record LatencyReading(long limitNanos, double excessFraction, double overloadFraction) {}
