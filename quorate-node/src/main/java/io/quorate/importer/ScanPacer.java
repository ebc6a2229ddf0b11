package io.quorate.importer;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Delays the copy and the verification for the operator's limit, and while the binary log is behind. Thread-safe. */
final class ScanPacer {
    private static final double MAX_LAG_SECONDS = 1;
    private static final int MAX_CHUNK_ROWS = 20_000;
    private static final int MAX_CHUNK_BYTES = 8 << 20;
    private static final int MIN_CHUNKS_PER_SECOND = 20;

    private final RunScope scope;
    private final LagMonitor lag;
    private final LongSupplier maxRowsPerSecond;
    private long lastPermitNanos = System.nanoTime();

    /** {@code maxRowsPerSecond} returns 0 for no limit. */
    ScanPacer(RunScope scope, LagMonitor lag, LongSupplier maxRowsPerSecond) {
        this.scope = scope;
        this.lag = lag;
        this.maxRowsPerSecond = maxRowsPerSecond;
    }

    int chooseChunkRows(long rowBytes) {
        long rate = maxRowsPerSecond.getAsLong();
        long rowCount = MAX_CHUNK_BYTES / Math.max(1, rowBytes);
        return Math.clamp(rate == 0 ? rowCount : Math.min(rowCount, rate / MIN_CHUNKS_PER_SECOND), 1, MAX_CHUNK_ROWS);
    }

    /** A snapshot of the source stays open until the binary log has reached it, so none starts while that takes long. */
    void waitForLowLag() {
        scope.waitUntil(
                () -> "the lag is unknown or above " + MAX_LAG_SECONDS + " s",
                () -> lag.findLagSeconds()
                        .filter(seconds -> seconds <= MAX_LAG_SECONDS)
                        .isPresent());
    }

    synchronized void acquireRows(int rowCount) {
        lastPermitNanos =
                Math.max(lastPermitNanos, System.nanoTime() - TimeUnit.SECONDS.toNanos(1) / MIN_CHUNKS_PER_SECOND);
        scope.waitUntil(() -> System.nanoTime() - lastPermitNanos >= computeCostNanos(rowCount));
        lastPermitNanos = Math.min(System.nanoTime(), lastPermitNanos + computeCostNanos(rowCount));
    }

    private long computeCostNanos(int rowCount) {
        long rate = maxRowsPerSecond.getAsLong();
        return rate == 0 ? 0 : TimeUnit.SECONDS.toNanos(rowCount) / rate;
    }
}
