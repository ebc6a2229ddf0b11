package io.quorate.replication.health;

import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one evaluation of the {@link HealthPolicy}.
 *
 * @param report null in the first seconds of a process
 * @param isRecentlySlow whether the node is slow or has been so recently, and should not become the primary
 * @param divertsReads whether routers should send reads to other replicas
 * @param handoverTargets the nodes to which this primary should hand over now, the healthiest first
 */
public record HealthDecision(
        @Nullable HealthReport report, boolean isRecentlySlow, boolean divertsReads, List<NodeId> handoverTargets) {
    public static final HealthDecision INITIAL = new HealthDecision(null, false, false, List.of());

    /** Returns {@code handoverTargets} with the most advanced builds first, because a primary builds slowest. */
    public List<NodeId> rankTargets(ReplicationStatus status) {
        Map<NodeId, Integer> buildSteps = new HashMap<>();
        status.replicas().forEach(replica -> buildSteps.put(replica.id(), replica.remainingBuildSteps()));
        List<NodeId> targets = new ArrayList<>(handoverTargets);
        targets.sort(Comparator.comparingInt(target -> buildSteps.getOrDefault(target, 0)));
        return targets;
    }

    public @Nullable Slowness getSlowness() {
        return report == null ? null : report.slowness();
    }
}
