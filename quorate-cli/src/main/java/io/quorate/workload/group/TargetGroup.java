package io.quorate.workload.group;

import io.quorate.base.OperationException;
import io.quorate.workload.client.GroupEndpoints;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** What a workload runs against: a temporary group, a group of a running cluster, or servers known only by address. */
public sealed interface TargetGroup extends AutoCloseable
        permits TargetGroup.Servers, RunningGroup, SupervisedGroup, TemporaryGroup {
    /** Servers that are addressed over SQL only, such as a MySQL primary and its replicas. */
    record Servers(GroupEndpoints endpoints) implements TargetGroup {
        @Override
        public GroupEndpoints getEndpoints() {
            return endpoints;
        }

        @Override
        public Optional<GroupAdmin> findAdmin() {
            return Optional.empty();
        }
    }

    GroupEndpoints getEndpoints();

    Optional<GroupAdmin> findAdmin();

    default GroupAdmin getAdmin() {
        return findAdmin()
                .orElseThrow(
                        () -> OperationException.ofInvalidInput("this benchmark needs the admin API; omit --servers"));
    }

    default Optional<NodeControl> findNodeControl() {
        return Optional.empty();
    }

    default NodeControl getNodeControl() {
        return findNodeControl()
                .orElseThrow(
                        () -> OperationException.ofInvalidInput(
                                "nodes are killed only in a temporary or supervised group; omit --cluster and --servers, or pass --supervised"));
    }

    default FaultInjector getFaultInjector() {
        throw OperationException.ofInvalidInput(
                "faults are injected only into a temporary group; omit --cluster and --servers");
    }

    /** Throws if the node's process is local and has exited. */
    default void checkNodeIsRunning(String nodeId) {}

    /** Returns the CPU time that each server process has used so far, if the processes are local. */
    default Map<String, Duration> readCpuTimes() {
        return Map.of();
    }

    @Override
    default void close() {}
}
