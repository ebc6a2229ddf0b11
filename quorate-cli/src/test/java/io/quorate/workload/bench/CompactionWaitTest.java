package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.group.MetricValues;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CompactionWaitTest {
    @Test
    void waitsOnlyForNodesThatReportPendingBytes() {
        Map<String, Double> pendingBytesByNode = Map.of("idle", 0.0, "compacting", 1.0);
        CompactionWait wait = new CompactionWait(
                nodeId -> Optional.ofNullable(pendingBytesByNode.get(nodeId))
                        .map(bytes -> new MetricValues(Map.of(CompactionCheck.PENDING_BYTES_METRIC, bytes))),
                _ -> 0);

        assertThat(wait.pollCompactingNodes(List.of("idle", "compacting", "unreachable")))
                .containsExactly("compacting");
    }

    @Test
    void waitsForReleaseWithoutMetricUntilItStopsWriting() {
        AtomicLong writtenBytes = new AtomicLong();
        CompactionWait wait = new CompactionWait(_ -> Optional.of(MetricValues.EMPTY), _ -> writtenBytes.get());
        List<String> nodeIds = List.of("g1-n1");

        assertThat(wait.pollCompactingNodes(nodeIds)).isEqualTo(nodeIds);
        writtenBytes.addAndGet(CompactionWait.MAX_IDLE_WRITTEN_BYTES + 1);
        assertThat(wait.pollCompactingNodes(nodeIds)).isEqualTo(nodeIds);
        writtenBytes.addAndGet(CompactionWait.MAX_IDLE_WRITTEN_BYTES);
        assertThat(wait.pollCompactingNodes(nodeIds)).isEmpty();
    }
}
