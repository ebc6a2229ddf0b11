package io.quorate.workload.group;

import io.quorate.base.Parallel;
import io.quorate.cluster.Address;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupCreator;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A running group whose nodes each have a {@link NodeSupervisor}. */
public final class SupervisedGroup implements TargetGroup, NodeControl {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final RunningGroup group;
    private final Function<ProcessConfig, Address> supervisorAddresses;

    private SupervisedGroup(RunningGroup group, Function<ProcessConfig, Address> supervisorAddresses) {
        this.group = group;
        this.supervisorAddresses = supervisorAddresses;
    }

    /**
     * Erases every node and creates the group again, so that no run depends on an earlier one.
     *
     * @param isCold whether the run will call {@link #evictTableFiles}
     */
    public static SupervisedGroup recreateGroup(
            RunningGroup group, Function<ProcessConfig, Address> supervisorAddresses, boolean isCold) {
        SupervisedGroup supervised = new SupervisedGroup(group, supervisorAddresses);
        GroupAdmin admin = group.getAdmin();
        List<String> nodeIds = admin.listNodeIds();
        // Nothing is erased unless every supervisor answers.
        Parallel.mapAll(nodeIds, supervised::measureUsage);
        if (isCold) {
            nodeIds.forEach(nodeId -> supervised.callSupervisor(nodeId, NodeSupervisor.CHECK_EVICTION));
        }
        Parallel.runAll(nodeIds, nodeIds.size(), supervised::eraseDisk);
        Parallel.runAll(nodeIds, nodeIds.size(), supervised::startNode);
        Timing.waitUntil(
                "every node has started",
                TIMEOUT,
                () -> admin.readGroup().nodes().stream().allMatch(node -> node.hasState(NodeStatus.State.EMPTY)));
        GroupCreator.createGroup(admin.client(), admin.config(), TIMEOUT);
        return supervised;
    }

    @Override
    public GroupEndpoints getEndpoints() {
        return group.getEndpoints();
    }

    @Override
    public Optional<GroupAdmin> findAdmin() {
        return group.findAdmin();
    }

    @Override
    public Optional<NodeControl> findNodeControl() {
        return Optional.of(this);
    }

    @Override
    public void killNode(String nodeId) {
        callSupervisor(nodeId, NodeSupervisor.KILL);
    }

    @Override
    public void startNode(String nodeId) {
        callSupervisor(nodeId, NodeSupervisor.START);
    }

    @Override
    public void eraseDisk(String nodeId) {
        callSupervisor(nodeId, NodeSupervisor.ERASE);
    }

    @Override
    public NodeUsage measureUsage(String nodeId) {
        return callSupervisor(nodeId, NodeSupervisor.USAGE);
    }

    @Override
    public TableFiles.Eviction evictTableFiles(String nodeId) {
        return callSupervisor(nodeId, NodeSupervisor.EVICT);
    }

    private <R> R callSupervisor(String nodeId, Endpoint<Empty, R> endpoint) {
        GroupAdmin admin = getAdmin();
        return admin.client()
                .getAdminClient()
                .call(supervisorAddresses.apply(admin.getNode(nodeId)), endpoint, Empty.INSTANCE, TIMEOUT);
    }
}
