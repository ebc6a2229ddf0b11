package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import java.util.List;
import java.util.Optional;

/**
 * Compares the stored outcome of a task with its group's own record. They differ after a restore of the group, and after
 * a start, revert or retry that this rollout did not make.
 */
record OutcomeVerifier(GroupGateway gateway, Rollout rollout) {
    /** Returns {@code task} as its group has it, or nothing if the group does not answer. */
    Optional<GroupTask> verifyOutcome(GroupTask task, GroupTask.Outcome outcome, NodeStatus primary) {
        try {
            return Optional.of(compareWithGroup(task, outcome, task.isGroupRestored(primary))
                    .handleGroupRestore(primary)
                    .withRestoreId(primary.getRestoreId()));
        } catch (OperationException e) {
            return Optional.empty();
        }
    }

    /** Admits the pending {@code task} if its group has started it, and otherwise returns it unchanged. */
    GroupTask verifyPendingTask(GroupTask task, NodeStatus primary) {
        try {
            GroupMigration migration = fetchMigration(task);
            return hasSameRequest(migration) && migration.attempt() >= task.attempt() ? task.admit(primary) : task;
        } catch (OperationException e) {
            return task;
        }
    }

    private GroupMigration fetchMigration(GroupTask task) {
        return gateway.callPrimary(task.group(), MigrationApi.SHOW, new MigrationApi.ShowRequest(rollout.getId()));
    }

    private boolean hasSameRequest(GroupMigration migration) {
        MigrationRequest expected = rollout.migration();
        return migration.hasChange(rollout.getKind(), expected.statement())
                && migration.database().equals(expected.database());
    }

    private GroupTask compareWithGroup(GroupTask task, GroupTask.Outcome outcome, boolean restored) {
        try {
            GroupMigration migration = fetchMigration(task);
            if (outcome.lastAttempt() == 0 && !hasSameRequest(migration)) {
                // The id belongs to another migration of the group.
                return task;
            }
            // The stored error may be that of a refused retry, which the group has no record of.
            boolean sameRollback = migration.state() == GroupMigration.State.ROLLED_BACK
                    && outcome.state() == migration.state()
                    && migration.attempt() == outcome.lastAttempt();
            return sameRollback ? task : task.adoptMigration(migration);
        } catch (OperationException e) {
            if (e.getKind() != OperationException.Kind.NOT_FOUND) {
                throw e;
            }
            return restored
                            && outcome.lastAttempt() > 0
                            && !hasRemovedRecord(task.group(), outcome)
                            && !lacksRevertedMigration(task.group())
                    ? task.withOutcome(GroupTask.Outcome.createUnstarted(
                            0, "the group was restored to a state before this migration", outcome.startedAt()))
                    : task;
        }
    }

    /** Returns whether {@code group} has the result of this revert because it lacks the original change too. */
    private boolean lacksRevertedMigration(String group) {
        String revertedId = rollout.revertedId();
        // Every second revert applies the change again.
        if (revertedId == null || rollout.origin().revertCount() % 2 == 0) {
            return false;
        }
        return gateway.callPrimary(group, MigrationApi.LIST, Empty.INSTANCE).migrations().stream()
                .noneMatch(migration -> migration.id().equals(revertedId));
    }

    /** Returns whether the history of {@code group} is full of migrations, most of them later than {@code outcome}. */
    private boolean hasRemovedRecord(String group, GroupTask.Outcome outcome) {
        List<GroupMigration> history =
                gateway.callPrimary(group, MigrationApi.LIST, Empty.INSTANCE).migrations();
        return history.size() >= MigrationApi.MAX_RETAINED_MIGRATION_COUNT
                && history.get(history.size() / 2).startedAt().isAfter(outcome.startedAt());
    }
}
