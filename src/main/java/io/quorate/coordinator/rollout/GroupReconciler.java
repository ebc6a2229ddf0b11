package io.quorate.coordinator.rollout;

import io.quorate.cluster.OperationException;
import io.quorate.cluster.OperationException.Kind;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one admitted group the requests that make its migration match its task.
 *
 * <p>Every request is idempotent or is tied to the task's attempt, so duplicates from another coordinator cannot start
 * a migration twice or cancel a later attempt. A late pause or throttle is corrected in the next round.
 */
record GroupReconciler(GroupGateway gateway, Rollout rollout, GroupTask task) {
    sealed interface Result {}

    record Observed(GroupMigration migration) implements Result {}

    /** The group refused to start this attempt, and would refuse again. */
    record Rejected(String reason) implements Result {}

    record Unavailable(String reason) implements Result {}

    /** The task is paused, and the group has not started this attempt. */
    record Deferred() implements Result {}

    Result reconcileGroup() {
        GroupMigration migration;
        try {
            migration = ensureAttemptStarted();
        } catch (OperationException e) {
            boolean permanent =
                    e.getKind() == Kind.REFUSED || e.getKind() == Kind.INVALID || e.getKind() == Kind.NOT_FOUND;
            return permanent ? new Rejected(e.getMessage()) : new Unavailable(e.getMessage());
        }
        if (migration == null) {
            return new Deferred();
        }
        try {
            for (Action action : listMissingControls(migration)) {
                migration = sendControl(rollout.getId(), action, migration.attempt());
            }
        } catch (OperationException e) {
            // A refusal means that the migration has just ended, which the next round observes.
            if (e.getKind() != Kind.REFUSED) {
                return new Unavailable(e.getMessage());
            }
        }
        return new Observed(migration);
    }

    /** Returns null instead of starting a paused task, because a metadata-only change would cut over at once. */
    private @Nullable GroupMigration ensureAttemptStarted() {
        boolean deferred = task.controls().paused() && !task.controls().cancelled();
        GroupMigration migration;
        try {
            migration =
                    gateway.callPrimary(task.group(), MigrationApi.SHOW, new MigrationApi.ShowRequest(rollout.getId()));
        } catch (OperationException e) {
            if (e.getKind() != Kind.NOT_FOUND) {
                throw e;
            }
            return deferred ? null : startMigration();
        }
        MigrationRequest expected = rollout.migration();
        if (rollout.revertedId() == null
                && !(migration.statement().equals(expected.statement())
                        && migration.database().equals(expected.database()))) {
            // The group decides whether its migration with this id is the same one, and refuses if it is not.
            migration = startMigration();
        }
        if (migration.state() != State.ROLLED_BACK || migration.attempt() >= task.attempt()) {
            return migration;
        }
        return deferred ? null : sendControl(rollout.getId(), Action.RETRY, migration.attempt());
    }

    /** A cancelled task is started too, postponed: the group's record of it makes a delayed start request harmless. */
    private GroupMigration startMigration() {
        GroupTask.Controls controls = task.controls();
        boolean postponed = controls.postponeCutOver() || controls.cancelled();
        if (rollout.revertedId() != null) {
            return gateway.callPrimary(
                    task.group(),
                    MigrationApi.CONTROL,
                    new MigrationApi.ControlRequest(
                            rollout.revertedId(),
                            Action.REVERT,
                            0,
                            0,
                            new MigrationApi.RevertOptions(controls.maxRowsPerSecond(), postponed)));
        }
        MigrationRequest request = rollout.migration();
        return gateway.callPrimary(
                task.group(),
                MigrationApi.START,
                new MigrationRequest(
                        request.id(),
                        request.database(),
                        request.statement(),
                        postponed,
                        controls.maxRowsPerSecond(),
                        request.onConflict()));
    }

    private List<Action> listMissingControls(GroupMigration migration) {
        GroupTask.Controls controls = task.controls();
        if (migration.state().isFinished() || migration.attempt() > task.attempt()) {
            return List.of();
        }
        if (controls.cancelled()) {
            return List.of(Action.CANCEL);
        }
        List<Action> actions = new ArrayList<>();
        if (controls.maxRowsPerSecond() != migration.maxRowsPerSecond()) {
            actions.add(Action.THROTTLE);
        }
        if (controls.paused() != (migration.state() == State.PAUSED)) {
            actions.add(controls.paused() ? Action.PAUSE : Action.RESUME);
        }
        if (!controls.postponeCutOver() && migration.postponeCutOver()) {
            actions.add(Action.COMPLETE);
        }
        return actions;
    }

    private GroupMigration sendControl(String id, Action action, int expectedAttempt) {
        return gateway.callPrimary(
                task.group(),
                MigrationApi.CONTROL,
                new MigrationApi.ControlRequest(id, action, task.controls().maxRowsPerSecond(), expectedAttempt));
    }
}
