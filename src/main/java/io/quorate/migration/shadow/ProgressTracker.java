package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowProgress.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Reports the progress of one attempt in rows that are through all passes, so that it grows evenly with time, and at
 * the operator's row limit if there is one. Only durable work counts. Thread-safe.
 */
final class ProgressTracker {
    private final BuildEnvironment environment;
    private Phase phase = Phase.BACKFILL;
    private double rowEquivalent;
    private double peakRowEquivalent;
    private long scannedRowCount;
    private long estimatedRowCount;
    private double fraction;

    ProgressTracker(BuildEnvironment environment) {
        this.environment = environment;
    }

    synchronized void setEstimatedRowCount(long rowCount) {
        estimatedRowCount = rowCount;
    }

    /** Takes the totals of {@code work}, of which {@code limitedRowCount} are new and count against the row limit. */
    synchronized void recordWork(CompletedWork work, double limitedRowCount) {
        environment.throttle().chargeRows(limitedRowCount);
        rowEquivalent = work.getRowEquivalent();
        peakRowEquivalent = work.getPeakRowEquivalent();
        scannedRowCount = work.getScannedRowCount();
        if (work.getScannedFrontier().coversAllKeys()) {
            estimatedRowCount = scannedRowCount;
        }
    }

    void startPhase(Phase nextPhase) {
        synchronized (this) {
            phase = nextPhase;
        }
        environment.changeListener().run();
    }

    synchronized ShadowProgress createReport(@Nullable Capture capture, @Nullable String failure) {
        int conflictCount = capture == null ? 0 : capture.getConflictCount();
        Phase reportedPhase = capture == null || phase == Phase.FAILED ? phase : getPhase(capture);
        String waitReason = switch (reportedPhase) {
            case READY, FAILED -> null;
            case BLOCKED -> "conflicts(" + conflictCount + ")";
            default -> environment.throttle().getWaitReason();
        };
        double excessRows = environment.throttle().getExcessRows();
        long totalRowCount = Math.max(estimatedRowCount, scannedRowCount);
        // A better estimate of the total must not look like a rebuild.
        fraction = phase == Phase.READY
                ? 1
                : Math.max(fraction, (rowEquivalent - excessRows) / Math.max(1, totalRowCount));
        return new ShadowProgress(
                reportedPhase,
                (long) Math.ceil(peakRowEquivalent - excessRows),
                totalRowCount,
                fraction,
                waitReason,
                conflictCount,
                failure);
    }

    private Phase getPhase(Capture capture) {
        if (capture.isConflictSetFull() || (capture.getConflictCount() > 0 && phase.compareTo(Phase.VERIFY) >= 0)) {
            return Phase.BLOCKED;
        }
        return phase == Phase.READY && !capture.isReady() ? Phase.VERIFY : phase;
    }
}
