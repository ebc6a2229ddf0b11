package io.quorate.cluster.admin;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Traced writes, grouped by their duration, with the time that each group spent in each phase.
 *
 * @param buckets by {@link #computeBucketIndex}; none is empty
 */
public record WritePhaseHistogram(Map<Integer, Bucket> buckets) {
    public static final WritePhaseHistogram EMPTY = new WritePhaseHistogram(Map.of());

    /** The share of the writes that count as the slowest. */
    public static final double SLOWEST_SHARE = 0.01;

    private static final int BUCKETS_PER_DOUBLING = 4;

    /** The keys of {@code phaseNanos} are the labels of the phases. */
    public record Bucket(long count, Map<String, Long> phaseNanos) {
        Bucket addMultiple(Bucket other, int factor) {
            Map<String, Long> sums = new HashMap<>(phaseNanos);
            other.phaseNanos.forEach((phase, nanos) -> sums.merge(phase, factor * nanos, Long::sum));
            return new Bucket(count + factor * other.count, sums);
        }
    }

    public static int computeBucketIndex(long durationNanos) {
        return (int) (BUCKETS_PER_DOUBLING * Math.log((double) Math.max(1, durationNanos)) / Math.log(2));
    }

    public long countWrites() {
        return buckets.values().stream().mapToLong(Bucket::count).sum();
    }

    public WritePhaseHistogram addHistogram(WritePhaseHistogram other) {
        return addMultiple(other, 1);
    }

    /** Returns the writes that were added since {@code earlier}, which must be of the same process. */
    public WritePhaseHistogram subtractHistogram(WritePhaseHistogram earlier) {
        return addMultiple(earlier, -1);
    }

    /**
     * Returns the mean nanoseconds in each phase of the slowest {@code share} of the writes, or nothing without writes.
     * The bucket at the boundary counts in proportion.
     */
    public Map<String, Double> computeMeanNanos(double share) {
        double selectedCount = share * (double) countWrites();
        double remainingCount = selectedCount;
        Map<String, Double> means = new HashMap<>();
        NavigableMap<Integer, Bucket> descending = new TreeMap<>(Collections.reverseOrder());
        descending.putAll(buckets);
        for (Bucket bucket : descending.values()) {
            double takenCount = Math.min(remainingCount, (double) bucket.count());
            double weight = takenCount / (double) bucket.count() / selectedCount;
            bucket.phaseNanos().forEach((phase, nanos) -> means.merge(phase, weight * nanos, Double::sum));
            remainingCount -= takenCount;
        }
        return means;
    }

    private WritePhaseHistogram addMultiple(WritePhaseHistogram other, int factor) {
        Map<Integer, Bucket> sums = new HashMap<>(buckets);
        other.buckets.forEach((index, bucket) -> sums.put(
                index, sums.getOrDefault(index, new Bucket(0, Map.of())).addMultiple(bucket, factor)));
        sums.values().removeIf(bucket -> bucket.count() == 0);
        return new WritePhaseHistogram(sums);
    }
}
