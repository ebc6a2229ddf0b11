package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.migration.GroupMigration;

/** How a rollout reaches the primaries of its groups. */
public interface GroupGateway {
    /** Returns whether {@code group} had a primary when it was last observed. */
    boolean hasPrimary(String group);

    /** Makes one attempt with a short timeout; the next round repeats a call that failed. */
    <Q> GroupMigration callPrimary(String group, Endpoint<Q, GroupMigration> endpoint, Q request);
}
