package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.platform.HostLoad;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits groups while the hosts of their nodes have spare processors and disks (journal/rollouts.md). Load is counted in
 * processors, and a build at full speed counts as one. Used for one round.
 */
final class HostBudget {
    private static final double MAX_STALLED_FRACTION = 0.5;
    private static final HostLoad UNKNOWN_LOAD = new HostLoad(2, 2, 0);

    /** A shorter build ends before it shows in the next samples of its host, so it counts in proportion. */
    private static final double FULL_LOAD_SECONDS = 2;

    /** Bounds the builds of a host, each of which needs memory. */
    private static final double MIN_BUILD_LOAD = 0.02;

    /** The time until a host's reported load includes a new build. */
    private static final double SAMPLING_DELAY_SECONDS = 3;

    private record HostDemand(String host, HostLoad load, int nodeCount) {}

    private final Map<String, Double> sampledLoads = new HashMap<>();
    private final Map<String, Double> unsampledLoads = new HashMap<>();

    /** The hosts that a group waits for. Later groups with smaller builds must not keep them occupied. */
    private final Set<String> awaitedHosts = new HashSet<>();

    /** Returns the load of one node's build. */
    static double computeBuildLoad(MigrationApi.@Nullable Estimate estimate, long maxRowsPerSecond) {
        if (estimate == null) {
            return 1;
        }
        return estimate.buildSeconds() == 0
                ? 0
                : Math.max(
                        MIN_BUILD_LOAD,
                        estimate.buildSeconds()
                                / Math.max(FULL_LOAD_SECONDS, estimate.computeSeconds(maxRowsPerSecond)));
    }

    void addRunningGroup(GroupView group, double buildLoad, double elapsedSeconds) {
        addLoad(elapsedSeconds > SAMPLING_DELAY_SECONDS ? sampledLoads : unsampledLoads, listDemands(group), buildLoad);
    }

    /** Reserves the load of {@code group} if it fits. A busy minority of its nodes does not delay it, since it cuts over without them. */
    boolean tryAdmitGroup(GroupView group, double buildLoad) {
        List<HostDemand> demands = listDemands(group);
        int unloadedNodeCount = demands.stream()
                .filter(demand -> fitsWithin(demand, buildLoad, computeCapacity(demand)))
                .mapToInt(HostDemand::nodeCount)
                .sum();
        boolean admitted = unloadedNodeCount >= group.getMajoritySize()
                && demands.stream()
                        .allMatch(demand ->
                                fitsWithin(demand, buildLoad, demand.load().processorCount()));
        if (admitted) {
            addLoad(unsampledLoads, demands, buildLoad);
        } else {
            demands.stream()
                    .filter(demand -> !fitsWithin(demand, buildLoad, computeCapacity(demand)))
                    .forEach(demand -> awaitedHosts.add(demand.host()));
        }
        return admitted;
    }

    private double computeCapacity(HostDemand demand) {
        return demand.load().stalledFraction() > MAX_STALLED_FRACTION || awaitedHosts.contains(demand.host())
                ? 1
                : Math.max(
                        1,
                        sampledLoads.getOrDefault(demand.host(), 0.0)
                                + demand.load().spareProcessorCount());
    }

    /** A host without a build at full speed always takes a group, so that a rollout never stops. */
    private boolean fitsWithin(HostDemand demand, double buildLoad, double capacity) {
        double load = sampledLoads.getOrDefault(demand.host(), 0.0) + unsampledLoads.getOrDefault(demand.host(), 0.0);
        return buildLoad == 0 || load < 1 || load + demand.nodeCount() * buildLoad <= capacity;
    }

    private static void addLoad(Map<String, Double> loads, List<HostDemand> demands, double buildLoad) {
        demands.forEach(demand -> loads.merge(demand.host(), demand.nodeCount() * buildLoad, Double::sum));
    }

    private static List<HostDemand> listDemands(GroupView group) {
        Map<String, HostDemand> demands = new HashMap<>();
        for (GroupView.NodeView node : group.nodes()) {
            if (node.status() != null) {
                String host = node.member().peerAddress().host();
                HostLoad load =
                        Objects.requireNonNullElse(node.status().resources().hostLoad(), UNKNOWN_LOAD);
                demands.merge(
                        host,
                        new HostDemand(host, load, 1),
                        (known, _) -> new HostDemand(host, load, known.nodeCount() + 1));
            }
        }
        return List.copyOf(demands.values());
    }
}
