package io.quorate.workload.bench;

import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.NodeUsage;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Samples the resources of each node once a second, if the benchmark controls the processes. Thread-safe. */
public final class UsageSampler {
    /** The use of one node before and during a migration, and its peaks over the whole run. */
    public record Summary(
            String node,
            double coresBefore,
            double coresDuring,
            double writtenMibPerSecondBefore,
            double writtenMibPerSecondDuring,
            long peakResidentBytes,
            long peakFileBytes) {
        String formatText() {
            return "%s: %.1f then %.1f cores, %.0f then %.0f MiB/s written; peak memory %d MiB, peak files %d MiB"
                    .formatted(
                            node,
                            coresBefore,
                            coresDuring,
                            writtenMibPerSecondBefore,
                            writtenMibPerSecondDuring,
                            peakResidentBytes >> 20,
                            peakFileBytes >> 20);
        }
    }

    private final TargetGroup group;
    private final Map<String, NavigableMap<Long, NodeUsage>> samplesByNode = new ConcurrentSkipListMap<>();

    UsageSampler(TargetGroup group) {
        this.group = group;
    }

    void startSampling(Tasks tasks) {
        group.findNodeControl()
                .ifPresent(control -> group.getAdmin().listNodeIds().forEach(nodeId -> {
                    NavigableMap<Long, NodeUsage> samples = new ConcurrentSkipListMap<>();
                    samplesByNode.put(nodeId, samples);
                    tasks.start("usage-" + nodeId, () -> {
                        while (tasks.isRunning()) {
                            samples.put(Timing.getNanos(), control.measureUsage(nodeId));
                            Timing.sleep(Duration.ofSeconds(1));
                        }
                    });
                }));
    }

    List<Summary> summarize(TimeRange before, TimeRange during) {
        List<Summary> summaries = new ArrayList<>();
        samplesByNode.forEach((nodeId, samples) -> summaries.add(new Summary(
                nodeId,
                computeRate(samples, before, NodeUsage::cpuMillis) / 1000,
                computeRate(samples, during, NodeUsage::cpuMillis) / 1000,
                computeRate(samples, before, NodeUsage::writtenBytes) / (1 << 20),
                computeRate(samples, during, NodeUsage::writtenBytes) / (1 << 20),
                samples.values().stream()
                        .mapToLong(NodeUsage::residentBytes)
                        .max()
                        .orElse(0),
                samples.values().stream().mapToLong(NodeUsage::fileBytes).max().orElse(0))));
        return summaries;
    }

    /** Returns the increase of {@code counter} in a second. An interval in which the process restarted adds nothing. */
    private static double computeRate(
            NavigableMap<Long, NodeUsage> samples, TimeRange range, ToLongFunction<NodeUsage> counter) {
        SortedMap<Long, NodeUsage> selected = samples.subMap(range.startNanos(), range.endNanos());
        long[] values = selected.values().stream().mapToLong(counter).toArray();
        long increase = IntStream.range(1, values.length)
                .mapToLong(index -> Math.max(0, values[index] - values[index - 1]))
                .sum();
        return values.length < 2 ? 0 : increase / Timing.toSeconds(selected.lastKey() - selected.firstKey());
    }
}
