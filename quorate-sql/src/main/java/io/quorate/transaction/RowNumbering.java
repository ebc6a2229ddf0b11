package io.quorate.transaction;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowDescriptions;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives every row of one table a value in its {@link io.quorate.schema.RowNumberColumn}, in primary key order, on the
 * primary of one epoch. Every write numbers its row, so no row behind the scan can lack a number.
 *
 * <p>Each batch is a transaction that never waits for a lock, and so causes no deadlock. The rows that it skips are
 * visited in a further pass. If locks block all progress for {@link #STALL_TIMEOUT}, their holders are aborted. One batch may run at a time, and the getters may be called between batches.
 */
public final class RowNumbering {
    private static final Statement.Locking SKIP_LOCKED = new Statement.Locking(true, Statement.LockWait.SKIP_LOCKED);
    private static final int MAX_WRITTEN_BYTES = 128 << 10;
    private static final int MAX_SCANNED_BYTES = 2 << 20;

    /** Long enough for a bulk write, which numbers its rows itself. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    /** Limits each of the two waits for which a stalled batch holds the table's writes. */
    private static final long HELD_WAIT_TIMEOUT_MILLIS = 200;

    private final TransactionManager manager;
    private final Executor executor;
    private final Function<AbortedWriter, CompletableFuture<?>> lockReleaser;
    private final LockOwner owner = new LockOwner(0);
    private final TableLayout table;
    private final long epoch;
    private final AtomicLong scannedRowCount = new AtomicLong();

    // The rest of the current pass, and the range of the rows that it has skipped. Ends are exclusive.
    private byte @Nullable [] startKey;
    private byte @Nullable [] endKey;
    private byte @Nullable [] skippedStartKey;
    private byte @Nullable [] skippedEndKey;
    private boolean isComplete;

    // The first and the last of the consecutive batches that locks have kept from numbering any of their rows.
    private OptionalLong firstBlockedNanos = OptionalLong.empty();
    private long lastBlockedNanos;

    /** The table must have the column. Batches run on {@code executor}. {@code resumeKey} is a result of {@link #getResumeKey}, or null. */
    public RowNumbering(
            TransactionManager manager,
            Executor executor,
            Function<AbortedWriter, CompletableFuture<?>> lockReleaser,
            TableDefinition table,
            long epoch,
            byte @Nullable [] resumeKey) {
        startKey = resumeKey;
        this.manager = manager;
        this.executor = executor;
        this.lockReleaser = lockReleaser;
        this.table = new TableLayout(manager.store.getCatalog(), table);
        this.epoch = epoch;
    }

    /** Returns whether the numbers come from the table's counter, which {@link #getNextNumber} reads. Thread-safe. */
    public boolean usesCounter() {
        return !table.numbersRowIds();
    }

    /** Returns the next number that a row will get, as an unsigned value. Thread-safe. */
    public long getNextNumber() {
        return manager.store.getNextAutoIncrement(table.getDefinition().id());
    }

    /** Returns a primary key below which every row has a committed number, or null if none is known or needed. */
    public byte @Nullable [] getResumeKey() {
        return skippedStartKey != null ? skippedStartKey : startKey;
    }

    /** Returns how many rows this object has read. Thread-safe. */
    public long getScannedRowCount() {
        return scannedRowCount.get();
    }

    public boolean isComplete() {
        return isComplete;
    }

    /**
     * Numbers up to {@code maxRowCount} rows, and completes with their count once they are committed. After a failure,
     * the next batch visits the same rows.
     */
    public CompletableFuture<Integer> numberBatch(int maxRowCount) {
        return numberBatch(maxRowCount, STALL_TIMEOUT);
    }

    /** {@code stallTimeout} replaces {@link #STALL_TIMEOUT}. */
    public CompletableFuture<Integer> numberBatch(int maxRowCount, Duration stallTimeout) {
        return CompletableFuture.supplyAsync(() -> scanBatch(maxRowCount), executor)
                .thenComposeAsync(batch -> runBatch(batch, stallTimeout), executor);
    }

    private CompletableFuture<Integer> runBatch(Batch batch, Duration stallTimeout) {
        if (batch.unnumberedKeys().isEmpty()) {
            return commitBatch(batch);
        }
        if (firstBlockedNanos.isPresent()
                && lastBlockedNanos - firstBlockedNanos.getAsLong() >= stallTimeout.toNanos()) {
            firstBlockedNanos = OptionalLong.empty();
            return commitAfterAbortingWriters(batch);
        }
        return commitBatch(batch).thenApply(rowCount -> {
            lastBlockedNanos = System.nanoTime();
            firstBlockedNanos =
                    rowCount > 0 ? OptionalLong.empty() : OptionalLong.of(firstBlockedNanos.orElse(lastBlockedNanos));
            return rowCount;
        });
    }

    /** The hold keeps a row that is locked again and again free until the batch is submitted. */
    private CompletableFuture<Integer> commitAfterAbortingWriters(Batch batch) {
        long tableId = table.getDefinition().id();
        TableHold hold = manager.getGate().holdOtherWriters(tableId, owner);
        return limitWait(hold.getDrained())
                .thenCompose(
                        _ -> limitWait(CompletableFuture.allOf(manager.getGate().listAbortedWriters(tableId).stream()
                                .map(lockReleaser)
                                .toArray(CompletableFuture<?>[]::new))))
                .thenComposeAsync(
                        _ -> {
                            try (hold) {
                                return commitBatch(batch);
                            }
                        },
                        executor)
                .whenComplete((_, _) -> hold.close());
    }

    private static CompletableFuture<Boolean> limitWait(CompletableFuture<?> future) {
        return future.thenApply(_ -> true).completeOnTimeout(false, HELD_WAIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** {@code nextKey} is the first key after the batch, or null at the end of the pass. */
    private record Batch(List<byte[]> unnumberedKeys, byte @Nullable [] nextKey) {}

    private Batch scanBatch(int maxRowCount) {
        List<byte[]> keys = new ArrayList<>();
        long writtenBytes = 0;
        long scannedBytes = 0;
        try (ReadView view = manager.store.openReadView();
                Cursor cursor =
                        view.openCursor(table.getIndex(TableLayout.PRIMARY).keyspaceId(), startKey, endKey, false)) {
            while (cursor.next()) {
                if (keys.size() == maxRowCount
                        || writtenBytes >= MAX_WRITTEN_BYTES
                        || scannedBytes >= MAX_SCANNED_BYTES) {
                    return new Batch(keys, cursor.getKey());
                }
                byte[] image = cursor.getValue();
                scannedBytes += image.length;
                scannedRowCount.incrementAndGet();
                if (table.readRowNumber(image) == null) {
                    keys.add(cursor.getKey());
                    writtenBytes += image.length;
                }
            }
        }
        return new Batch(keys, null);
    }

    private CompletableFuture<Integer> commitBatch(Batch batch) {
        LockRequester requester = new LockRequester(owner, new ExecutionControl(), Duration.ZERO, Duration.ZERO, null);
        Transaction transaction = new Transaction(manager, requester.owner(), false, false);
        List<byte[]> skippedKeys = new ArrayList<>();
        try {
            TableWrites writes = transaction.openWrites(table, true, epoch, requester);
            for (byte[] key : batch.unnumberedKeys()) {
                LockedRow row = writes.getLocker().lockRow(key, SKIP_LOCKED);
                if (row == null) {
                    skippedKeys.add(key);
                } else {
                    numberRow(writes, row);
                }
            }
            return transaction.commit(null, requester, executor).thenApply(_ -> {
                advanceScan(batch, skippedKeys);
                return batch.unnumberedKeys().size() - skippedKeys.size();
            });
        } catch (Suspension tableIsLocked) {
            transaction.rollback();
            return CompletableFuture.completedFuture(0);
        } catch (RuntimeException e) {
            transaction.rollback();
            throw e;
        }
    }

    private void numberRow(TableWrites writes, LockedRow row) {
        try {
            writes.writeRow(row, row.getValues(), false);
        } catch (SqlException e) {
            if (e.getCode() != ErrorCode.ROW_TOO_LARGE) {
                throw e;
            }
            String key = RowDescriptions.describeRow(table.getDefinition(), row.getImage());
            throw new SqlException(e.getCode(), e.getMessage() + " (row with primary key " + key + ")");
        }
    }

    private void advanceScan(Batch batch, List<byte[]> skippedKeys) {
        if (!skippedKeys.isEmpty()) {
            skippedStartKey = skippedStartKey == null ? skippedKeys.getFirst() : skippedStartKey;
            skippedEndKey = KeyCodec.getPrefixEnd(skippedKeys.getLast());
        }
        startKey = batch.nextKey();
        if (startKey == null) {
            isComplete = skippedStartKey == null;
            startKey = skippedStartKey;
            endKey = skippedEndKey;
            skippedStartKey = null;
        }
    }
}
