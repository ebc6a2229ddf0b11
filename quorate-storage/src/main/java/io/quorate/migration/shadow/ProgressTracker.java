package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.pacing.RowLimits;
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
    private double pendingRepeatRows;
    private long scannedRowCount;
    private long estimatedRowCount;

    /** The share of the recorded work. A better estimate of the total does not lower it, which would look like a rebuild. */
    private double recordedFraction;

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
        pendingRepeatRows = work.getPendingRepeatRows();
        scannedRowCount = work.getScannedRowCount();
        if (work.getScannedFrontier().coversAllKeys()) {
            estimatedRowCount = scannedRowCount;
        }
        recordedFraction = Math.max(recordedFraction, rowEquivalent / Math.max(1, getTotalRowCount()));
    }

    synchronized byte[] encodeState() {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(estimatedRowCount);
        writer.writeLong(Double.doubleToLongBits(recordedFraction));
        return writer.toByteArray();
    }

    /** Continues with the estimate of an earlier process, because the table's current size includes later rows. */
    synchronized void restoreState(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        estimatedRowCount = reader.readVarLong();
        recordedFraction = Double.longBitsToDouble(reader.readLong());
    }

    /** The lock excludes {@link #recordWork}, so the deficit and the row budget describe the same moment. */
    synchronized void followLeader(ShadowProgress leader, double rateFactor) {
        environment.throttle().allowCatchUp(createReport(null, null).countRowsBehind(leader), rateFactor);
    }

    private long getTotalRowCount() {
        return Math.max(estimatedRowCount, scannedRowCount);
    }

    /** Returns the remaining share of the time. A repeated verification adds to it once the idle workers do not suffice. */
    private double estimateRemainingFraction(double excessRows) {
        double rowCount = Math.max(1.0, (double) getTotalRowCount());
        double limitedFraction = Math.min(1, 1 - recordedFraction + excessRows / rowCount);
        return Math.max(
                limitedFraction,
                (limitedFraction + pendingRepeatRows / rowCount)
                        / RowLimits.estimateSpeedup(environment.throttle().getMaxRowsPerSecond()));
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

        fraction = phase == Phase.READY ? 1 : Math.max(fraction, 1 - estimateRemainingFraction(excessRows));
        return new ShadowProgress(
                reportedPhase,
                (long) Math.ceil(rowEquivalent - excessRows),
                getTotalRowCount(),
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
