package io.quorate.coordinator;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.coordinator.monitor.FleetMonitor;
import io.quorate.coordinator.rollout.GroupGateway;
import java.time.Duration;
import java.util.Optional;

/** Calls the primary that was last observed, so that a group without one costs a rollout no time. */
record PrimaryGateway(FleetMonitor monitor, AdminClient client) implements GroupGateway {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    @Override
    public Optional<GroupView> findGroup(String group) {
        return monitor.findGroup(group);
    }

    @Override
    public Optional<NodeStatus> readPrimaryStatus(String group) {
        return findPrimaryStatus(group).or(() -> monitor.readCurrentGroup(group).findPrimaryStatus());
    }

    @Override
    public <Q, R> R callPrimary(String group, Endpoint<Q, R> endpoint, Q request) {
        GroupMember primary = monitor.findPrimary(group)
                .orElseThrow(
                        () -> new OperationException(OperationException.Kind.UNREACHABLE, "the group has no primary"));
        return client.call(primary.httpAddress(), endpoint, request, REQUEST_TIMEOUT);
    }
}
