package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.transaction.RowNumbering;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Spaces the batches of a {@link RowNumbering}, which share the log and the apply threads with the clients' writes. */
final class PacedNumbering {
    private static final int MAX_BATCH_ROW_COUNT = 500;
    private static final int LIMITED_BATCHES_PER_SECOND = 20;

    /** The delay after a batch that numbered no row, as when the remaining ones are locked. */
    private static final Duration EMPTY_BATCH_DELAY = Duration.ofMillis(10);

    /** Bounds the batches that a new primary reads again. */
    private static final int BATCHES_PER_CHECKPOINT = 16;

    /** Other transactions can also cause error 1197, by using up the shared memory. The attempts take at least 30 s. */
    private static final int MAX_SIZE_ERROR_COUNT = 300;

    private final RowNumbering numbering;
    private final Function<byte[], CompletableFuture<?>> checkpointWriter;
    private long batchCount;
    private int sizeErrorCount;
    private volatile @Nullable SqlException permanentError;

    /** {@code checkpointWriter} commits the key at which a new primary resumes. */
    PacedNumbering(RowNumbering numbering, Function<byte[], CompletableFuture<?>> checkpointWriter) {
        this.numbering = numbering;
        this.checkpointWriter = checkpointWriter;
    }

    boolean isComplete() {
        return numbering.isComplete();
    }

    /** Returns the error of a row that is too large to be written with its number, or null. */
    @Nullable
    SqlException findPermanentError() {
        return permanentError;
    }

    /** Thread-safe. */
    String describeProgress() {
        String nextNumber =
                numbering.usesCounter() ? "next_number=" + Long.toUnsignedString(numbering.getNextNumber()) + ", " : "";
        return "numbering the existing rows: " + nextNumber + "scanned_rows=" + numbering.getScannedRowCount();
    }

    /** Runs one batch, and completes when the next may start. {@code maxRowsPerSecond} is 0 for no limit. */
    CompletableFuture<?> numberBatch(long maxRowsPerSecond) {
        long rowsPerSecond = maxRowsPerSecond == 0 ? Long.MAX_VALUE : maxRowsPerSecond;
        long startNanos = System.nanoTime();
        return numbering
                .numberBatch(Math.clamp(rowsPerSecond / LIMITED_BATCHES_PER_SECOND, 1, MAX_BATCH_ROW_COUNT))
                .whenComplete((_, failure) -> recordOutcome(failure))
                .thenCompose(rowCount -> writeCheckpointIfDue().thenApply(_ -> rowCount))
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

    private void recordOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            sizeErrorCount = 0;
        } else if (failure.getCause() instanceof SqlException error
                && (error.getCode() == ErrorCode.ROW_TOO_LARGE
                        || (error.getCode() == ErrorCode.TRANSACTION_TOO_LARGE
                                && ++sizeErrorCount >= MAX_SIZE_ERROR_COUNT))) {
            permanentError = error;
        }
    }

    private CompletableFuture<?> writeCheckpointIfDue() {
        byte[] resumeKey = numbering.getResumeKey();
        return ++batchCount % BATCHES_PER_CHECKPOINT == 0 && resumeKey != null
                ? checkpointWriter.apply(resumeKey)
                : CompletableFuture.completedFuture(null);
    }
}
