package io.quorate.node.metrics;

import static java.util.stream.Collectors.toMap;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.quorate.base.WritePhase;
import io.quorate.base.WriteTrace;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.WritePhaseHistogram;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Traces a random sample of the statements, and sums the phases of the writes among them. Thread-safe. */
public final class WriteTracer implements MultiCollector {
    private static final int STATEMENTS_PER_TRACE = 8;
    private static final long MIN_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Sums {
        private final Map<WritePhase, Long> phaseNanos = new EnumMap<>(WritePhase.class);
        private long count;

        WritePhaseHistogram.Bucket createBucket() {
            return new WritePhaseHistogram.Bucket(
                    count,
                    phaseNanos.entrySet().stream()
                            .collect(toMap(entry -> entry.getKey().getLabel(), Map.Entry::getValue)));
        }
    }

    private final long instanceId = ThreadLocalRandom.current().nextLong();
    private final WriteTrace.Clocks clocks;

    /** Guarded by itself, so that a scrape delays writes only while it copies the sums. */
    private final Map<Integer, Sums> sumsByBucket = new HashMap<>();

    private long windowEndNanos;
    private WritePhaseHistogram atWindowEnd = WritePhaseHistogram.EMPTY;
    private WritePhaseHistogram window = WritePhaseHistogram.EMPTY;

    public WriteTracer(WriteTrace.Clocks clocks) {
        this.clocks = clocks;
        windowEndNanos = clocks.getNanos();
        // The first use of the clocks links native functions, which would block an event loop.
        new WriteTrace(clocks).finishTrace();
    }

    /** Returns {@link WriteTrace#DISABLED} for most calls. */
    public WriteTrace startTrace() {
        return ThreadLocalRandom.current().nextInt(STATEMENTS_PER_TRACE) == 0
                ? new WriteTrace(clocks)
                : WriteTrace.DISABLED;
    }

    /** Ends the trace of a statement that has succeeded. */
    public void recordTrace(WriteTrace trace) {
        Map<WritePhase, Long> phaseNanos = trace.finishTrace();
        if (phaseNanos.isEmpty()) {
            return;
        }
        int bucketIndex = WritePhaseHistogram.computeBucketIndex(
                phaseNanos.values().stream().mapToLong(Long::longValue).sum());
        synchronized (sumsByBucket) {
            Sums sums = sumsByBucket.computeIfAbsent(bucketIndex, _ -> new Sums());
            sums.count++;
            phaseNanos.forEach((phase, nanos) -> sums.phaseNanos.merge(phase, nanos, Long::sum));
        }
    }

    public NodeApi.WritePhases readPhases() {
        Map<Integer, WritePhaseHistogram.Bucket> buckets = new HashMap<>();
        synchronized (sumsByBucket) {
            sumsByBucket.forEach((index, sums) -> buckets.put(index, sums.createBucket()));
        }
        return new NodeApi.WritePhases(instanceId, new WritePhaseHistogram(buckets));
    }

    @Override
    public synchronized MetricSnapshots collect() {
        WritePhaseHistogram histogram = readPhases().histogram();
        if (clocks.getNanos() - windowEndNanos >= MIN_WINDOW_NANOS) {
            windowEndNanos = clocks.getNanos();
            window = histogram.subtractHistogram(atWindowEnd);
            atWindowEnd = histogram;
        }
        Map<String, Double> slowestNanos = window.computeMeanNanos(WritePhaseHistogram.SLOWEST_SHARE);
        CounterSnapshot.Builder totals = CounterSnapshot.builder()
                .name("quorate_write_phase_seconds")
                .help("The time that the traced writes spent in a phase");
        GaugeSnapshot.Builder slowest = GaugeSnapshot.builder()
                .name("quorate_slowest_write_phase_seconds")
                .help("The mean time in a phase of the slowest 1% of the writes between recent scrapes");
        for (WritePhase phase : WritePhase.values()) {
            Labels labels = Labels.of("phase", phase.getLabel());
            long totalNanos = histogram.buckets().values().stream()
                    .mapToLong(bucket -> bucket.phaseNanos().getOrDefault(phase.getLabel(), 0L))
                    .sum();
            totals.dataPoint(new CounterDataPointSnapshot(totalNanos / 1e9, labels, null, 0));
            if (!slowestNanos.isEmpty()) {
                slowest.dataPoint(new GaugeDataPointSnapshot(
                        slowestNanos.getOrDefault(phase.getLabel(), 0.0) / 1e9, labels, null));
            }
        }
        CounterSnapshot count = CounterSnapshot.builder()
                .name("quorate_traced_writes")
                .help("The writes whose phases were measured")
                .dataPoint(new CounterDataPointSnapshot((double) histogram.countWrites(), Labels.EMPTY, null, 0))
                .build();
        return MetricSnapshots.of(totals.build(), slowest.build(), count);
    }
}
