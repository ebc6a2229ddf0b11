package io.quorate.sql.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Numbers;
import io.quorate.sql.SqlLimits;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.syntax.Statement;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.payload.WriteEntryBuilder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The locks and uncommitted changes of one transaction in one table.
 *
 * <p>A write locks every unique key that it adds or removes. The lock's value includes pending and own changes, so a
 * key is free exactly if that value is absent.
 */
public final class TableWrites {
    /** The cost of a point read in units of one scanned row. */
    public static final int LOOKUP_WORK = 4;

    /** The row with {@code primaryKey} already has the key that a write needs in an index. */
    public record Conflict(int indexNumber, byte[] primaryKey) {}

    private final Transaction transaction;
    private final TableLayout table;
    private final WriteGate.Writer writer;
    private final EpochState epochState;
    private final Store store;
    private final UncommittedRows uncommittedRows;
    private @Nullable AutoIncrementCounter counter;
    private @Nullable ExecutionControl control;
    private Duration lockTimeout = Duration.ZERO;

    TableWrites(
            Transaction transaction, TableLayout table, WriteGate.Writer writer, EpochState epochState, Store store) {
        this.transaction = transaction;
        this.table = table;
        this.writer = writer;
        this.epochState = epochState;
        this.store = store;
        this.uncommittedRows = new UncommittedRows(table);
    }

    public TableLayout getTable() {
        return table;
    }

    public AutoIncrementCounter getAutoIncrementCounter() {
        if (counter == null) {
            counter = epochState.getCounter(table, store);
        }
        return counter;
    }

    /** Must precede a scan of the latest view, which lacks the writes that are acknowledged but not yet applied. */
    public void awaitAcknowledgedWrites() {
        requireNonNull(control).awaitVisibility(transaction.getVisibilityBarrier());
    }

    /** Opens a view of everything that has been applied, which the caller must close. */
    public ReadView openLatestView() {
        ReadView view = store.openReadView();
        // The layout changes only after this writer is aborted, so the check must follow the opening.
        if (writer.isAborted()) {
            view.close();
            throw Transaction.createLayoutError(table);
        }
        if (transaction.hasLostEpoch()) {
            view.close();
            transaction.checkEpoch();
        }
        return view;
    }

    /** Locks a primary key, and returns its row unless there is none or it is skipped. */
    public @Nullable LockedRow lockRow(byte[] primaryKey, Statement.Locking mode) {
        KeyLock lock = acquireLock(TableLayout.PRIMARY, primaryKey, mode);
        if (lock == null) {
            return null;
        }
        byte[] image = readValue(TableLayout.PRIMARY, lock);
        return image.length == 0
                ? null
                : new LockedRow(lock, image, table.getRowCodec().decodeRow(image));
    }

    /** Blocks until the pending images under the acquired locks are applied. */
    public void awaitDependencies() {
        requireNonNull(control).requireWorker();
        control.awaitResult(transaction.drainDependencies());
    }

    /**
     * Inserts a row, or replaces {@code previous} with it. Returns the first conflict, in which case nothing changes.
     */
    public @Nullable Conflict writeRow(@Nullable LockedRow previous, @Nullable Object[] values) {
        boolean samePrimaryKey =
                previous != null && table.haveSameValues(TableLayout.PRIMARY, previous.getValues(), values);
        @Nullable KeyLock[] removed = new @Nullable KeyLock[table.getIndexCount()];
        @Nullable KeyLock[] added = new @Nullable KeyLock[table.getIndexCount()];
        for (int number = 0; number < added.length; number++) {
            if (table.getIndex(number).unique()
                    && !(samePrimaryKey
                            && table.haveSameValues(
                                    number, requireNonNull(previous).getValues(), values))) {
                removed[number] = lockUniqueKey(number, previous == null ? null : previous.getValues());
                KeyLock lock = lockUniqueKey(number, values);
                byte[] owner = lock == null || lock.equals(removed[number]) ? KeyLock.ABSENT : readValue(number, lock);
                if (owner.length > 0) {
                    return new Conflict(
                            number,
                            number == TableLayout.PRIMARY
                                    ? requireNonNull(lock).key.bytes()
                                    : owner);
                }
                if (lock != null && number != TableLayout.PRIMARY) {
                    getFilter(number).addKey(lock.key.bytes());
                }
                added[number] = lock;
            }
        }
        KeyLock rowLock = samePrimaryKey ? requireNonNull(previous).lock : requireNonNull(added[TableLayout.PRIMARY]);
        added[TableLayout.PRIMARY] = null;
        writeValues(removed, KeyLock.ABSENT);
        writeValues(added, rowLock.key.bytes());
        transaction.writeValue(this, rowLock, encodeRow(previous, values));
        return null;
    }

    public void deleteRow(LockedRow row) {
        @Nullable KeyLock[] removed = new @Nullable KeyLock[table.getIndexCount()];
        removed[TableLayout.PRIMARY] = row.lock;
        for (int number = 1; number < removed.length; number++) {
            removed[number] = table.getIndex(number).unique() ? lockUniqueKey(number, row.getValues()) : null;
        }
        writeValues(removed, KeyLock.ABSENT);
    }

    /** Returns whether this transaction has changed or deleted the row, so that its stored version is hidden. */
    public boolean isModified(byte[] primaryKey) {
        KeyLock lock = epochState.locks().findLock(createKey(TableLayout.PRIMARY, primaryKey));
        return lock != null && lock.isModifiedBy(transaction);
    }

    /** Returns the index keys and images of this transaction's rows from {@code start} to {@code end}, exclusive. */
    public Iterator<Map.Entry<byte[], byte[]>> scanUncommittedRows(
            int indexNumber, byte[] start, byte[] end, boolean descending) {
        return uncommittedRows.scanIndex(indexNumber, start, end, descending);
    }

    void beginStatement(ExecutionControl statementControl, Duration statementLockTimeout) {
        control = statementControl;
        lockTimeout = statementLockTimeout;
    }

    void checkNotAborted() {
        if (writer.isAborted()) {
            throw Transaction.createLayoutError(table);
        }
    }

    void setValue(KeyLock lock, byte @Nullable [] value) {
        lock.uncommittedValue = value;
        if (lock.key.keyspaceId() == table.getIndex(TableLayout.PRIMARY).keyspaceId()) {
            uncommittedRows.recordVersion(lock);
        }
    }

    void appendChanges(WriteEntryBuilder entry) {
        entry.startTable(table.getDefinition().id(), table.getVersion(), counter == null ? 0 : counter.getNextValue());
        uncommittedRows.appendChanges(entry);
    }

    void beginCommit() {
        if (!writer.tryBeginCommit()) {
            throw Transaction.createLayoutError(table);
        }
    }

    void leaveGate() {
        writer.leave();
    }

    /** A row keeps its number, and gets one at its first write after the table has gained the column. */
    private @Nullable Object[] appendRowNumber(@Nullable LockedRow previous, @Nullable Object[] values) {
        Object number = previous == null ? null : table.readRowNumber(previous.getImage());
        @Nullable Object[] numbered = Arrays.copyOf(values, values.length + 1);
        numbered[values.length] = number != null
                ? number
                : Numbers.fromUnsigned(getAutoIncrementCounter().reserveValues(1));
        return numbered;
    }

    private byte[] encodeRow(@Nullable LockedRow previous, @Nullable Object[] values) {
        RowCodec numberedCodec = table.getNumberedRowCodec();
        byte[] image = numberedCodec == null
                ? table.getRowCodec().encodeRow(values)
                : numberedCodec.encodeRow(appendRowNumber(previous, values));
        if (image.length > SqlLimits.MAX_ROW_BYTES) {
            throw new SqlException(
                    ErrorCode.ROW_TOO_LARGE,
                    "Row size too large: " + image.length + " bytes, and the limit is " + SqlLimits.MAX_ROW_BYTES);
        }
        return image;
    }

    private void writeValues(@Nullable KeyLock[] locks, byte[] value) {
        for (KeyLock lock : locks) {
            if (lock != null) {
                transaction.writeValue(this, lock, value);
            }
        }
    }

    private @Nullable KeyLock lockUniqueKey(int indexNumber, @Nullable Object @Nullable [] values) {
        byte[] key = table.encodeUniqueKey(indexNumber, values);
        return key == null ? null : acquireLock(indexNumber, key, Statement.Locking.FOR_UPDATE);
    }

    private @Nullable KeyLock acquireLock(int indexNumber, byte[] key, Statement.Locking mode) {
        return epochState
                .locks()
                .acquireLock(new LockTable.Request(
                        transaction, createKey(indexNumber, key), mode, requireNonNull(control), lockTimeout));
    }

    private UniqueKeyFilter getFilter(int indexNumber) {
        return epochState.filters().getFilter(table, indexNumber);
    }

    private KeyLock.Key createKey(int indexNumber, byte[] key) {
        return new KeyLock.Key(table.getIndex(indexNumber).keyspaceId(), key);
    }

    private byte[] readValue(int indexNumber, KeyLock lock) {
        byte[] value = lock.uncommittedValue != null ? lock.uncommittedValue : lock.submittedValue;
        if (value == null) {
            value = readStoredValue(indexNumber, lock.key);
            lock.submittedValue = value;
            transaction.addMemory(value.length);
        }
        return value;
    }

    /** The view must be newer than the lock, or it could miss a commit whose pending image has been removed. */
    private byte[] readStoredValue(int indexNumber, KeyLock.Key key) {
        try (ReadView view = openLatestView()) {
            if (indexNumber == TableLayout.PRIMARY) {
                return requireNonNullElse(view.get(key.keyspaceId(), key.bytes()), KeyLock.ABSENT);
            }
            if (!getFilter(indexNumber).mayContain(key.bytes())) {
                return KeyLock.ABSENT;
            }
            try (Cursor cursor =
                    view.openCursor(key.keyspaceId(), key.bytes(), KeyCodec.getPrefixEnd(key.bytes()), false)) {
                return cursor.next() ? table.extractPrimaryKey(indexNumber, cursor.getKey()) : KeyLock.ABSENT;
            }
        }
    }
}
