package io.quorate.cluster.admin.migration;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One migration in one group.
 *
 * @param attempt 1 at the start, and one more after each retry
 * @param error why the migration rolled back
 * @param waitReason why it is queued, blocked or not cutting over
 * @param progress the fraction from 0 to 1 that a majority has reached
 * @param schemaVersion the schema version that the cut-over created
 * @param conflicts descriptions of rows that do not fit the new layout
 */
public record GroupMigration(
        String id,
        String group,
        String database,
        @Nullable String table,
        String statement,
        State state,
        int attempt,
        @Nullable String error,
        @Nullable String waitReason,
        Instant startedAt,
        double elapsedSeconds,
        double progress,
        @Nullable Double etaSeconds,
        boolean postponeCutOver,
        long maxRowsPerSecond,
        @Nullable Long schemaVersion,
        List<String> conflicts,
        List<NodeProgress> nodes) {
    /** Returns whether only {@code quorate migration complete} is missing for the cut-over. */
    public boolean isAwaitingCompletion() {
        return state == State.READY && postponeCutOver;
    }

    public enum State {
        QUEUED,
        RUNNING,
        PAUSED,
        BLOCKED,
        READY,
        COMPLETED,
        ROLLED_BACK;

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
