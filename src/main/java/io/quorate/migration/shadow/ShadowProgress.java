package io.quorate.migration.shadow;

import org.jspecify.annotations.Nullable;

/**
 * The state of one node's build.
 *
 * @param fraction the completed part of all phases, from 0 to 1
 * @param conflictCount the known conflicts, some of which may no longer hold
 * @param failure the cause of {@link Phase#FAILED}, or of the rebuild in progress
 */
public record ShadowProgress(
        Phase phase,
        long copiedRowCount,
        long estimatedRowCount,
        double fraction,
        @Nullable String waitReason,
        int conflictCount,
        @Nullable String failure) {

    public enum Phase {
        BACKFILL,
        MERGE,
        CATCH_UP,
        VERIFY,
        /** The build waits for the conflict set to become empty. */
        BLOCKED,
        READY,
        /** The build and one rebuild failed. A committed cut-over causes a snapshot request and further rebuilds. */
        FAILED
    }
}
