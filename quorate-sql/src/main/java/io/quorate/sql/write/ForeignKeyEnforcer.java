package io.quorate.sql.write;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.stored.TableExpressions;
import io.quorate.language.syntax.Statement.Locking;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Text;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.TableUse;
import io.quorate.sql.write.ForeignKeyPlan.Step;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.LockingCursor;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.ScanRange;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one statement together with their checks and cascades (journal/foreign-keys.md).
 *
 * <p>A child row is written under a shared lock on its parent, and a parent's key is removed under an exclusive one, after
 * which its children are read with locks. So of two such transactions the later sees the earlier, also before that is applied.
 */
final class ForeignKeyEnforcer {
    private static final int MAX_DEPTH = 15;

    /**
     * A row whose steps are running. InnoDB has then changed only the indexes before {@link #indexNumber}, which decides
     * whether a row can reference itself.
     */
    private static final class ChangedRow {
        final TableLayout table;
        final @Nullable Object @Nullable [] before;
        final @Nullable Object @Nullable [] after;
        int indexNumber;

        ChangedRow(TableLayout table, @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
            this.table = table;
            this.before = before;
            this.after = after;
        }

        boolean isIn(TableLayout other) {
            return table.getDefinition().id() == other.getDefinition().id();
        }

        boolean changesIndex(int number) {
            return before == null || after == null || !table.haveSameValues(number, before, after);
        }
    }

    private final ForeignKeyPlan plan;
    private final ExecutionContext context;
    private final Transaction transaction;

    /** The row that the statement changes, and then one row for each level of the cascade. */
    private final List<ChangedRow> path = new ArrayList<>(2);

    private ForeignKeyEnforcer(ForeignKeyPlan plan, ExecutionContext context) {
        this.plan = plan;
        this.context = context;
        transaction = context.getTransaction();
    }

    /** Returns null if the statement has nothing to enforce. */
    static @Nullable ForeignKeyEnforcer createIfNeeded(ForeignKeyPlan plan, ExecutionContext context) {
        return !plan.isEmpty()
                        && Objects.equals(context.getSessionAccess().getSystemVariable("foreign_key_checks", false), 1L)
                ? new ForeignKeyEnforcer(plan, context)
                : null;
    }

    /** Returns whether IGNORE skips the row that has caused {@code error}. */
    static boolean isIgnorable(SqlException error) {
        return error.getCode() == ErrorCode.ROW_IS_REFERENCED || error.getCode() == ErrorCode.NO_REFERENCED_ROW;
    }

    /** Like {@link TableWrites#writeRow}. Nothing changes if it throws {@code SqlException}. */
    TableWrites.@Nullable Conflict writeRow(
            TableWrites writes, @Nullable LockedRow previous, @Nullable Object[] values, boolean changesDuplicate) {
        return changeRow(writes, previous, values, changesDuplicate, null);
    }

    /** Nothing changes if it throws {@code SqlException}. */
    void deleteRow(TableWrites writes, LockedRow row) {
        changeRow(writes, row, null, false, null);
    }

    /** {@code cause} is the foreign key that cascades to this row. */
    private TableWrites.@Nullable Conflict changeRow(
            TableWrites writes,
            @Nullable LockedRow previous,
            @Nullable Object @Nullable [] values,
            boolean changesDuplicate,
            @Nullable ForeignKey cause) {
        ChangedRow row = new ChangedRow(writes.getTable(), previous == null ? null : previous.getValues(), values);
        int undoPosition = transaction.getUndoPosition();
        path.add(row);
        try {
            List<Step> steps = lockParents(row, cause);
            TableWrites.Conflict conflict = null;
            if (values == null) {
                writes.deleteRow(requireNonNull(previous));
            } else {
                conflict = writes.writeRow(previous, values, changesDuplicate);
            }
            for (Step step : steps) {
                // A violation precedes a duplicate in the same or a later index.
                if (conflict == null || step.indexNumber() <= conflict.indexNumber()) {
                    runStep(step, row, conflict == null);
                }
            }
            if (conflict != null) {
                transaction.rollbackTo(undoPosition);
            }
            return conflict;
        } catch (SqlException e) {
            transaction.rollbackTo(undoPosition);
            throw e;
        } finally {
            path.removeLast();
        }
    }

    /**
     * Returns the steps that remain for {@code row}. Its parents are locked before it is written, or a transaction that
     * deletes one of them would wait for this row, in a deadlock. A parent that the row's own cascades can change is
     * checked again.
     */
    private List<Step> lockParents(ChangedRow row, @Nullable ForeignKey cause) {
        List<Step> remaining = new ArrayList<>();
        for (Step step : plan.listSteps(row.table)) {
            if (step.isParent()) {
                if (row.before != null && row.changesIndex(step.indexNumber())) {
                    remaining.add(step);
                }
            } else if (row.after != null
                    && !step.key().equals(cause)
                    && (row.changesIndex(step.indexNumber()) || row.changesIndex(TableLayout.PRIMARY))) {
                @Nullable Object[] key = readKey(step, row.table, row.after);
                if (key != null
                        && (step.link() == null
                                || lockParent(step, key) == null
                                || isOnPath(plan.getOtherUse(step).table())
                                || plan.cascadesTo(plan.getOtherUse(step)))) {
                    remaining.add(step);
                }
            }
        }
        return remaining;
    }

    private boolean isOnPath(TableLayout table) {
        return path.stream().anyMatch(row -> row.isIn(table));
    }

    private void runStep(Step step, ChangedRow row, boolean isWritten) {
        row.indexNumber = step.indexNumber();
        @Nullable Object[] key = readKey(step, row.table, requireNonNull(step.isParent() ? row.before : row.after));
        if (key == null) {
            return;
        }
        if (step.isParent()) {
            applyAction(step, row, key);
        } else if (step.link() == null || !(hasParent(step, key) || (!isWritten && referencesItself(step, row, key)))) {
            throw step.key().createOrphanError(row.table.getDefinition());
        }
    }

    /** Returns the values of the step's columns, or null if one of them is NULL. */
    private static @Nullable Object @Nullable [] readKey(Step step, TableLayout table, @Nullable Object[] values) {
        int[] positions = table.getColumnPositions(step.indexNumber());
        @Nullable Object[] key = new @Nullable Object[step.key().columnIds().size()];
        for (int part = 0; part < key.length; part++) {
            key[part] = values[positions[part]];
            if (key[part] == null) {
                return null;
            }
        }
        return key;
    }

    private TableWrites getOtherWrites(Step step) {
        TableUse use = plan.getOtherUse(step);
        if (!context.locksRows(use)) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to table '%s', which foreign key '%s' needs: this transaction reads a snapshot of its import"
                            .formatted(
                                    step.getOtherTable().getQualifiedName(),
                                    step.key().name()));
        }
        return context.getWrites(use);
    }

    private byte[] encodeOtherKey(Step step, @Nullable Object[] key) {
        return plan.getOtherUse(step)
                .table()
                .getKeyCodec(step.getOtherIndexNumber())
                .encodePrefix(key);
    }

    private @Nullable LockedRow lockParent(Step step, @Nullable Object[] key) {
        return lockUniqueRow(step, key, Locking.FOR_SHARE);
    }

    private @Nullable LockedRow lockUniqueRow(Step step, @Nullable Object[] key, Locking mode) {
        context.recordWork(RowLocker.LOOKUP_WORK);
        int lockPosition = transaction.getLocks().getLockPosition();
        LockedRow row = getOtherWrites(step)
                .getLocker()
                .lockRowByUniqueKey(step.getOtherIndexNumber(), encodeOtherKey(step, key), mode);
        if (row == null && !transaction.isRepeatableRead()) {
            transaction.getLocks().releaseLocksAfter(lockPosition);
        }
        return row;
    }

    private boolean hasParent(Step step, @Nullable Object[] key) {
        LockedRow parent = lockParent(step, key);
        return (parent != null && !isEntryPending(step, parent)) || findOutdatedEntry(step, key) != null;
    }

    private boolean referencesItself(Step step, ChangedRow row, @Nullable Object[] key) {
        return row.isIn(plan.getOtherUse(step).table())
                && step.getOtherIndexNumber() < step.indexNumber()
                && hasKey(step, requireNonNull(row.after), key);
    }

    /** Returns whether {@code found} is a row on the path that InnoDB has yet to add to the index that the step reads. */
    private boolean isEntryPending(Step step, LockedRow found) {
        TableLayout table = plan.getOtherUse(step).table();
        for (ChangedRow row : path) {
            if (row.isIn(table)
                    && row.after != null
                    && step.getOtherIndexNumber() >= row.indexNumber
                    && table.haveSameValues(TableLayout.PRIMARY, row.after, found.getValues())) {
                return true;
            }
        }
        return false;
    }

    /** Returns a row on the path whose former entry with {@code key} InnoDB has yet to remove from the index that the step reads. */
    private @Nullable ChangedRow findOutdatedEntry(Step step, @Nullable Object[] key) {
        TableLayout table = plan.getOtherUse(step).table();
        for (ChangedRow row : path) {
            if (row.isIn(table)
                    && row.before != null
                    && step.getOtherIndexNumber() > row.indexNumber
                    && hasKey(step, row.before, key)) {
                return row;
            }
        }
        return null;
    }

    /** Returns whether {@code values}, a row of the table that the step reads, has {@code key}. */
    private boolean hasKey(Step step, @Nullable Object[] values, @Nullable Object[] key) {
        int[] positions = plan.getOtherUse(step).table().getColumnPositions(step.getOtherIndexNumber());
        @Nullable Object[] ownKey = new @Nullable Object[key.length];
        Arrays.setAll(ownKey, part -> values[positions[part]]);
        return Arrays.equals(encodeOtherKey(step, ownKey), encodeOtherKey(step, key));
    }

    private void applyAction(Step step, ChangedRow parent, @Nullable Object[] key) {
        ForeignKey.Action action =
                parent.after == null ? step.key().onDelete() : step.key().onUpdate();
        TableWrites writes = getOtherWrites(step);
        TableLayout table = writes.getTable();
        boolean deletesChildren = parent.after == null && action == ForeignKey.Action.CASCADE;
        // As in InnoDB, an update cannot cascade to a table that the cascade has already updated.
        boolean restricts = !action.changesChildRows()
                || (!deletesChildren && path.stream().anyMatch(row -> row.isIn(table) && row.after != null));
        List<byte[]> primaryKeys = lockChildren(step, key, restricts);
        if (restricts && (!primaryKeys.isEmpty() || findOutdatedEntry(step, key) != null)) {
            throw step.key().createReferencedRowError(step.getOtherTable());
        }
        if (path.size() >= MAX_DEPTH && (!primaryKeys.isEmpty() || findOutdatedEntry(step, key) != null)) {
            throw new SqlException(
                    ErrorCode.CASCADE_TOO_DEEP,
                    "Foreign key cascade delete/update exceeds max depth of " + MAX_DEPTH + ".");
        }
        for (byte[] primaryKey : primaryKeys) {
            context.recordWork(table.getIndexCount() * RowLocker.LOOKUP_WORK);
            // The cascade of an earlier child can have changed this one.
            LockedRow child = writes.getLocker().lockRow(primaryKey, Locking.FOR_UPDATE);
            if (child == null || !hasKey(step, child.getValues(), key)) {
                continue;
            }
            @Nullable
            Object[] values = deletesChildren
                    ? null
                    : assignKey(step, table, child, action == ForeignKey.Action.CASCADE ? parent : null);
            TableWrites.Conflict conflict = changeRow(writes, child, values, false, step.key());
            if (conflict != null) {
                throw createDuplicateError(table, conflict);
            }
        }
    }

    /** Returns the primary keys of the rows that reference {@code key}. If the key {@code restricts}, the first suffices. */
    private List<byte[]> lockChildren(Step step, @Nullable Object[] key, boolean restricts) {
        TableWrites writes = getOtherWrites(step);
        TableLayout table = writes.getTable();
        int indexNumber = step.getOtherIndexNumber();
        KeyCodec primaryKeyCodec = table.getKeyCodec(TableLayout.PRIMARY);
        Locking mode = restricts ? Locking.FOR_SHARE : Locking.FOR_UPDATE;
        if (table.getIndex(indexNumber).isUniqueKeyOf(step.key().columnIds())) {
            LockedRow child = lockUniqueRow(step, key, mode);
            return child == null || isEntryPending(step, child)
                    ? List.of()
                    : List.of(primaryKeyCodec.encodeKey(child.getValues()));
        }
        transaction.prepareBlockingRead();
        byte[] prefix = encodeOtherKey(step, key);
        LockingCursor.Request request = new LockingCursor.Request(
                indexNumber,
                mode,
                reader -> requireNonNull(reader.get()),
                table.getRowCodec()::decodeRow,
                !restricts,
                false);
        List<byte[]> primaryKeys = new ArrayList<>();
        int rangePosition = transaction.getLocks().getRangePosition();
        try (LockingCursor cursor = new LockingCursor(
                writes.getLocker(), request, new ScanRange(prefix, KeyCodec.getPrefixEnd(prefix), false))) {
            LockedRow child;
            while ((!restricts || primaryKeys.isEmpty()) && (child = cursor.readRow()) != null) {
                if (!isEntryPending(step, child)) {
                    primaryKeys.add(primaryKeyCodec.encodeKey(child.getValues()));
                }
            }
        } finally {
            // The parent's lock keeps new children away, so the scan has missed none.
            var _ = transaction.getLocks().endScan(rangePosition);
        }
        return primaryKeys;
    }

    /** Returns the values of {@code child} with the changed parts of the key of {@code parent}, or with NULL without a parent. */
    private @Nullable Object[] assignKey(Step step, TableLayout table, LockedRow child, @Nullable ChangedRow parent) {
        @Nullable Object[] values = child.getValues().clone();
        int[] positions = table.getColumnPositions(step.getOtherIndexNumber());
        BitSet assignedPositions = new BitSet();
        for (int part = 0; part < step.key().columnIds().size(); part++) {
            Object value = null;
            if (parent != null) {
                int parentPosition = parent.table.getColumnPositions(step.indexNumber())[part];
                value = requireNonNull(parent.after)[parentPosition];
                if (Objects.equals(value, requireNonNull(parent.before)[parentPosition])) {
                    continue;
                }
            }
            Column column = table.getColumn(positions[part]);
            Object stored = coerceValue(step, value, column);
            if (value != null && !isSameKey(value, requireNonNull(stored), column.type())) {
                throw step.key().createReferencedRowError(step.getOtherTable());
            }
            values[positions[part]] = stored;
            assignedPositions.set(positions[part]);
        }
        TableExpressions expressions = table.getExpressions();
        if (expressions != null) {
            expressions.computeColumns(
                    values,
                    assignedPositions,
                    context,
                    (value, position) -> coerceValue(step, value, table.getColumn(position)));
            // A CHECK constraint cannot use the key's columns, but it can use a column that is computed from them.
            SqlException violation = expressions.findViolation(values, context);
            if (violation != null) {
                throw violation;
            }
        }
        return values;
    }

    /** As in InnoDB, a value that the child cannot store restricts the parent's update. */
    private @Nullable Object coerceValue(Step step, @Nullable Object value, Column column) {
        return Coercion.coerceIgnoringErrors(value, column, context.getTimeZone(), 1, _ -> {
            throw step.key().createReferencedRowError(step.getOtherTable());
        });
    }

    /** An assignment cuts trailing white space and pads a BINARY without a warning, which can give another parent's key. */
    private static boolean isSameKey(Object parentValue, Object childValue, ColumnType childType) {
        return switch (parentValue) {
            case Text text ->
                text.countCharacters() <= childType.length()
                        && CollationKeys.of(childType.collation()).compare(text.bytes(), ((Text) childValue).bytes())
                                == 0;
            case Binary binary -> binary.equals(childValue);
            default -> true;
        };
    }

    private SqlException createDuplicateError(TableLayout child, TableWrites.Conflict conflict) {
        ChangedRow first = path.getFirst();
        return new SqlException(
                ErrorCode.CASCADE_DUPLICATE_ENTRY,
                "Foreign key constraint for table '%s', record '%s' would lead to a duplicate entry in table '%s', key '%s'"
                        .formatted(
                                first.table.getDefinition().name(),
                                first.table.describeKey(
                                        first.table.getRowIdPosition() < 0 ? TableLayout.PRIMARY : first.indexNumber,
                                        requireNonNull(first.after != null ? first.after : first.before)),
                                child.getDefinition().name(),
                                child.getIndex(conflict.indexNumber()).name()));
    }
}
