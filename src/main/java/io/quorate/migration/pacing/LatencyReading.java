package io.quorate.migration.pacing;

/** The share of the samples of one interval that exceeded {@code limitNanos}, from 0 to 1. */
public record LatencyReading(long limitNanos, double excessFraction) {}
