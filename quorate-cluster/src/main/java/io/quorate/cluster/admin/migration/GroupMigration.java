package io.quorate.cluster.admin.migration;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One migration in one group.
 *
 * @param kind whether {@code statement} is the operator's, or only describes a revert
 * @param attempt 1 at the start, and one more after each retry
 * @param error why the migration rolled back
 * @param waitReason why it is queued, blocked or not cutting over
 * @param halted whether the group does not start until the operator retries another one
 * @param progress the fraction from 0 to 1 that a majority has reached; null if a coordinator has no report of the group
 * @param schemaVersion the schema version that the cut-over created
 * @param conflicts descriptions of rows that do not fit the new layout
 * @param leftOutNodes the nodes that were not ready at the cut-over
 * @param layout the group's current layout
 * @param rolloutRevision see {@link MigrationApi#FENCE}; 0 if it is part of no rollout
 */
public record GroupMigration(
        String id,
        String group,
        String database,
        @Nullable String table,
        String statement,
        Kind kind,
        State state,
        int attempt,
        @Nullable String error,
        @Nullable String waitReason,
        Boolean halted,
        Instant startedAt,
        double elapsedSeconds,
        @Nullable Double progress,
        @Nullable Double etaSeconds,
        boolean postponeCutOver,
        long maxRowsPerSecond,
        @Nullable Long schemaVersion,
        List<String> conflicts,
        List<NodeProgress> nodes,
        List<String> leftOutNodes,
        RevertState revertState,
        Layout layout,
        long rolloutRevision) {
    /** Supplies the values that a node or coordinator of release 0.2.0 does not report. */
    public GroupMigration {
        kind = kind != null ? kind : MigrationTexts.decodeKind(statement);
        halted = halted != null ? halted : MigrationTexts.decodeHalt(waitReason);
    }

    /** Returns the progress, or 0 if it is unknown. */
    public double getMinProgress() {
        return Objects.requireNonNullElse(progress, 0.0);
    }

    /** Returns this report marked as outdated, for a group that no longer answers. */
    public GroupMigration markOutdated(State newState, String reason) {
        return new GroupMigration(
                id,
                group,
                database,
                table,
                statement,
                kind,
                newState,
                attempt,
                error,
                reason,
                halted,
                startedAt,
                elapsedSeconds,
                progress,
                null,
                postponeCutOver,
                maxRowsPerSecond,
                schemaVersion,
                conflicts,
                List.of(),
                leftOutNodes,
                revertState,
                Layout.UNKNOWN,
                rolloutRevision);
    }

    /** Returns whether this migration makes the change of a rollout with the same id, which determines a revert. */
    public boolean hasChange(Kind rolloutKind, String rolloutStatement) {
        return kind == rolloutKind && (kind == Kind.REVERT || statement.equals(rolloutStatement.strip()));
    }

    /** Returns the migration that this one reverts. */
    public Optional<String> findRevertedId() {
        return kind == Kind.REVERT ? MigrationApi.findRevertedId(id) : Optional.empty();
    }

    public boolean belongsToRollout() {
        return rolloutRevision > 0;
    }

    public boolean hasRevert() {
        return revertState == RevertState.STARTED || revertState == RevertState.COMPLETED;
    }

    /** Returns whether only {@code quorate migration complete} is missing for the cut-over. */
    public boolean isAwaitingCompletion() {
        return state == State.READY && postponeCutOver;
    }

    public enum Kind {
        CHANGE,
        REVERT
    }

    /** Whether {@code quorate migration revert} can undo the migration, or has been run. */
    public enum RevertState {
        IMPOSSIBLE,
        POSSIBLE,
        STARTED,
        COMPLETED
    }

    /** Refers to the original change, so a completed revert has the old layout. */
    public enum Layout {
        OLD,
        NEW,
        UNKNOWN;

        /** Returns the layout of a group in which migration {@code id} is or is not {@code inEffect}. */
        public static Layout determineLayout(String id, boolean isRevert, boolean inEffect) {
            return MigrationApi.findRevertedId(id)
                    .filter(_ -> isRevert)
                    .map(revertedId -> determineLayout(revertedId, true, !inEffect))
                    .orElse(inEffect ? NEW : OLD);
        }
    }

    public enum State {
        QUEUED,
        RUNNING,
        PAUSED,
        BLOCKED,
        READY,
        COMPLETED,
        ROLLED_BACK,
        /** Only for a {@linkplain MigrationReport#markPartial partial report} of a rollout, never for one group. */
        UNKNOWN;

        public boolean isFinished() {
            return this == COMPLETED || this == ROLLED_BACK;
        }
    }

    /**
     * The last report of one node; the values of a node that has not reported are null.
     *
     * @param leftOut whether the cut-over proceeds, or proceeded, without this node
     */
    public record NodeProgress(
            String id,
            String phase,
            @Nullable Long rows,
            @Nullable Long estimatedRows,
            @Nullable Double progress,
            @Nullable Double etaSeconds,
            @Nullable String waitReason,
            boolean leftOut) {}
}
