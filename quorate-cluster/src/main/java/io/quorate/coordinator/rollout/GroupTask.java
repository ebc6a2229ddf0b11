package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.RevertState;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout requires of one group, and how far it has come.
 *
 * @param admitted whether the migration may have been started; recorded before the first request is sent
 * @param attempt the attempt that the group is to run
 * @param outcome null until that attempt has ended
 * @param restoreId the group's {@link NodeStatus#getRestoreId} at the submission, or when the task was last compared with it
 */
record GroupTask(
        String group,
        boolean admitted,
        int attempt,
        Controls controls,
        @Nullable Outcome outcome,
        @Nullable String restoreId) {
    /**
     * The operator's settings. Coordinators resend them until the group reports the same.
     *
     * @param restored whether a restore caused the pause
     * @param revision increases with each change, so that the group can reject the requests of an earlier one
     */
    record Controls(
            boolean paused,
            boolean restored,
            long maxRowsPerSecond,
            boolean postponeCutOver,
            boolean cancelled,
            boolean acceptDataLoss,
            long revision) {
        /** Supplies the revision that a coordinator of an earlier release does not store. */
        Controls {
            revision = Math.max(1, revision);
        }

        static Controls create(long maxRowsPerSecond, boolean postponeCutOver, boolean acceptDataLoss) {
            return new Controls(false, false, maxRowsPerSecond, postponeCutOver, false, acceptDataLoss, 1);
        }

        Controls applyControl(MigrationApi.ControlRequest request) {
            return replaceWith(
                    switch (request.action()) {
                        case PAUSE ->
                            new Controls(
                                    true,
                                    restored,
                                    maxRowsPerSecond,
                                    postponeCutOver,
                                    cancelled,
                                    acceptDataLoss,
                                    revision);
                        case RESUME ->
                            new Controls(
                                    false,
                                    false,
                                    maxRowsPerSecond,
                                    postponeCutOver,
                                    cancelled,
                                    acceptDataLoss,
                                    revision);
                        case THROTTLE ->
                            new Controls(
                                    paused,
                                    restored,
                                    request.maxRowsPerSecond(),
                                    postponeCutOver,
                                    cancelled,
                                    acceptDataLoss,
                                    revision);
                        case COMPLETE ->
                            new Controls(
                                    paused, restored, maxRowsPerSecond, false, cancelled, acceptDataLoss, revision);
                        case CANCEL, REVERT ->
                            new Controls(
                                    paused,
                                    restored,
                                    maxRowsPerSecond,
                                    postponeCutOver,
                                    true,
                                    acceptDataLoss,
                                    revision);
                        case RETRY ->
                            create(maxRowsPerSecond, postponeCutOver, acceptDataLoss || request.acceptDataLoss());
                    });
        }

        /** Returns {@code settings} with this revision if they are the same, and otherwise with the next one. */
        Controls replaceWith(Controls settings) {
            return equals(settings.withRevision(revision)) ? this : settings.withRevision(revision + 1);
        }

        Controls withRevision(long newRevision) {
            return new Controls(
                    paused, restored, maxRowsPerSecond, postponeCutOver, cancelled, acceptDataLoss, newRevision);
        }
    }

    /** {@code lastAttempt} is the last attempt that the group has a record of, or 0 if it has none. */
    record Outcome(
            State state,
            int lastAttempt,
            @Nullable String error,
            Instant startedAt,
            double elapsedSeconds,
            @Nullable Long schemaVersion,
            List<String> leftOutNodes,
            RevertState revertState) {
        /** Supplies the values that a coordinator of release 0.1.0 does not store. */
        Outcome {
            leftOutNodes = Objects.requireNonNullElse(leftOutNodes, List.of());
            revertState = Objects.requireNonNullElse(revertState, RevertState.IMPOSSIBLE);
        }

        static Outcome fromMigration(GroupMigration migration) {
            return new Outcome(
                    migration.state(),
                    migration.attempt(),
                    migration.error(),
                    migration.startedAt(),
                    migration.elapsedSeconds(),
                    migration.schemaVersion(),
                    migration.leftOutNodes(),
                    migration.revertState());
        }

        static Outcome createUnstarted(int lastAttempt, @Nullable String error, Instant time) {
            return new Outcome(State.ROLLED_BACK, lastAttempt, error, time, 0, null, List.of(), RevertState.IMPOSSIBLE);
        }
    }

    static GroupTask createPending(String group, Controls controls) {
        return new GroupTask(group, false, 1, controls, null, null);
    }

    boolean isPending() {
        return !admitted && outcome == null;
    }

    boolean isInProgress() {
        return admitted && outcome == null;
    }

    boolean hasEnded(State state) {
        return outcome != null && outcome.state() == state;
    }

    boolean isHalting() {
        return admitted && hasEnded(State.ROLLED_BACK);
    }

    /** Returns whether the group has cut over and has not reverted that. */
    boolean isInEffect() {
        return outcome != null && outcome.state() == State.COMPLETED && outcome.revertState() != RevertState.COMPLETED;
    }

    boolean isCompletedWithoutRevert() {
        return outcome != null && isInEffect() && outcome.revertState() != RevertState.STARTED;
    }

    GroupTask admit(NodeStatus primary) {
        return new GroupTask(group, true, attempt, controls, null, primary.getRestoreId());
    }

    /** Only for a paused task that its group has not started. */
    GroupTask withdrawAdmission() {
        return new GroupTask(group, false, attempt, controls, null, restoreId);
    }

    GroupTask withOutcome(Outcome newOutcome) {
        return new GroupTask(group, admitted, attempt, controls, newOutcome, restoreId);
    }

    /** Follows a retry that this rollout did not make, so that the controls apply to its attempt. */
    GroupTask adoptAttempt(int groupAttempt) {
        return new GroupTask(group, admitted, Math.max(attempt, groupAttempt), controls, outcome, restoreId);
    }

    GroupTask withRestoreId(@Nullable String newRestoreId) {
        return new GroupTask(group, admitted, attempt, controls, outcome, newRestoreId);
    }

    GroupTask withRevision(long revision) {
        return new GroupTask(group, admitted, attempt, controls.withRevision(revision), outcome, restoreId);
    }

    /** Ends the task without the group having started this attempt. */
    GroupTask abandon(String reason, Instant now) {
        return withOutcome(Outcome.createUnstarted(attempt - 1, reason, now)).withRevision(controls.revision() + 1);
    }

    /** Ends a pending task as the operator's cancellation does. */
    GroupTask cancel(String reason, Instant now) {
        return applyControl(new MigrationApi.ControlRequest("", MigrationApi.Action.CANCEL, 0), now)
                .abandon(reason, now);
    }

    /** Returns the task that follows the group's own record, which may differ from the stored outcome. */
    GroupTask adoptMigration(GroupMigration migration) {
        if (migration.state().isFinished()) {
            return withOutcome(Outcome.fromMigration(migration));
        }
        Controls current = new Controls(
                migration.state() == State.PAUSED,
                false,
                migration.maxRowsPerSecond(),
                migration.postponeCutOver(),
                isCancelledAfterStart(migration),
                controls.acceptDataLoss(),
                controls.revision() + 1);
        return new GroupTask(group, true, migration.attempt(), current, null, restoreId);
    }

    /** Returns whether the task was cancelled as pending although its group had started, as after a restore. */
    private boolean isCancelledAfterStart(GroupMigration migration) {
        return !admitted
                && controls.cancelled()
                && outcome != null
                && (controls.restored() || migration.startedAt().isBefore(outcome.startedAt()));
    }

    boolean isGroupRestored(NodeStatus primary) {
        return admitted && !Objects.equals(restoreId, primary.getRestoreId());
    }

    /** Pauses an unfinished task if its group was restored since the last comparison. */
    GroupTask handleGroupRestore(NodeStatus primary) {
        return isGroupRestored(primary) ? withRestoreId(primary.getRestoreId()).pauseAfterRestore() : this;
    }

    /** Pauses this pending task once for each change of its group's restore id. */
    GroupTask handleRestoreBeforeAdmission(NodeStatus primary) {
        GroupTask compared = withRestoreId(primary.getRestoreId());
        return equals(compared) ? this : compared.pauseAfterRestore();
    }

    /** A restored state may lack later decisions of the operator, who must therefore resume the task. */
    GroupTask pauseAfterRestore() {
        Controls paused = controls.replaceWith(new Controls(
                true,
                true,
                controls.maxRowsPerSecond(),
                controls.postponeCutOver(),
                controls.cancelled(),
                controls.acceptDataLoss(),
                0));
        return outcome == null ? new GroupTask(group, admitted, attempt, paused, null, restoreId) : this;
    }

    /** Returns the task after {@code request}, which leaves a task that it does not apply to unchanged. */
    GroupTask applyControl(MigrationApi.ControlRequest request, Instant now) {
        Controls newControls = controls.applyControl(request);
        if (request.action() == MigrationApi.Action.RETRY) {
            return outcome != null && outcome.state() == State.ROLLED_BACK
                    ? new GroupTask(group, false, outcome.lastAttempt() + 1, newControls, null, restoreId)
                    : this;
        }
        if (outcome != null) {
            return this;
        }
        GroupTask updated = new GroupTask(group, admitted, attempt, newControls, null, restoreId);
        return newControls.cancelled() && !admitted ? updated.abandon("cancelled before its start", now) : updated;
    }
}
