package io.quorate.node.migration;

import io.quorate.sql.transaction.RowNumbering;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Spaces the batches of a {@link RowNumbering}, which share the log and the apply threads with the clients' writes. */
record PacedNumbering(RowNumbering numbering) {
    private static final int MAX_BATCH_ROW_COUNT = 500;
    private static final int LIMITED_BATCHES_PER_SECOND = 20;

    /** The delay after a batch that numbered no row, as when the remaining ones are locked. */
    private static final Duration EMPTY_BATCH_DELAY = Duration.ofMillis(10);

    boolean isComplete() {
        return numbering.isComplete();
    }

    /** Thread-safe. */
    String describeProgress() {
        return "numbering the existing rows: next_number=" + Long.toUnsignedString(numbering.getNextNumber());
    }

    /** Runs one batch, and completes when the next may start. {@code maxRowsPerSecond} is 0 for no limit. */
    CompletableFuture<?> numberBatch(long maxRowsPerSecond) {
        long rowsPerSecond = maxRowsPerSecond == 0 ? Long.MAX_VALUE : maxRowsPerSecond;
        long startNanos = System.nanoTime();
        return numbering
                .numberBatch(Math.clamp(rowsPerSecond / LIMITED_BATCHES_PER_SECOND, 1, MAX_BATCH_ROW_COUNT))
                .thenCompose(rowCount -> {
                    long batchNanos = System.nanoTime() - startNanos;
                    // A delay as long as the batch lowers the rate whenever commits become slower.
                    long delayNanos = rowCount == 0
                            ? EMPTY_BATCH_DELAY.toNanos()
                            : Math.max(batchNanos, TimeUnit.SECONDS.toNanos(rowCount) / rowsPerSecond - batchNanos);
                    return new CompletableFuture<Integer>()
                            .completeOnTimeout(rowCount, delayNanos, TimeUnit.NANOSECONDS);
                });
    }
}
