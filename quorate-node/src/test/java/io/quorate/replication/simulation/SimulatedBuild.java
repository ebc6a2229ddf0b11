package io.quorate.replication.simulation;

import io.quorate.migration.BuildReport;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import java.time.Duration;

/** A node's durable progress on one shadow table. The property tests of the real builder cover its content. */
record SimulatedBuild(long buildId, long totalMillis, long remainingMillis, boolean failed) {
    private static final long ROW_COUNT = 10_000_000;

    static final SimulatedBuild NONE = new SimulatedBuild(0, 0, false);

    SimulatedBuild(long buildId, long totalMillis, boolean failed) {
        this(buildId, totalMillis, totalMillis, failed);
    }

    SimulatedBuild advance(long elapsedMillis) {
        return new SimulatedBuild(buildId, totalMillis, Math.max(0, remainingMillis - elapsedMillis), failed);
    }

    boolean isComplete(long expectedBuildId) {
        return buildId == expectedBuildId && remainingMillis == 0 && !failed;
    }

    BuildReport createReport(boolean hasConflict) {
        Phase finalPhase = hasConflict ? Phase.BLOCKED : Phase.READY;
        Phase phase = remainingMillis > 0 ? Phase.BACKFILL : finalPhase;
        ShadowProgress progress = new ShadowProgress(
                failed ? Phase.FAILED : phase,
                0,
                ROW_COUNT,
                1 - (double) remainingMillis / Math.max(1, totalMillis),
                null,
                phase == Phase.BLOCKED ? 1 : 0,
                failed ? "injected failure" : null);
        return new BuildReport(buildId, progress, failed ? null : Duration.ofMillis(remainingMillis));
    }
}
