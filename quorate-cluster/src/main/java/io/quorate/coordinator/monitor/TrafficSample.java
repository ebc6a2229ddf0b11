package io.quorate.coordinator.monitor;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The traffic of some groups at one time: total rates, and the latencies and lag of the worst node. */
public record TrafficSample(
        Instant time,
        long writesPerSecond,
        long readsPerSecond,
        @Nullable Double writeP99Millis,
        @Nullable Double readP99Millis,
        @Nullable Double lagSeconds) {
    static TrafficSample summarizeGroups(Instant time, List<GroupView> groups) {
        List<NodeStatus> nodes =
                groups.stream().flatMap(group -> group.listStatuses().stream()).toList();
        return new TrafficSample(
                time,
                Math.round(nodes.stream()
                        .mapToDouble(node -> node.traffic().writesPerSecond())
                        .sum()),
                Math.round(nodes.stream()
                        .mapToDouble(node -> node.traffic().readsPerSecond())
                        .sum()),
                findMaximum(nodes, node -> node.traffic().writeP99Millis()),
                findMaximum(nodes, node -> node.traffic().readP99Millis()),
                findMaximum(nodes, NodeStatus::applyLagSeconds));
    }

    private static @Nullable Double findMaximum(
            List<NodeStatus> nodes, Function<NodeStatus, @Nullable Double> getValue) {
        return nodes.stream()
                .map(getValue)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null);
    }
}
