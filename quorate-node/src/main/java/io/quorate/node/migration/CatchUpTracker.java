package io.quorate.node.migration;

import io.quorate.node.migration.MigrationMessage.Report;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, on the primary, whether one node is advancing through the builds of migrations that have ended. Such a node
 * builds no faster than the group did, so it stays behind unless the next migration starts later. Thread-safe.
 */
final class CatchUpTracker {
    /** Covers the time between two tasks of a build, and between two builds. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

    /** A node without such a build has caught up once its apply lag is below this. */
    private static final Duration MIN_APPLY_LAG = Duration.ofMillis(100);

    private @Nullable Report previousReport;
    private OptionalLong progressNanos = OptionalLong.empty();

    synchronized void recordReport(Report report, Report primaryReport, long nowNanos) {
        if (previousReport != null && report.hasAdvancedSince(previousReport, primaryReport)) {
            progressNanos = OptionalLong.of(nowNanos);
        } else if (!report.isCatchingUpWith(primaryReport) && report.applyLag().compareTo(MIN_APPLY_LAG) < 0) {
            progressNanos = OptionalLong.empty();
        }
        previousReport = report;
    }

    synchronized boolean isCatchingUp(long nowNanos) {
        return progressNanos.isPresent() && nowNanos - progressNanos.getAsLong() < PROGRESS_TIMEOUT.toNanos();
    }
}
