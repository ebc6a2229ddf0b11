package io.quorate.coordinator;

import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.coordinator.rollout.GroupGateway;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Calls the primary that was last observed, so that a group without one costs a rollout no time. */
record PrimaryGateway(Function<String, Optional<GroupMember>> findPrimary, AdminClient client) implements GroupGateway {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    @Override
    public boolean hasPrimary(String group) {
        return findPrimary.apply(group).isPresent();
    }

    @Override
    public <Q> GroupMigration callPrimary(String group, Endpoint<Q, GroupMigration> endpoint, Q request) {
        GroupMember primary = findPrimary
                .apply(group)
                .orElseThrow(
                        () -> new OperationException(OperationException.Kind.UNREACHABLE, "the group has no primary"));
        return client.call(primary.httpAddress(), endpoint, request, REQUEST_TIMEOUT);
    }
}
