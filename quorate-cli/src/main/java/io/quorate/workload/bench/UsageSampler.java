package io.quorate.workload.bench;

import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.MetricValues;
import io.quorate.workload.group.NodeUsage;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Samples the resources of each node once a second, if the benchmark controls the processes. Thread-safe. */
public final class UsageSampler {
    /**
     * The use of one node before and during a migration, and its peaks over the whole run. The figures of compactions are
     * null for a release without their metrics.
     */
    public record Summary(
            String node,
            double coresBefore,
            double coresDuring,
            double writtenMibPerSecondBefore,
            double writtenMibPerSecondDuring,
            DiskReads diskReadsBefore,
            DiskReads diskReadsDuring,
            long peakResidentBytes,
            long peakFileBytes,
            @Nullable Long peakPendingCompactionBytes,
            @Nullable Long peakLevel0Files) {
        String formatText() {
            return "%s: %.1f then %.1f cores, %.0f then %.0f MiB/s written; peak memory %d MiB, peak files %d MiB%s%n    before: %s; during: %s"
                    .formatted(
                            node,
                            coresBefore,
                            coresDuring,
                            writtenMibPerSecondBefore,
                            writtenMibPerSecondDuring,
                            peakResidentBytes >> 20,
                            peakFileBytes >> 20,
                            peakPendingCompactionBytes == null
                                    ? ""
                                    : ", peak compaction backlog %d MiB and %d level-0 files"
                                            .formatted(peakPendingCompactionBytes >> 20, peakLevel0Files),
                            diskReadsBefore.formatText(),
                            diskReadsDuring.formatText());
        }
    }

    /** {@code metrics} is empty if the node did not answer. */
    record Sample(NodeUsage usage, MetricValues metrics) {
        double countRequests() {
            return metrics.sumSeries(WRITE_COUNT_METRIC) + metrics.sumSeries(READ_COUNT_METRIC);
        }

        double getDeviceCounter(ToLongFunction<NodeUsage.DeviceReads> counter) {
            NodeUsage.DeviceReads device = usage.device();
            return device == null ? Double.NaN : (double) counter.applyAsLong(device);
        }
    }

    private static final String WRITE_COUNT_METRIC = "quorate_write_duration_seconds_count";
    private static final String READ_COUNT_METRIC = "quorate_read_duration_seconds_count";

    private final TargetGroup group;
    private final Map<String, NavigableMap<Long, Sample>> samplesByNode = new ConcurrentSkipListMap<>();

    UsageSampler(TargetGroup group) {
        this.group = group;
    }

    void startSampling(Tasks tasks) {
        group.findNodeControl()
                .ifPresent(control -> group.getAdmin().listNodeIds().forEach(nodeId -> {
                    NavigableMap<Long, Sample> samples = new ConcurrentSkipListMap<>();
                    samplesByNode.put(nodeId, samples);
                    tasks.startOnPlatformThread("usage-" + nodeId, () -> {
                        while (tasks.isRunning()) {
                            samples.put(
                                    Timing.getNanos(),
                                    new Sample(
                                            control.measureUsage(nodeId),
                                            group.getAdmin()
                                                    .findMetrics(nodeId)
                                                    .orElse(MetricValues.EMPTY)
                                                    .retainSums(
                                                            WRITE_COUNT_METRIC,
                                                            READ_COUNT_METRIC,
                                                            CompactionCheck.PENDING_BYTES_METRIC,
                                                            CompactionCheck.LEVEL_0_FILES_METRIC)));
                            Timing.sleep(Duration.ofSeconds(1));
                        }
                    });
                }));
    }

    List<Summary> summarize(TimeRange before, TimeRange during) {
        List<Summary> summaries = new ArrayList<>();
        samplesByNode.forEach((nodeId, samples) -> summaries.add(new Summary(
                nodeId,
                computeRate(samples, before, sample -> sample.usage().cpuMillis()) / 1000,
                computeRate(samples, during, sample -> sample.usage().cpuMillis()) / 1000,
                computeRate(samples, before, sample -> sample.usage().writtenBytes()) / (1 << 20),
                computeRate(samples, during, sample -> sample.usage().writtenBytes()) / (1 << 20),
                computeDiskReads(samples, before),
                computeDiskReads(samples, during),
                Objects.requireNonNullElse(
                        findPeak(samples, sample -> sample.usage().residentBytes()), 0L),
                Objects.requireNonNullElse(
                        findPeak(samples, sample -> sample.usage().fileBytes()), 0L),
                findPeak(samples, sample -> sample.metrics().sumSeries(CompactionCheck.PENDING_BYTES_METRIC)),
                findPeak(samples, sample -> sample.metrics().sumSeries(CompactionCheck.LEVEL_0_FILES_METRIC)))));
        return summaries;
    }

    Map<String, DiskReads> summarizeDiskReads(TimeRange range) {
        Map<String, DiskReads> readsByNode = new TreeMap<>();
        samplesByNode.forEach((nodeId, samples) -> readsByNode.put(nodeId, computeDiskReads(samples, range)));
        return readsByNode;
    }

    static DiskReads computeDiskReads(NavigableMap<Long, Sample> samples, TimeRange range) {
        return DiskReads.computeReads(
                computeRate(samples, range, Sample::countRequests),
                computeRate(samples, range, sample -> sample.usage().readBytes()),
                computeRate(samples, range, sample -> sample.getDeviceCounter(NodeUsage.DeviceReads::count)),
                computeRate(samples, range, sample -> sample.getDeviceCounter(NodeUsage.DeviceReads::bytes)));
    }

    private static @Nullable Long findPeak(NavigableMap<Long, Sample> samples, ToDoubleFunction<Sample> gauge) {
        OptionalDouble peak = samples.values().stream()
                .mapToDouble(gauge)
                .filter(Double::isFinite)
                .max();
        return peak.isPresent() ? Math.round(peak.getAsDouble()) : null;
    }

    /**
     * Returns the increase of {@code counter} in a second. An interval in which the process restarted adds nothing, and a
     * sample in which the counter is NaN is left out. A range with fewer than two samples extends to the nearest ones.
     */
    private static double computeRate(
            NavigableMap<Long, Sample> samples, TimeRange range, ToDoubleFunction<Sample> counter) {
        NavigableMap<Long, Double> known = new TreeMap<>();
        samples.forEach((nanos, sample) -> known.put(nanos, counter.applyAsDouble(sample)));
        known.values().removeIf(value -> !Double.isFinite(value));
        if (known.isEmpty()) {
            return 0;
        }
        NavigableMap<Long, Double> selected = known.subMap(range.startNanos(), true, range.endNanos(), false);
        // The time in which the node was down counts for every counter, so that their ratios are right.
        SortedMap<Long, ?> timed = samples.subMap(range.startNanos(), range.endNanos());
        if (selected.size() < 2) {
            long firstNanos = Objects.requireNonNullElse(known.floorKey(range.startNanos()), known.firstKey());
            Long lastNanos = known.ceilingKey(Math.max(range.endNanos(), firstNanos + 1));
            selected = known.subMap(firstNanos, true, Objects.requireNonNullElse(lastNanos, known.lastKey()), true);
            timed = selected;
        }
        double[] values =
                selected.values().stream().mapToDouble(Double::doubleValue).toArray();
        double increase = IntStream.range(1, values.length)
                .mapToDouble(index -> Math.max(0, values[index] - values[index - 1]))
                .sum();
        return values.length < 2 ? 0 : increase / Timing.toSeconds(timed.lastKey() - timed.firstKey());
    }
}
