package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.LossClassifier;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.UncheckedLossGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one admitted group the requests that make its migration match its task.
 *
 * <p>It first raises the group's {@link MigrationApi#FENCE fence} to the task's revision, so that the group rejects the
 * requests of every coordinator that has read an earlier one. Requests are also idempotent or tied to the task's attempt.
 */
record GroupReconciler(
        GroupGateway gateway, LossClassifier lossClassifier, Rollout rollout, GroupTask task, RolloutOrder order) {
    sealed interface Result {}

    record Observed(GroupMigration migration) implements Result {}

    /** The group has not started this attempt, and no request for it can succeed later. */
    record Rejected(String reason) implements Result {}

    record Unavailable(String reason) implements Result {}

    /** The group has not started this attempt, because it was restored, or the task is paused or has {@code waitReason}. */
    record Deferred(@Nullable String waitReason) implements Result {}

    /**
     * The group has a later revision than the task. Either the read of the rollout is outdated, and its update will fail, or
     * the stored revision must be raised, as after a restore of the coordinator group.
     */
    record Outdated(long groupRevision) implements Result {}

    Result reconcileGroup() {
        long revision = task.controls().revision();
        try {
            GroupMigration migration = findMigration();
            if (migration == null || migration.rolloutRevision() != revision) {
                long groupRevision = raiseFence(revision);
                if (groupRevision > revision) {
                    return new Outdated(groupRevision);
                }
                migration = findMigration();
            }
            return reconcileMigration(migration);
        } catch (OperationException e) {
            return new Unavailable(e.getMessage());
        }
    }

    private Result reconcileMigration(@Nullable GroupMigration found) {
        Result result;
        try {
            result = ensureAttemptStarted(found);
        } catch (OperationException e) {
            if (e.getKind() != Kind.REFUSED && e.getKind() != Kind.INVALID && e.getKind() != Kind.NOT_FOUND) {
                throw e;
            }
            // Another coordinator's copy of the request may succeed until the fence is raised.
            long groupRevision = raiseFence(task.controls().revision() + 1);
            return getAttempt(findMigration()) == getAttempt(found)
                    ? new Rejected(e.getMessage())
                    : new Outdated(Math.max(groupRevision, task.controls().revision()));
        }
        return result instanceof Observed(GroupMigration migration) ? new Observed(sendControls(migration)) : result;
    }

    private Result ensureAttemptStarted(@Nullable GroupMigration found) {
        if (found == null) {
            return startAttempt(this::startMigration);
        }
        MigrationRequest expected = rollout.migration();
        boolean sameRequest = found.hasChange(rollout.getKind(), expected.statement())
                && (rollout.revertedId() != null || found.database().equals(expected.database()));
        // The group decides whether its migration with this id is the same one, and refuses if it is not.
        GroupMigration migration = sameRequest ? found : startMigration();
        if (migration.state() != State.ROLLED_BACK || migration.attempt() >= task.attempt()) {
            return new Observed(migration);
        }
        // A retry cannot be postponed, so it could cut over before its cancellation.
        return task.controls().cancelled()
                ? new Rejected("cancelled before its start")
                : startAttempt(() -> sendControl(Action.RETRY, migration.attempt()));
    }

    private Result startAttempt(Supplier<GroupMigration> starter) {
        return findDeferral().orElseGet(() -> {
            checkDataLoss();
            return new Observed(starter.get());
        });
    }

    /** The group may not have answered the operator's command, and its table may have changed since. */
    private void checkDataLoss() {
        if (task.controls().acceptDataLoss()) {
            return;
        }
        UncheckedLossGuard.Primary primary = new UncheckedLossGuard.Primary() {
            @Override
            public <Q, R> R call(Endpoint<Q, R> endpoint, Q request) {
                return gateway.callPrimary(task.group(), endpoint, request);
            }
        };
        UncheckedLossGuard guard = new UncheckedLossGuard(primary, lossClassifier);
        MigrationRequest request = rollout.migration();
        if (rollout.revertedId() == null) {
            guard.checkStatement(request.id(), request.database(), request.statement());
        } else {
            guard.checkRevert(rollout.revertedId());
        }
    }

    /** A paused task is not started, because a metadata-only change would cut over at once. */
    private Optional<Result> findDeferral() {
        if (task.controls().cancelled()) {
            return Optional.empty();
        }
        return task.controls().paused() || isGroupRestored()
                ? Optional.of(new Deferred(null))
                : order.findWaitReason(task.group()).map(Deferred::new);
    }

    /** Requests the primary's status, because the last observation of the group may precede a restore. */
    private boolean isGroupRestored() {
        return task.isGroupRestored(gateway.callPrimary(task.group(), NodeApi.STATUS, Empty.INSTANCE));
    }

    private @Nullable GroupMigration findMigration() {
        return gateway.findMigration(task.group(), rollout.getId()).orElse(null);
    }

    private static int getAttempt(@Nullable GroupMigration migration) {
        return migration == null ? 0 : migration.attempt();
    }

    /** Returns the group's revision. */
    private long raiseFence(long revision) {
        return gateway.callPrimary(task.group(), MigrationApi.FENCE, new MigrationApi.Fence(rollout.getId(), revision))
                .revision();
    }

    /** A cancelled task is started too, postponed, so that its group has a record of the cancellation. */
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
                            new MigrationApi.RevertOptions(controls.maxRowsPerSecond(), postponed),
                            controls.acceptDataLoss(),
                            controls.revision(),
                            getExpectedRestoreId()));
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
                        request.onConflict(),
                        controls.acceptDataLoss(),
                        controls.revision(),
                        getExpectedRestoreId()));
    }

    private GroupMigration sendControls(GroupMigration observed) {
        List<Action> actions = listMissingControls(observed);
        // A restore pauses the migration. The round that observes the restore pauses the task too.
        if ((actions.contains(Action.RESUME) || actions.contains(Action.COMPLETE)) && isGroupRestored()) {
            return observed;
        }
        GroupMigration migration = observed;
        try {
            for (Action action : actions) {
                migration = sendControl(action, migration.attempt());
            }
        } catch (OperationException e) {
            // A refusal means that the migration has just ended, which the next round observes.
            if (e.getKind() != Kind.REFUSED) {
                throw e;
            }
        }
        return migration;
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

    private GroupMigration sendControl(Action action, int expectedAttempt) {
        return gateway.callPrimary(
                task.group(),
                MigrationApi.CONTROL,
                new MigrationApi.ControlRequest(
                        rollout.getId(),
                        action,
                        task.controls().maxRowsPerSecond(),
                        expectedAttempt,
                        null,
                        task.controls().acceptDataLoss(),
                        task.controls().revision(),
                        getExpectedRestoreId()));
    }

    private String getExpectedRestoreId() {
        return Objects.requireNonNullElse(task.restoreId(), MigrationApi.NO_RESTORE_ID);
    }
}
