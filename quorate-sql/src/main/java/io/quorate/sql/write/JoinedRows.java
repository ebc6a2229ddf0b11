package io.quorate.sql.write;

import static java.util.Objects.requireNonNull;

import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.value.Binary;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.WriteJoin;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableWrites;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one target that a join has selected, each once, in the order of their first match. The join holds their
 * row or range locks, so they stay as they were read.
 */
final class JoinedRows {
    private static final int ENTRY_BYTES = 96;
    private static final @Nullable Object[] NO_VALUES = {};

    private final WriteJoin.Target target;
    private final List<ColumnAssignment> assignments;
    private final ExecutionContext context;
    private final TableWrites writes;
    private final RowEditor editor;
    private final Map<Binary, @Nullable Object[]> assignedValuesByKey = new LinkedHashMap<>();

    /** {@code assignments} is empty for a DELETE. They read a joined row, and have the positions of the target's row. */
    JoinedRows(
            WriteJoin.Target target,
            List<ColumnAssignment> assignments,
            ForeignKeyPlan foreignKeys,
            boolean ignore,
            ExecutionContext context) {
        this.target = target;
        this.assignments = assignments;
        this.context = context;
        writes = context.getWrites(target.use());
        editor = new RowEditor(writes, foreignKeys, context, ignore);
    }

    /** Runs {@code join} to its end, so that no later write can change what it selects. */
    static void selectRows(WriteJoin.Rows join, List<JoinedRows> targets, ExecutionContext context) {
        if (join.hasFullScan() && RowSelector.hasSafeUpdates(context)) {
            throw RowSelector.createSafeUpdatesError();
        }
        join.tree().produceRows(context, row -> {
            targets.forEach(rows -> rows.addRow(row));
            return true;
        });
        context.validateReads();
    }

    int getRowCount() {
        return assignedValuesByKey.size();
    }

    /** Returns the number of changed rows. */
    int updateRows() {
        int changedCount = 0;
        for (Map.Entry<Binary, @Nullable Object[]> entry : assignedValuesByKey.entrySet()) {
            LockedRow row = requireNonNull(lockRow(entry.getKey()));
            changedCount +=
                    editor.writeAssignedRow(row, entry.getValue(), assignments) == RowEditor.Outcome.CHANGED ? 1 : 0;
            editor.finishRow();
        }
        return changedCount;
    }

    /** Returns the number of deleted rows, without those that a cascade has deleted first. */
    int deleteRows() {
        int deletedCount = 0;
        for (Binary key : assignedValuesByKey.keySet()) {
            LockedRow row = lockRow(key);
            deletedCount += row != null && editor.deleteRow(row) ? 1 : 0;
        }
        return deletedCount;
    }

    private @Nullable LockedRow lockRow(Binary key) {
        context.recordWork(RowLocker.LOOKUP_WORK);
        return writes.getLocker().lockRow(key.bytes(), Statement.Locking.FOR_UPDATE);
    }

    private void addRow(@Nullable Object[] joinedRow) {
        @Nullable Object[] values = target.extractValues(joinedRow);
        if (values == null) {
            return;
        }
        Binary key = new Binary(target.encodeKey(values));
        if (!assignedValuesByKey.containsKey(key)) {
            editor.assignColumns(joinedRow, values, assignments);
            editor.finishRow();
            @Nullable Object[] retained = assignments.isEmpty() ? NO_VALUES : values;
            context.getMemory().addBytes(ENTRY_BYTES + key.bytes().length + MemoryAccount.estimateRowBytes(retained));
            assignedValuesByKey.put(key, retained);
        }
    }
}
