package io.quorate.sql.overload;

/**
 * What one kind of statement did during one interval.
 *
 * @param admittedCount the new transactions that were admitted
 * @param completedCount the statements, refused ones included, whose delays {@code totalDelayNanos} sums
 */
record LoadSample(
        long durationNanos,
        long admittedCount,
        long refusedCount,
        long completedCount,
        long totalDelayNanos,
        long maxDelayNanos) {
    long getMeanDelayNanos() {
        return totalDelayNanos / Math.max(1, completedCount);
    }

    /** Returns the mean number of statements that were waiting or running, by Little's law. */
    double getConcurrency() {
        return (double) totalDelayNanos / durationNanos;
    }

    double getAdmittedPerSecond() {
        return admittedCount * 1e9 / durationNanos;
    }
}
