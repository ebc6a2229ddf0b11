package io.quorate.migration.cutover;

import io.quorate.migration.BuildReport;
import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the primary knows about one voter's build.
 *
 * @param report null unless a recent report has come from the voter's current incarnation and contains the build
 * @param confirmedRound the last confirmation round that the voter had received when it made that report
 */
public record VoterState(String node, @Nullable BuildReport report, long confirmedRound, Duration applyLag) {
    boolean isReady() {
        return report != null && report.isReady();
    }

    boolean hasConflicts() {
        return report != null && report.progress().conflictCount() > 0;
    }

    boolean isBlocked() {
        return report != null && report.progress().phase() == ShadowProgress.Phase.BLOCKED;
    }

    boolean isFailed() {
        return report != null && report.isFailed();
    }

    /** True for a build that has not started, or that is suspended for lack of disk space. */
    boolean reportsNoCompletedWork() {
        return report != null && report.progress().fraction() == 0;
    }

    @Nullable
    Duration getRemainingTime() {
        return report == null ? null : report.remainingTime();
    }
}
