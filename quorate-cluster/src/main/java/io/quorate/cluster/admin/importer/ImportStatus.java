package io.quorate.cluster.admin.importer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One import. Unknown values are null.
 *
 * @param error why it has failed
 * @param waitReason why it makes no progress at present
 * @param progress the finished fraction of the current state, to which {@code etaSeconds} refers too
 * @param position the GTID set of the source's transactions that are applied
 * @param completionGtids the group's own GTIDs at the completion that the former source lacks. With them, it can replicate
 */
public record ImportStatus(
        String id,
        String group,
        String database,
        String source,
        State state,
        @Nullable String error,
        @Nullable String waitReason,
        int tableCount,
        long estimatedRows,
        long copiedRows,
        long verifiedRows,
        @Nullable Double progress,
        @Nullable Double etaSeconds,
        @Nullable Double lagSeconds,
        long maxRowsPerSecond,
        String position,
        @Nullable String completionGtids,
        List<String> warnings) {

    /** An import takes the states up to {@link #COMPLETED} in order. Constant names are persisted. */
    public enum State {
        COPYING,
        INDEXING,
        VERIFYING,
        FOLLOWING,
        COMPLETED,
        CANCELLED,
        FAILED;

        public boolean isFinished() {
            return this == COMPLETED || this == CANCELLED;
        }
    }
}
