package io.quorate.workload.bench;

import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.WritePhaseHistogram;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.GroupAdmin;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls the traced writes of every node, because a killed primary loses them. Thread-safe. */
final class WritePhaseSampler {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private record Sample(long nanos, NodeApi.WritePhases phases) {}

    /** The writes that one node answered in {@code range}. */
    private record Interval(TimeRange range, WritePhaseHistogram writes) {}

    private final Map<String, Sample> lastSamplesByNode = new ConcurrentHashMap<>();
    private final Queue<Interval> intervals = new ConcurrentLinkedQueue<>();

    void startSampling(GroupAdmin admin, Tasks tasks) {
        for (String nodeId : admin.listNodeIds()) {
            tasks.start("write-phases-" + nodeId, () -> {
                while (tasks.isRunning()) {
                    admin.findWritePhases(nodeId).ifPresent(phases -> recordSample(nodeId, Timing.getNanos(), phases));
                    Timing.sleep(POLL_INTERVAL);
                }
            });
        }
    }

    void recordSample(String nodeId, long nanos, NodeApi.WritePhases phases) {
        Sample previous = lastSamplesByNode.put(nodeId, new Sample(nanos, phases));
        if (previous != null && previous.phases().instanceId() == phases.instanceId()) {
            WritePhaseHistogram writes =
                    phases.histogram().subtractHistogram(previous.phases().histogram());
            if (writes.countWrites() > 0) {
                intervals.add(new Interval(new TimeRange(previous.nanos(), nanos), writes));
            }
        }
    }

    /** Covers the intervals that lie within {@code range}. Returns null if they have no traced write. */
    @Nullable
    WriteBreakdown summarize(TimeRange range, TimeRange... excluded) {
        return WriteBreakdown.computeBreakdown(intervals.stream()
                        .filter(interval -> range.contains(interval.range().startNanos())
                                && range.contains(interval.range().endNanos())
                                && Stream.of(excluded).noneMatch(interval.range()::overlaps))
                        .map(Interval::writes)
                        .reduce(WritePhaseHistogram.EMPTY, WritePhaseHistogram::addHistogram))
                .orElse(null);
    }
}
