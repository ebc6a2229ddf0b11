package io.quorate.migration;

import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node's build of one migration.
 *
 * @param remainingTime the estimated time until the node is ready, or null if it makes no progress
 */
public record BuildReport(
        long buildId, ShadowProgress progress, @Nullable Duration remainingTime) {
    /** Returns the unfinished part of the build, from 0 to 1. It is 0 only for a ready one. */
    public double getRemainingFraction() {
        if (isReady()) {
            return 0;
        }
        return isFailed() ? 1 : Math.max(Double.MIN_NORMAL, 1 - progress.fraction());
    }

    public boolean isReady() {
        return progress.phase() == ShadowProgress.Phase.READY;
    }

    /** Returns this report as every node at {@code version} can decode it. */
    public BuildReport adaptToVersion(GroupVersion version) {
        if (version.isAtLeast(GroupVersion.V4) || progress.phase() != ShadowProgress.Phase.SUSPENDED) {
            return this;
        }
        return new BuildReport(
                buildId,
                new ShadowProgress(ShadowProgress.Phase.BACKFILL, 0, 0, 0, progress.waitReason(), 0, null),
                remainingTime);
    }

    public boolean isFailed() {
        return progress.phase() == ShadowProgress.Phase.FAILED;
    }
}
