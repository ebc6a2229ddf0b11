package io.quorate.workload.bench;

import io.quorate.base.Deadline;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.group.MetricValues;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Waits for the compactions that a bulk load leaves, which would otherwise raise the latency before a migration. */
final class CompactionWait {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Between two polls, of a node whose release has no metric of pending compactions. */
    static final long MAX_IDLE_WRITTEN_BYTES = 1 << 20;

    private final Function<String, Optional<MetricValues>> metricsOfNode;
    private final ToLongFunction<String> writtenBytesOfNode;
    private final Map<String, Long> writtenBytesByNode = new HashMap<>();

    CompactionWait(Function<String, Optional<MetricValues>> metricsOfNode, ToLongFunction<String> writtenBytesOfNode) {
        this.metricsOfNode = metricsOfNode;
        this.writtenBytesOfNode = writtenBytesOfNode;
    }

    /** Returns at once without the admin API. After {@link #TIMEOUT} or the run's deadline, the run continues. */
    static void waitForCompactions(TargetGroup group, BenchSettings settings) {
        if (group.findAdmin().isEmpty()) {
            return;
        }
        CompactionWait wait = new CompactionWait(
                group.getAdmin()::findMetrics,
                nodeId -> group.findNodeControl()
                        .map(control -> control.measureUsage(nodeId).writtenBytes())
                        .orElse(0L));
        List<String> nodeIds =
                group.getEndpoints().nodes().stream().map(SqlEndpoint::getName).toList();
        long startNanos = Timing.getNanos();
        boolean hasEnded = Deadline.after(settings.deadline().limitTimeout(TIMEOUT))
                .waitUntil(() -> wait.pollCompactingNodes(nodeIds).isEmpty(), POLL_INTERVAL);
        settings.log()
                .accept("the compactions of the bulk load %s after %.1f s"
                        .formatted(
                                hasEnded ? "ended" : "are still pending",
                                Timing.toSeconds(Timing.getNanos() - startNanos)));
    }

    /** Leaves out a node that does not answer. */
    List<String> pollCompactingNodes(List<String> nodeIds) {
        return nodeIds.stream().filter(this::pollIsCompacting).toList();
    }

    private boolean pollIsCompacting(String nodeId) {
        Optional<MetricValues> metrics = metricsOfNode.apply(nodeId);
        if (metrics.isEmpty()) {
            return false;
        }
        double pendingBytes = metrics.get().sumSeries(CompactionCheck.PENDING_BYTES_METRIC);
        if (!Double.isNaN(pendingBytes)) {
            return pendingBytes > 0;
        }
        long writtenBytes = writtenBytesOfNode.applyAsLong(nodeId);
        Long previousBytes = writtenBytesByNode.put(nodeId, writtenBytes);
        return previousBytes == null || writtenBytes - previousBytes > MAX_IDLE_WRITTEN_BYTES;
    }
}
