package io.quorate.node.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Records latencies once, for both a cumulative Prometheus histogram and the p99 of the most recent interval. */
final class LatencyRecorder implements Collector {
    private static final long MAX_LATENCY_MICROS = 60_000_000;
    private static final long MIN_INTERVAL_NANOS = 500_000_000;
    private static final double[] BUCKET_BOUNDS_SECONDS = {
        0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, Double.POSITIVE_INFINITY
    };

    record Sample(double ratePerSecond, @Nullable Double p99Millis) {}

    private final String name;
    private final String help;
    private final Recorder recorder = new Recorder(MAX_LATENCY_MICROS, 2);
    private final long[] bucketCounts = new long[BUCKET_BOUNDS_SECONDS.length];
    private double sumSeconds;
    private Histogram interval = recorder.getIntervalHistogram();
    private long intervalStartNanos = System.nanoTime();
    private Sample sample = new Sample(0, null);

    LatencyRecorder(String name, String help) {
        this.name = name;
        this.help = help;
    }

    void recordLatency(long latencyNanos) {
        recorder.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_LATENCY_MICROS));
    }

    /** Ends the current interval unless it has only just started, and describes the last complete one. */
    synchronized Sample getSample() {
        long elapsedNanos = System.nanoTime() - intervalStartNanos;
        if (elapsedNanos >= MIN_INTERVAL_NANOS) {
            interval = recorder.getIntervalHistogram(interval);
            intervalStartNanos += elapsedNanos;
            interval.recordedValues().forEach(this::addToBuckets);
            long count = interval.getTotalCount();
            sample = new Sample(
                    count * 1e9 / elapsedNanos, count == 0 ? null : interval.getValueAtPercentile(99) / 1000.0);
        }
        return sample;
    }

    @Override
    public synchronized HistogramSnapshot collect() {
        getSample();
        return HistogramSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(BUCKET_BOUNDS_SECONDS, bucketCounts))
                        .sum(sumSeconds)
                        .build())
                .build();
    }

    private void addToBuckets(HistogramIterationValue value) {
        double seconds = value.getValueIteratedTo() / 1e6;
        int searchResult = Arrays.binarySearch(BUCKET_BOUNDS_SECONDS, seconds);
        bucketCounts[searchResult >= 0 ? searchResult : -searchResult - 1] += value.getCountAtValueIteratedTo();
        sumSeconds += seconds * value.getCountAtValueIteratedTo();
    }
}
