package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowProgress.Phase;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Accumulates the progress of one attempt. Thread-safe. */
final class ProgressTracker {
    // The share of the build time before each phase, as measured on the benchmark table.
    private static final double MERGE_START = 0.42;
    private static final double CATCH_UP_START = 0.62;
    private static final double VERIFY_START = 0.7;

    private final BuildEnvironment environment;
    private final LongSummaryStatistics completedRanges = new LongSummaryStatistics();
    private Phase phase = Phase.BACKFILL;
    private double phaseFraction;
    private long copiedRowCount;
    private long estimatedRowCount;

    ProgressTracker(BuildEnvironment environment) {
        this.environment = environment;
    }

    synchronized void setEstimatedRowCount(long rowCount) {
        estimatedRowCount = rowCount;
    }

    /** Only durable rows count, so that a restart never lowers the count. */
    synchronized void addCopiedRows(long rowCount) {
        copiedRowCount += rowCount;
        estimatedRowCount = Math.max(estimatedRowCount, copiedRowCount);
        phaseFraction = Math.max(phaseFraction, copiedRowCount / (estimatedRowCount + 1.0));
    }

    /** Improves the estimate, for which RocksDB counts every version of a row, with one of the ranges. */
    synchronized void addCompletedRange(long rowCount, int rangeCount) {
        completedRanges.accept(rowCount);
        estimatedRowCount = Math.max(copiedRowCount, Math.round(completedRanges.getAverage() * rangeCount));
    }

    synchronized void addPhaseFraction(double fraction) {
        phaseFraction += fraction;
    }

    void startPhase(Phase nextPhase) {
        synchronized (this) {
            phase = nextPhase;
            phaseFraction = 0;
            estimatedRowCount = copiedRowCount;
        }
        environment.changeListener().run();
    }

    synchronized ShadowProgress createReport(@Nullable Capture capture, @Nullable String failure) {
        int conflictCount = capture == null ? 0 : capture.getConflictCount();
        boolean isReady = capture != null && capture.isVerified() && conflictCount == 0;
        Phase reportedPhase = phase == Phase.READY && !isReady ? Phase.BLOCKED : phase;
        String waitReason = switch (reportedPhase) {
            case READY, FAILED -> null;
            case BLOCKED -> "conflicts(" + conflictCount + ")";
            default -> environment.throttle().getWaitReason();
        };
        return new ShadowProgress(
                reportedPhase,
                copiedRowCount,
                estimatedRowCount,
                computeFraction(),
                waitReason,
                conflictCount,
                failure);
    }

    private double computeFraction() {
        return switch (phase) {
            case BACKFILL -> interpolate(0, MERGE_START);
            case MERGE -> interpolate(MERGE_START, CATCH_UP_START);
            case CATCH_UP -> CATCH_UP_START;
            case VERIFY -> interpolate(VERIFY_START, 1);
            case BLOCKED, READY -> 1;
            case FAILED -> 0;
        };
    }

    private double interpolate(double start, double end) {
        return start + (end - start) * Math.min(1, phaseFraction);
    }
}
