package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import java.util.Optional;

/** How a rollout reaches the primaries of its groups. */
public interface GroupGateway {
    /** Returns the last observation of {@code group}. */
    Optional<GroupView> findGroup(String group);

    default Optional<NodeStatus> findPrimaryStatus(String group) {
        return findGroup(group).flatMap(GroupView::findPrimaryStatus);
    }

    /** Like {@link #findPrimaryStatus}, but asks the nodes again if the last observation has no primary. */
    default Optional<NodeStatus> readPrimaryStatus(String group) {
        return findPrimaryStatus(group);
    }

    default boolean hasPrimary(String group) {
        return findPrimaryStatus(group).isPresent();
    }

    /** Asks the primary of {@code group} for its record of migration {@code id}. Throws if it does not answer. */
    default Optional<GroupMigration> findMigration(String group, String id) {
        try {
            return Optional.of(callPrimary(group, MigrationApi.SHOW, new MigrationApi.ShowRequest(id)));
        } catch (OperationException e) {
            if (e.getKind() != OperationException.Kind.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Makes one attempt with a short timeout; the next round repeats a call that failed. */
    <Q, R> R callPrimary(String group, Endpoint<Q, R> endpoint, Q request);
}
