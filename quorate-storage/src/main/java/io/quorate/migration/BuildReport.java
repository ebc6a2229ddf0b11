package io.quorate.migration;

import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node's build of one migration.
 *
 * @param remainingTime the estimated time until the node is ready, or null if it makes no progress
 */
public record BuildReport(
        long buildId, ShadowProgress progress, @Nullable Duration remainingTime) {
    public boolean isReady() {
        return progress.phase() == ShadowProgress.Phase.READY;
    }

    public boolean isFailed() {
        return progress.phase() == ShadowProgress.Phase.FAILED;
    }
}
