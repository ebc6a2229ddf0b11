package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Numbers;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.WriteEntryBuilder;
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
    /** The row with {@code primaryKey} already has the key that a write needs in an index. */
    public record Conflict(int indexNumber, byte[] primaryKey) {}

    final TableWriter writer;
    private final Transaction transaction;
    private final EpochState epochState;
    private final Store store;
    private final UncommittedRows uncommittedRows;
    private TableLayout table;
    private @Nullable ColumnNames columnNames;
    private @Nullable LockAssumptions assumptions;
    private boolean hasReusedName;
    private @Nullable AutoIncrementCounter counter;
    private @Nullable RowLocker locker;

    /** The layout in the plan of the running statement. */
    private TableLayout plannedTable;

    TableWrites(Transaction transaction, TableLayout table, TableWriter writer, EpochState epochState, Store store) {
        this.transaction = transaction;
        this.table = table;
        this.plannedTable = table;
        this.writer = writer;
        this.epochState = epochState;
        this.store = store;
        this.uncommittedRows = writer.rows;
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

    /** Returns the locker of the current statement. */
    public RowLocker getLocker() {
        return requireNonNull(locker);
    }

    /** Opens a view of everything that has been applied, which the caller must close. */
    public ReadView openLatestView() {
        ReadView view = store.openReadView();
        // The layout changes only after this writer is aborted, so the check must follow the opening.
        if (writer.hasState(TableWriter.State.ABORTED)) {
            view.close();
            throw Transaction.createLayoutError(table);
        }
        if (transaction.hasLostEpoch()) {
            view.close();
            transaction.checkEpoch();
        }
        return view;
    }

    /**
     * Inserts a row, or replaces {@code previous} with it. Returns the first conflict, in which case nothing changes.
     * The conflicting key stays locked: exclusively if the caller {@code changesDuplicate}, and otherwise shared.
     * A null in the position of a {@link RowIdColumn} is replaced with a new id.
     */
    public @Nullable Conflict writeRow(
            @Nullable LockedRow previous, @Nullable Object[] values, boolean changesDuplicate) {
        int rowIdPosition = table.getRowIdPosition();
        if (rowIdPosition >= 0 && values[rowIdPosition] == null) {
            values[rowIdPosition] = epochState.rowIds().generateId(this);
        }
        LockMode mode = changesDuplicate ? LockMode.EXCLUSIVE : LockMode.EXCLUSIVE_IF_ABSENT;
        int lockPosition = transaction.getLocks().getLockPosition();
        @Nullable KeyLock[] removed = new @Nullable KeyLock[table.getIndexCount()];
        @Nullable KeyLock[] added = new @Nullable KeyLock[table.getIndexCount()];
        byte[] image = null;
        while (true) {
            int duplicateIndex;
            try {
                duplicateIndex = lockChangedKeys(previous, values, mode, removed, added);
            } catch (RuntimeException e) {
                transaction.getLocks().releaseLocksAfter(lockPosition);
                throw e;
            }
            if (duplicateIndex >= 0) {
                KeyLock duplicate = requireNonNull(added[duplicateIndex]);
                // Which row an upsert changes depends on the absence of its earlier keys.
                if (!changesDuplicate || !transaction.isRepeatableRead()) {
                    transaction.getLocks().releaseLocksAfter(lockPosition, duplicate::equals);
                }
                return new Conflict(
                        duplicateIndex,
                        duplicateIndex == TableLayout.PRIMARY ? duplicate.key.bytes() : duplicate.getValue());
            }
            image = image != null ? image : encodeRow(previous, values);
            if (tryWrite(previous, image, removed, added, lockPosition)) {
                return null;
            }
            transaction.getLocks().releaseLocksAfter(lockPosition);
            getLocker().awaitRanges(new RowKeys(table, image), true);
        }
    }

    public void deleteRow(LockedRow row) {
        if (table.getRowIdPosition() >= 0) {
            epochState.rowIds().reserveStoredIds(this);
        }
        @Nullable KeyLock[] removed = new @Nullable KeyLock[table.getIndexCount()];
        for (int number = 1; number < removed.length; number++) {
            removed[number] = table.getIndex(number).unique() ? lockRemovedKey(number, row) : null;
        }
        // A deletion adds no key to any range, so it cannot fail.
        var _ = tryWrite(
                row,
                KeyLock.ABSENT,
                removed,
                new @Nullable KeyLock[removed.length],
                transaction.getLocks().getLockPosition());
    }

    /**
     * Stores the locks of the unique keys that a write removes and adds in the arrays, by index number. Returns the
     * number of the first index in which another row has the added key, or -1.
     */
    private int lockChangedKeys(
            @Nullable LockedRow previous,
            @Nullable Object[] values,
            LockMode mode,
            @Nullable KeyLock[] removed,
            @Nullable KeyLock[] added) {
        boolean samePrimaryKey =
                previous != null && table.haveSameValues(TableLayout.PRIMARY, previous.getValues(), values);
        for (int number = 0; number < added.length; number++) {
            if (table.getIndex(number).unique()
                    && !(samePrimaryKey
                            && table.haveSameValues(
                                    number, requireNonNull(previous).getValues(), values))) {
                removed[number] = previous == null ? null : lockRemovedKey(number, previous);
                KeyLock lock = lockAddedKey(number, values, mode);
                added[number] = lock;
                if (lock != null && !lock.equals(removed[number]) && lock.getValue().length > 0) {
                    return number;
                }
            }
        }
        return -1;
    }

    /**
     * Records a change whose keys are locked, unless {@code image} is in a range that another transaction has locked.
     * A scan registers its range before it takes the monitor of these rows, so one of the two sees the other.
     */
    private boolean tryWrite(
            @Nullable LockedRow previous,
            byte[] image,
            @Nullable KeyLock[] removed,
            @Nullable KeyLock[] added,
            int lockPosition) {
        RangeLockTable ranges = getLocker().ranges;
        KeyLock newRowLock = added[TableLayout.PRIMARY];
        KeyLock rowLock = newRowLock != null ? newRowLock : requireNonNull(requireNonNull(previous).lock);
        synchronized (uncommittedRows) {
            if (!ranges.isEmpty()
                    && !ranges.tryPublishWrite(
                            transaction, new RowKeys(table, previous == null ? null : previous.getImage()), image)) {
                return false;
            }
            writeValue(TableLayout.PRIMARY, removed[TableLayout.PRIMARY], KeyLock.ABSENT, lockPosition);
            writeValue(TableLayout.PRIMARY, rowLock, image, lockPosition);
            for (int number = 1; number < removed.length; number++) {
                writeValue(number, removed[number], KeyLock.ABSENT, lockPosition);
                writeValue(number, added[number], rowLock.key.bytes(), lockPosition);
            }
            return true;
        }
    }

    /** Returns whether this transaction has changed or deleted the row, so that its stored version is hidden. */
    public boolean isModified(byte[] primaryKey) {
        KeyLock lock = epochState.locks().findLock(table.createLockKey(TableLayout.PRIMARY, primaryKey));
        return lock != null && lock.isModifiedBy(transaction);
    }

    /** Returns the index keys and images of this transaction's rows from {@code start} to {@code end}, exclusive. */
    public Iterator<Map.Entry<byte[], byte[]>> scanUncommittedRows(
            int indexNumber, byte[] start, byte[] end, boolean descending) {
        return uncommittedRows.scanIndex(
                table, indexNumber, new ScanRange(start, end, descending), transaction.getMemoryPool());
    }

    /** Records that a locking read has searched for a value that {@code column} cannot store, and so has locked no key. */
    public void recordUnstorableValue(Column column) {
        if (transaction.isRepeatableRead()) {
            getAssumptions().addColumn(column);
        }
    }

    /** Records a locking lookup in a secondary unique index, whose key may be released or written afterwards. */
    void recordUniqueLookup(IndexDefinition index) {
        if (transaction.isRepeatableRead()) {
            getAssumptions().addUniqueIndex(index);
        }
    }

    private LockAssumptions getAssumptions() {
        assumptions = assumptions != null ? assumptions : new LockAssumptions();
        return assumptions;
    }

    void beginStatement(TableLayout planned, LockRequester requester) {
        plannedTable = planned;
        locker = new RowLocker(transaction, this, epochState, requester.control(), requester.rowLockTimeout());
    }

    void endStatement() {
        uncommittedRows.endScans();
        locker = null;
    }

    /** Returns whether the running statement has used a layout of the table that is no longer current, or may have missed a foreign key to it. */
    boolean hasUsedOutdatedLayout() {
        return locker != null
                && (!locker.table.isCurrent(store.getCatalog()) || plannedTable.hasNewerChild(store.getCatalog()));
    }

    /**
     * Continues in the current layout after a change of metadata, which keeps the encoded rows valid. Throws if the
     * change has ended a lock, or has replaced the column for which the rows were numbered.
     */
    void adoptCurrentLayout() {
        Catalog catalog = store.getCatalog();
        checkNotAborted();
        if (table.isCurrent(catalog)) {
            return;
        }
        transaction.checkEpoch();
        TableLayout current = new TableLayout(catalog, requireNonNull(catalog.findTable(writer.tableId)));

        if (losesLocks(current) || current.findAutoIncrementColumnId() != table.findAutoIncrementColumnId()) {
            throw Transaction.createLayoutError(table);
        }
        if (columnNames == null) {
            columnNames = new ColumnNames(table.getDefinition());
        }
        hasReusedName |= !columnNames.bindNames(current.getDefinition());
        table = current;
        counter = counter == null ? null : epochState.getCounter(current, store);
    }

    private boolean losesLocks(TableLayout current) {
        for (IndexDefinition index : table.getDefinition().indexes()) {
            long keyspaceId = index.keyspaceId();
            // Writers take key locks only in unique indexes.
            boolean keepsLocks = current.getDefinition().indexes().stream()
                    .anyMatch(kept -> kept.keyspaceId() == keyspaceId && (kept.unique() || !index.unique()));
            if (!keepsLocks
                    && (transaction.getLocks().hasReadKeyspace(keyspaceId, current.hasKeyspace(keyspaceId))
                            || (assumptions != null && assumptions.reliesOnIndex(keyspaceId)))) {
                return true;
            }
        }
        return assumptions != null && assumptions.hasWidenedColumn(table.getDefinition(), current.getDefinition());
    }

    /** A transaction can commit after a column name has moved, but a further statement could use the wrong column. */
    void checkColumnNames() {
        if (hasReusedName) {
            throw Transaction.createLayoutError(table);
        }
    }

    private void checkNotAborted() {
        if (writer.hasState(TableWriter.State.ABORTED)) {
            throw Transaction.createLayoutError(table);
        }
    }

    void appendChanges(WriteEntryBuilder entry) {
        entry.startTable(table.getDefinition().id(), table.getVersion(), counter == null ? 0 : counter.getNextValue());
        uncommittedRows.appendChanges(entry);
    }

    /** Returns an upper bound of the number of row changes that {@link #appendChanges} adds. */
    int getChangeCount() {
        return uncommittedRows.getVersionCount();
    }

    /** Returns whether an entry that was built for the present layout may be submitted. */
    boolean tryBeginCommit() {
        if (!writer.changeState(TableWriter.State.OPEN, TableWriter.State.COMMITTING)) {
            throw Transaction.createLayoutError(table);
        }
        return transaction.getGate().mayCommit(writer) && table.isCurrent(store.getCatalog());
    }

    /**
     * A row keeps its number, and gets one at its first write during a migration. After a rollback it gets none, because a
     * retry first drains the table's writers and then scans every row.
     */
    private @Nullable Object[] appendRowNumber(@Nullable LockedRow previous, @Nullable Object[] values) {
        Object number = previous == null ? null : table.readRowNumber(previous.getImage());
        @Nullable Object[] numbered = Arrays.copyOf(values, values.length + 1);
        numbered[values.length] =
                number != null || !epochState.mayBeMigrating().test(writer.tableId) ? number : generateRowNumber();
        return numbered;
    }

    private Object generateRowNumber() {
        return table.numbersRowIds()
                ? epochState.rowIds().generateRowNumber(epochState.epoch())
                : Numbers.fromUnsigned(getAutoIncrementCounter().reserveValue());
    }

    private byte[] encodeRow(@Nullable LockedRow previous, @Nullable Object[] values) {
        RowCodec numberedCodec = table.getNumberedRowCodec();
        byte[] image = numberedCodec == null ? null : numberedCodec.encodeRow(appendRowNumber(previous, values));
        // A number must not fail a client's write, least of all after its migration has rolled back.
        if (image == null || (image.length > SqlLimits.MAX_ROW_BYTES && writer.owner.isSession())) {
            image = table.getRowCodec().encodeRow(values);
        }
        if (image.length > SqlLimits.MAX_ROW_BYTES) {
            throw new SqlException(
                    ErrorCode.ROW_TOO_LARGE,
                    "Row size too large: " + image.length + " bytes, and the limit is " + SqlLimits.MAX_ROW_BYTES);
        }
        return image;
    }

    private void writeValue(int indexNumber, @Nullable KeyLock lock, byte[] value, int lockPosition) {
        if (lock != null) {
            transaction.writeValue(
                    indexNumber == TableLayout.PRIMARY ? uncommittedRows : null, lock, value, lockPosition);
        }
    }

    private @Nullable KeyLock lockRemovedKey(int indexNumber, LockedRow row) {
        byte[] key = table.encodeUniqueKey(indexNumber, row.getValues());
        return key == null ? null : getLocker().lockKeyOfRow(indexNumber, key, row);
    }

    private @Nullable KeyLock lockAddedKey(int indexNumber, @Nullable Object[] values, LockMode mode) {
        byte[] key = table.encodeUniqueKey(indexNumber, values);
        return key == null ? null : getLocker().lockKey(indexNumber, key, mode, Statement.LockWait.WAIT);
    }
}
