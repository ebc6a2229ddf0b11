package io.quorate.migration.shadow;

import org.jspecify.annotations.Nullable;

/**
 * The state of one node's build.
 *
 * @param copiedRowCount the completed work, as the number of rows that it would take through all phases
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

    public ShadowProgress withWaitReason(String reason) {
        return new ShadowProgress(phase, copiedRowCount, estimatedRowCount, fraction, reason, conflictCount, failure);
    }

    public long getRemainingRowCount() {
        return Math.max(0, estimatedRowCount - copiedRowCount);
    }

    /**
     * Returns the rows by which {@code other}, the build of another node, is ahead. The totals of two nodes differ, and
     * are exact only after their scans.
     */
    public long countRowsBehind(ShadowProgress other) {
        return hasScanned() && other.hasScanned()
                ? getRemainingRowCount() - other.getRemainingRowCount()
                : other.copiedRowCount - copiedRowCount;
    }

    private boolean hasScanned() {
        return phase == Phase.MERGE || phase == Phase.VERIFY || phase == Phase.READY;
    }

    public enum Phase {
        BACKFILL,
        MERGE,
        VERIFY,
        /** The build waits for the conflict set to become empty. */
        BLOCKED,
        READY,
        /** A task keeps failing, or the build and one rebuild were invalid. A committed cut-over causes a snapshot request. */
        FAILED,
        /** The node has deleted its build to free disk space, and builds again once that fits. */
        SUSPENDED
    }
}
