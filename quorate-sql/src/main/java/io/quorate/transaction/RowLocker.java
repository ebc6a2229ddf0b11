package io.quorate.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement.LockWait;
import io.quorate.language.syntax.Statement.Locking;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Acquires the key locks of one statement in one table, and reads the newest values under them.
 *
 * <p>A request gives up its key lock while it waits for a range lock, because the holder of the range may need that
 * key.
 */
public final class RowLocker {
    /** A point in a statement, for {@link #releaseOtherRows}. */
    public record Mark(int lockPosition, int scanCount) {}

    /** The cost of a point read in units of one scanned row. */
    public static final int LOOKUP_WORK = 4;

    /** A lookup that has lost its key or its row to others this often keeps only the row. */
    private static final int MAX_LOOKUP_ROUND_COUNT = 16;

    final Transaction transaction;
    final TableLayout table;
    final RangeLockTable ranges;
    final LockTable keyLocks;
    final ExecutionControl control;
    private final TableWrites writes;
    private final Duration timeout;
    private int scanCount;

    RowLocker(
            Transaction transaction,
            TableWrites writes,
            EpochState epochState,
            ExecutionControl control,
            Duration timeout) {
        this.transaction = transaction;
        this.writes = writes;
        this.control = control;
        this.timeout = timeout;
        table = writes.getTable();
        ranges = epochState.getRangeLocks(table);
        keyLocks = epochState.locks();
    }

    public Transaction getTransaction() {
        return transaction;
    }

    /** Precedes each read of the table whose locks the statement keeps. */
    public void recordScan() {
        scanCount++;
    }

    public Mark createMark() {
        return new Mark(transaction.getLocks().getLockPosition(), scanCount);
    }

    /**
     * Releases the locks that a scan has taken in this table since {@code mark}, except those of {@code rows}. It keeps all
     * if a subquery has read the table meanwhile, because the subquery can rely on any of them.
     */
    public void releaseOtherRows(Mark mark, List<LockedRow> rows) {
        if (mark.scanCount() != scanCount) {
            return;
        }
        Set<KeyLock.Key> retained =
                rows.stream().map(row -> requireNonNull(row.lock).key).collect(Collectors.toSet());
        transaction
                .getLocks()
                .releaseLocksAfter(
                        mark.lockPosition(),
                        lock -> !table.hasKeyspace(lock.key.keyspaceId()) || retained.contains(getRowKey(lock)));
    }

    /** Returns those of {@code rows} that the transaction had already locked at {@code mark}. */
    public List<LockedRow> listRowsLockedBefore(Mark mark, List<LockedRow> rows) {
        Set<KeyLock> laterLocks = transaction.getLocks().listLocksAfter(mark.lockPosition());
        return rows.stream().filter(row -> !laterLocks.contains(row.lock)).toList();
    }

    /** Returns the primary key of the row to which a lock in this table belongs. */
    private KeyLock.Key getRowKey(KeyLock lock) {
        return lock.key.keyspaceId() == table.getIndex(TableLayout.PRIMARY).keyspaceId()
                ? lock.key
                : table.createLockKey(TableLayout.PRIMARY, requireNonNullElse(lock.submittedValue, KeyLock.ABSENT));
    }

    /** Collects the rows that other transactions write in the table, until the statement ends. */
    public WriteWatch watchWrites() {
        WriteWatch watch = new WriteWatch(transaction, table, ranges);
        transaction.getLocks().addWatch(watch);
        return watch;
    }

    /** Locks a primary key, and returns its row unless there is none or it is skipped. */
    public @Nullable LockedRow lockRow(byte[] primaryKey, Locking mode) {
        KeyLock lock = lockPrimaryKey(primaryKey, mode);
        return lock == null ? null : readRow(lock);
    }

    /**
     * Locks and returns the row that has {@code key} in a unique index, unless it is skipped. If no row has it, locks
     * the key instead.
     */
    public @Nullable LockedRow lockRowByUniqueKey(int indexNumber, byte[] key, Locking mode) {
        if (!keyLocks.priorityRequests.isEmpty()) {
            awaitPriorityRequests(indexNumber, new ScanRange(key, KeyCodec.getPrefixEnd(key), false), mode);
        }
        if (indexNumber == TableLayout.PRIMARY) {
            return lockRow(key, mode);
        }
        writes.recordUniqueLookup(table.getIndex(indexNumber));
        int lockPosition = transaction.getLocks().getLockPosition();
        try {
            return lockKeyAndRow(indexNumber, key, mode, lockPosition);
        } catch (RuntimeException e) {
            transaction.getLocks().releaseLocksAfter(lockPosition);
            throw e;
        }
    }

    /**
     * Keeps both locks, as InnoDB does, unless the transaction is large. It never waits for one while it holds the other,
     * because the holder of the row needs the key to change or delete the row, and the holder of the key may need the row.
     */
    private @Nullable LockedRow lockKeyAndRow(int indexNumber, byte[] key, Locking mode, int lockPosition) {
        TransactionLocks locks = transaction.getLocks();
        LockMode keyMode = mode.exclusive() ? LockMode.EXCLUSIVE_IF_PRESENT : LockMode.SHARED;
        for (int roundCount = 0; ; roundCount++) {
            KeyLock keyLock = lockKey(indexNumber, key, keyMode, mode.lockWait());
            if (keyLock == null || keyLock.getValue().length == 0) {
                return null;
            }
            byte[] primaryKey = keyLock.getValue();
            boolean keepsKey = !transaction.isLarge() && roundCount < MAX_LOOKUP_ROUND_COUNT;
            LockedRow row = keepsKey ? lockRow(primaryKey, new Locking(mode.exclusive(), LockWait.SKIP_LOCKED)) : null;
            if (row != null) {
                return row;
            }
            locks.releaseLocksAfter(lockPosition);
            KeyLock rowLock = lockPrimaryKey(primaryKey, mode);
            if (rowLock == null) {
                return null;
            }
            row = readRow(rowLock);
            if (row != null
                    && Arrays.equals(key, table.encodeUniqueKey(indexNumber, row.getValues()))
                    && (!keepsKey || lockKey(indexNumber, key, keyMode, LockWait.SKIP_LOCKED, primaryKey) != null)) {
                return row;
            }
            locks.releaseLocksAfter(lockPosition);
        }
    }

    @Nullable
    KeyLock lockPrimaryKey(byte[] primaryKey, Locking mode) {
        return lockKey(
                TableLayout.PRIMARY,
                primaryKey,
                mode.exclusive() ? LockMode.EXCLUSIVE_IF_PRESENT : LockMode.SHARED,
                mode.lockWait());
    }

    /** Locks the key that {@code row} has in a unique index. The row's lock determines its value, which spares a seek. */
    KeyLock lockKeyOfRow(int indexNumber, byte[] key, LockedRow row) {
        byte[] value = indexNumber == TableLayout.PRIMARY
                ? row.getImage()
                : requireNonNull(row.lock).key.bytes();
        return requireNonNull(lockKey(indexNumber, key, LockMode.EXCLUSIVE, LockWait.WAIT, value));
    }

    /** Locks a key of a unique index and reads its value. Returns null if the key is skipped. */
    @Nullable
    KeyLock lockKey(int indexNumber, byte[] key, LockMode mode, LockWait lockWait) {
        return lockKey(indexNumber, key, mode, lockWait, null);
    }

    private @Nullable KeyLock lockKey(
            int indexNumber, byte[] key, LockMode mode, LockWait lockWait, byte @Nullable [] knownValue) {
        int lockPosition = transaction.getLocks().getLockPosition();
        while (true) {
            KeyLock lock = keyLocks.acquireLock(new LockTable.Request(
                    transaction, table.createLockKey(indexNumber, key), mode, lockWait, control, timeout));
            if (lock == null) {
                return null;
            }
            if (lock.submittedValue == null) {
                byte[] stored = knownValue != null ? knownValue : readLockedValue(indexNumber, lock, lockPosition);
                lock.submittedValue = stored;
                transaction.addMemory(stored.length);
            }
            boolean exclusive = mode.isExclusive(lock.getValue());
            if (!exclusive && transaction.getLocks().getLockPosition() > lockPosition) {
                lock.downgrade();
            }
            RowKeys row = ranges.isEmpty() ? null : getRowKeys(indexNumber, lock);
            if (row == null || ranges.tryPassRanges(transaction, row, exclusive)) {
                return lock;
            }
            // An earlier hold of a row in another transaction's range was a shared one.
            lock.downgrade();
            transaction.getLocks().releaseLocksAfter(lockPosition);
            if (!LockTable.mayWait(lockWait)) {
                return null;
            }
            awaitRanges(row, exclusive);
        }
    }

    /** Returns once the ranges that kept the transaction from locking or creating {@code row} are released. */
    void awaitRanges(RowKeys row, boolean exclusive) {
        transaction.getLocks().recordConflict();
        long startNanos = System.nanoTime();
        Supplier<List<Transaction>> blockers = () -> ranges.listBlockers(transaction, row, exclusive);
        if (awaitFirstBlocker(blockers, startNanos)) {
            return;
        }
        if (exclusive) {
            transaction
                    .getLocks()
                    .setPriorityRequest(keyLocks.priorityRequests.addRequest(transaction, row.listKeys(), blockers));
        }
        while (!awaitFirstBlocker(blockers, startNanos)) {
            control.checkCancellation();
        }
    }

    /** Waits until one of {@code blockers} has ended, and returns whether none remains. */
    private boolean awaitFirstBlocker(Supplier<List<Transaction>> blockers, long startNanos) {
        List<Transaction> present = blockers.get();
        if (present.isEmpty()) {
            return true;
        }
        CompletableFuture<Boolean> released = present.getFirst().getLocks().getRangeRelease();
        while (!released.isDone() && System.nanoTime() - startNanos < LockTable.MAX_SPIN_NANOS) {
            Thread.onSpinWait();
        }
        if (!released.isDone()) {
            transaction.awaitSignal(
                    transaction.createWait("Waiting for range lock", blockers, released.copy()),
                    control,
                    timeout.toNanos() - (System.nanoTime() - startNanos));
        }
        return blockers.get().isEmpty();
    }

    /** Precedes a locking read of {@code range}. */
    void awaitPriorityRequests(int indexNumber, ScanRange range, Locking mode) {
        if (mode.lockWait() == LockWait.WAIT) {
            keyLocks.priorityRequests.awaitRequests(
                    transaction, table.getIndex(indexNumber).keyspaceId(), range, control, timeout);
        }
    }

    /** Returns a row as of the last submitted commit, or {@link KeyLock#ABSENT}, without locking it. */
    byte[] readSubmittedRow(byte[] primaryKey) {
        KeyLock.Key key = table.createLockKey(TableLayout.PRIMARY, primaryKey);
        KeyLock lock = keyLocks.findLock(key);
        byte[] image = lock == null ? null : lock.submittedValue;
        if (image == null) {
            return readStoredValue(TableLayout.PRIMARY, key);
        }
        transaction.getLocks().addDependency(requireNonNull(lock).getPendingCommit());
        return image;
    }

    ReadView openLatestView() {
        return writes.openLatestView();
    }

    private @Nullable LockedRow readRow(KeyLock lock) {
        byte[] image = lock.getValue();
        return image.length == 0
                ? null
                : new LockedRow(lock, image, table.getRowCodec().decodeRow(image));
    }

    private @Nullable RowKeys getRowKeys(int indexNumber, KeyLock lock) {
        byte[] value = lock.getValue();
        if (value.length == 0) {
            return null;
        }
        byte[] key = lock.key.bytes();
        if (indexNumber == TableLayout.PRIMARY) {
            return new RowKeys(table, value).setKey(indexNumber, key);
        }
        byte[] storedKey = Arrays.copyOf(key, key.length + value.length);
        System.arraycopy(value, 0, storedKey, key.length, value.length);
        return new RowKeys(table, null).setKey(indexNumber, storedKey);
    }

    /** No lock is held during an asynchronous read: the next attempt acquires it again, and finds the result. */
    private byte[] readLockedValue(int indexNumber, KeyLock lock, int lockPosition) {
        try {
            StatementReads reads = transaction.findAsynchronousReads();
            if (reads == null) {
                return readStoredValue(indexNumber, lock.key);
            }
            StatementReads.Read read = reads.findLockedRead(lock);
            if (read == null) {
                if (isProvenAbsent(indexNumber, lock.key)) {
                    return KeyLock.ABSENT;
                }
                read = reads.startLockedRead(keyLocks, lock, reader -> startRead(reader, indexNumber, lock.key));
            }
            List<Map.Entry<byte[], byte[]>> entries = reads.awaitEntries(read);
            if (entries.isEmpty()) {
                return KeyLock.ABSENT;
            }
            return indexNumber == TableLayout.PRIMARY
                    ? entries.getFirst().getValue()
                    : table.extractPrimaryKey(indexNumber, entries.getFirst().getKey());
        } catch (Suspension e) {
            transaction.getLocks().releaseLocksAfter(lockPosition);
            throw e;
        }
    }

    private CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startRead(
            StoreReader reader, int indexNumber, KeyLock.Key key) {
        try (ReadView view = openLatestView()) {
            return indexNumber == TableLayout.PRIMARY
                    ? reader.startLookup(view, key.keyspaceId(), key.bytes())
                    : reader.startScan(
                            view,
                            key.keyspaceId(),
                            new ScanRange(key.bytes(), KeyCodec.getPrefixEnd(key.bytes()), false),
                            1);
        }
    }

    /** A key that is submitted but not applied is still in the lock table, so the store's filter need not have it. */
    private boolean isProvenAbsent(int indexNumber, KeyLock.Key key) {
        if (indexNumber == TableLayout.PRIMARY) {
            return false;
        }
        try (ReadView view = openLatestView()) {
            return !view.mayContainUniqueKey(key.keyspaceId(), key.bytes());
        }
    }

    /** The view must be newer than the lock, or it could miss a commit whose pending image has been removed. */
    private byte[] readStoredValue(int indexNumber, KeyLock.Key key) {
        try (ReadView view = openLatestView()) {
            if (indexNumber == TableLayout.PRIMARY) {
                return requireNonNullElse(view.get(key.keyspaceId(), key.bytes()), KeyLock.ABSENT);
            }
            if (!view.mayContainUniqueKey(key.keyspaceId(), key.bytes())) {
                return KeyLock.ABSENT;
            }
            try (Cursor cursor =
                    view.openCursor(key.keyspaceId(), key.bytes(), KeyCodec.getPrefixEnd(key.bytes()), false)) {
                return cursor.next() ? table.extractPrimaryKey(indexNumber, cursor.getKey()) : KeyLock.ABSENT;
            }
        }
    }
}
