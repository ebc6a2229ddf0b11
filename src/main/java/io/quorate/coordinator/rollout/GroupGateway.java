package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import java.util.Optional;

/** How a rollout reaches the primaries of its groups. */
public interface GroupGateway {
    /** Returns the last observation of {@code group}. */
    Optional<GroupView> findGroup(String group);

    default Optional<NodeStatus> findPrimaryStatus(String group) {
        return findGroup(group).flatMap(GroupView::findPrimaryStatus);
    }

    default boolean hasPrimary(String group) {
        return findPrimaryStatus(group).isPresent();
    }

    /** Makes one attempt with a short timeout; the next round repeats a call that failed. */
    <Q, R> R callPrimary(String group, Endpoint<Q, R> endpoint, Q request);
}
