package io.quorate.cluster.admin.migration;

import org.jspecify.annotations.Nullable;

/**
 * A schema change to run. The client always chooses {@code id}, so that it can repeat the request after a lost reply.
 *
 * @param maxRowsPerSecond the backfill rate limit on each node, or 0 for none
 * @param acceptDataLoss whether values may be rounded; otherwise such a row does not fit
 * @param rolloutRevision see {@link MigrationApi#FENCE}; 0 if the request is not a rollout's
 * @param expectedRestoreId see {@link MigrationApi#checkRestoreId}
 */
public record MigrationRequest(
        String id,
        String database,
        String statement,
        boolean postponeCutOver,
        long maxRowsPerSecond,
        OnConflict onConflict,
        boolean acceptDataLoss,
        long rolloutRevision,
        @Nullable String expectedRestoreId) {
    public MigrationRequest(
            String id,
            String database,
            String statement,
            boolean postponeCutOver,
            long maxRowsPerSecond,
            OnConflict onConflict) {
        this(id, database, statement, postponeCutOver, maxRowsPerSecond, onConflict, false, 0, null);
    }

    public MigrationRequest withAcceptDataLoss(boolean isAccepted) {
        return new MigrationRequest(
                id,
                database,
                statement,
                postponeCutOver,
                maxRowsPerSecond,
                onConflict,
                isAccepted,
                rolloutRevision,
                expectedRestoreId);
    }

    /** What happens when a row does not fit the new layout. */
    public enum OnConflict {
        ROLLBACK,
        WAIT
    }
}
