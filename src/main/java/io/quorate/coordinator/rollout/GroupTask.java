package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout requires of one group, and how far it has come.
 *
 * @param admitted whether the migration may have been started; recorded before the first request is sent
 * @param attempt the attempt that the group is to run
 * @param outcome null until that attempt has ended
 */
record GroupTask(
        String group,
        boolean admitted,
        int attempt,
        Controls controls,
        @Nullable Outcome outcome) {
    /** The operator's settings. Coordinators resend them until the group reports the same. */
    record Controls(boolean paused, long maxRowsPerSecond, boolean postponeCutOver, boolean cancelled) {
        Controls applyControl(MigrationApi.ControlRequest request) {
            return switch (request.action()) {
                case PAUSE -> new Controls(true, maxRowsPerSecond, postponeCutOver, cancelled);
                case RESUME -> new Controls(false, maxRowsPerSecond, postponeCutOver, cancelled);
                case THROTTLE -> new Controls(paused, request.maxRowsPerSecond(), postponeCutOver, cancelled);
                case COMPLETE -> new Controls(paused, maxRowsPerSecond, false, cancelled);
                case CANCEL, REVERT -> new Controls(paused, maxRowsPerSecond, postponeCutOver, true);
                case RETRY -> new Controls(false, maxRowsPerSecond, postponeCutOver, false);
            };
        }
    }

    /** {@code lastAttempt} is the last attempt that the group has a record of, or 0 if it has none. */
    record Outcome(
            State state,
            int lastAttempt,
            @Nullable String error,
            Instant startedAt,
            double elapsedSeconds,
            @Nullable Long schemaVersion) {
        static Outcome fromMigration(GroupMigration migration) {
            return new Outcome(
                    migration.state(),
                    migration.attempt(),
                    migration.error(),
                    migration.startedAt(),
                    migration.elapsedSeconds(),
                    migration.schemaVersion());
        }
    }

    static GroupTask createPending(String group, MigrationRequest migration) {
        return new GroupTask(
                group,
                false,
                1,
                new Controls(false, migration.maxRowsPerSecond(), migration.postponeCutOver(), false),
                null);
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

    GroupTask admit() {
        return new GroupTask(group, true, attempt, controls, null);
    }

    GroupTask withOutcome(Outcome newOutcome) {
        return new GroupTask(group, admitted, attempt, controls, newOutcome);
    }

    /** Ends the task without the group having started this attempt. */
    GroupTask abandon(String reason, Instant now) {
        return withOutcome(new Outcome(State.ROLLED_BACK, attempt - 1, reason, now, 0, null));
    }

    /** Returns the task after {@code request}, which leaves a task that it does not apply to unchanged. */
    GroupTask applyControl(MigrationApi.ControlRequest request, Instant now) {
        Controls newControls = controls.applyControl(request);
        if (request.action() == MigrationApi.Action.RETRY) {
            return outcome != null && outcome.state() == State.ROLLED_BACK
                    ? new GroupTask(group, false, outcome.lastAttempt() + 1, newControls, null)
                    : this;
        }
        if (outcome != null) {
            return this;
        }
        GroupTask updated = new GroupTask(group, admitted, attempt, newControls, null);
        return newControls.cancelled() && !admitted ? updated.abandon("cancelled before its start", now) : updated;
    }
}
