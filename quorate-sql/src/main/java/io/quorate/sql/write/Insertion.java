package io.quorate.sql.write;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.language.expression.ClientText;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.stored.TableExpressions;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Numbers;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One execution of an {@link InsertPlan}. */
final class Insertion {
    private final InsertPlan plan;
    private final TableLayout table;
    private final ExecutionContext context;
    private final int rowCount;
    private final TableWrites writes;
    private final RowEditor editor;
    private final int counterPosition;
    private final boolean assignsCounter;
    private final IdGenerator ids;

    /** The value generated for the current row, or 0. */
    private long generatedId;

    private long firstInsertedId;

    /** The id of the last row, even if that was skipped. MySQL reports it once any row was written. */
    private long lastRowId;

    private boolean hasWrittenRow;
    private long affectedRowCount;
    private long duplicateCount;

    Insertion(InsertPlan plan, TableWrites writes, ExecutionContext context, int rowCount) {
        this.plan = plan;
        this.table = plan.table();
        this.context = context;
        this.rowCount = rowCount;
        this.writes = writes;
        editor = new RowEditor(writes, plan.foreignKeys(), context, plan.ignore());
        counterPosition = table.getAutoIncrementPosition();
        assignsCounter = plan.onDuplicate().stream().anyMatch(assignment -> assignment.position() == counterPosition);
        ids = new IdGenerator(writes, context.getAutoIncrementSequence(), plan.query() != null, rowCount);
    }

    /** Inserts the plan's rows of expressions, and then {@code valueRows}. */
    UpdateResult insertRows(List<@Nullable Object[]> valueRows) {
        try {
            writeRows(valueRows);
        } catch (Suspension e) {
            ids.abandonAttempt();
            throw e;
        }
        return createResult();
    }

    private void writeRows(List<@Nullable Object[]> valueRows) {
        @Nullable Object[] defaults = createDefaultRow();
        int rowIndex = 0;
        for (List<ColumnAssignment> assignments : plan.rows()) {
            @Nullable Object[] row = defaults.clone();
            for (ColumnAssignment assignment : assignments) {
                int position = assignment.position();
                row[position] = assignment.source() == null
                        ? getDefaultValue(position)
                        : coerceValue(assignment.source().evaluate(row, context), position);
            }
            insertRow(row, rowIndex++);
        }
        for (@Nullable Object[] values : valueRows) {
            @Nullable Object[] row = defaults.clone();
            for (int i = 0; i < values.length; i++) {
                Column column = table.getColumn(plan.positions()[i]);
                Object value = plan.query() == null
                        ? ClientText.convertForColumn(values[i], false, column.name(), column.type(), context)
                        : values[i];
                row[plan.positions()[i]] = coerceValue(value, plan.positions()[i]);
            }
            insertRow(row, rowIndex++);
        }
    }

    /** A value can refer to a column that is assigned later, and then reads its constant or implicit default. */
    private @Nullable Object[] createDefaultRow() {
        @Nullable Object[] row = new @Nullable Object[table.getColumnCount()];
        for (int position : plan.positions()) {
            Column column = table.getColumn(position);
            if (column.defaultValue() instanceof ColumnDefault.Constant(Object value)) {
                row[position] = value;
            } else if (!column.nullable() && !column.type().kind().isTemporal()) {
                row[position] = Coercion.getImplicitDefault(column.type());
            }
        }
        for (int position : plan.omittedPositions()) {
            row[position] = table.getColumn(position).hasDefault() ? getDefaultValue(position) : null;
        }
        return row;
    }

    /**
     * MySQL reports an omitted column without a default only after it has converted the row's values. A call such as
     * UUID() is evaluated for each row.
     */
    private void fillPerRowDefaults(@Nullable Object[] row) {
        for (int position : plan.omittedPositions()) {
            if (!table.getColumn(position).hasDefault()
                    || table.getColumn(position).defaultValue() instanceof ColumnDefault.Call) {
                row[position] = getDefaultValue(position);
            }
        }
    }

    private @Nullable Object getDefaultValue(int position) {
        return position == counterPosition || table.getColumn(position).isGenerated()
                ? null
                : RowEditor.getDefaultValue(table.getColumn(position), context);
    }

    private @Nullable Object coerceValue(@Nullable Object value, int position) {
        if (value == null && position == counterPosition) {
            return null;
        }
        // NULL in a NOT NULL column of a single row is an error even outside strict mode.
        return value == null && isSingleRow() && !plan.ignore()
                ? Coercion.coerce(null, table.getColumn(position), context.getTimeZone(), 1)
                : editor.coerceValue(value, position);
    }

    private boolean isSingleRow() {
        return rowCount == 1 && plan.query() == null;
    }

    private void insertRow(@Nullable Object[] row, int rowIndex) {
        fillPerRowDefaults(row);
        TableExpressions expressions = table.getExpressions();
        if (expressions != null) {
            expressions.computeColumns(row, null, context, this::coerceValue);
            if (!editor.checkConstraints(expressions, row)) {
                duplicateCount++;
                editor.finishRow();
                return;
            }
        }
        generatedId = 0;
        if (counterPosition >= 0
                && (row[counterPosition] == null
                        || (Objects.equals(row[counterPosition], 0L)
                                && !context.hasSqlMode(SqlMode.NO_AUTO_VALUE_ON_ZERO)))) {
            generatedId = ids.generateId(rowIndex);
            row[counterPosition] = Numbers.fromUnsigned(generatedId);
        }
        ids.recordAttempt();
        TableWrites.Conflict conflict;
        do {
            int lockPosition = context.getTransaction().getLocks().getLockPosition();
            try {
                conflict = editor.writeRow(null, row, changesDuplicates());
            } catch (SqlException e) {
                editor.reportViolation(e);
                recordRowId(row);
                duplicateCount++;
                editor.finishRow();
                return;
            }
            if (conflict != null && isTakenId(conflict)) {
                abandonId(conflict, row, lockPosition);
            }
            if (conflict != null && counterPosition >= 0 && generatedId == 0 && plan.query() != null) {
                // As in InnoDB, even a duplicate row of a query raises the counter.
                writes.getAutoIncrementCounter().advancePast(row[counterPosition]);
            }
        } while (conflict != null && !resolveConflict(conflict, row));
        if (conflict == null) {
            recordInsertion(row);
        }
        editor.finishRow();
    }

    /**
     * Returns whether another row has the generated id. Nothing locks the id while the statement waits for a parent, a range
     * or the disk. At the column's maximum, the counter itself repeats its value, as in InnoDB.
     */
    private boolean isTakenId(TableWrites.Conflict conflict) {
        return generatedId != 0
                && writes.getAutoIncrementCounter().isUsable(generatedId + 1)
                && Arrays.stream(table.getColumnPositions(conflict.indexNumber()))
                        .anyMatch(position -> position == counterPosition);
    }

    /** Restarts the statement, or throws error 1062. The statement did not name the other row, so it may neither change nor defer to it. */
    private void abandonId(TableWrites.Conflict conflict, @Nullable Object[] row, int lockPosition) {
        context.getTransaction().getLocks().releaseLocksAfter(lockPosition);
        ids.discardReservations(row[counterPosition]);
        context.restartForNewIds();
        throw editor.createDuplicateError(conflict, row);
    }

    private boolean changesDuplicates() {
        return plan.replace() || !plan.onDuplicate().isEmpty();
    }

    /** Returns false if the insertion must be tried again. */
    private boolean resolveConflict(TableWrites.Conflict conflict, @Nullable Object[] row) {
        if (!changesDuplicates()) {
            editor.reportDuplicate(conflict, row);
            recordRowId(row);
            duplicateCount++;
            return true;
        }
        if (plan.replace()
                && generatedId != 0
                && table.getColumnPositions(conflict.indexNumber())[0] == counterPosition) {
            // The statement did not name the row that already has the generated value.
            throw editor.createDuplicateError(conflict, row);
        }
        context.getTransaction().checkSearchable(table);
        // The lock on the conflicting key keeps its row from being deleted or moved.
        LockedRow existing =
                requireNonNull(writes.getLocker().lockRow(conflict.primaryKey(), Statement.Locking.FOR_UPDATE));
        if (!plan.replace()) {
            updateDuplicate(existing, row);
            return true;
        }
        editor.deleteRow(existing);
        // MySQL replaces a row in place at the last unique index of a table without children, and counts no deletion if
        // nothing changes.
        boolean atLastUniqueIndex = !plan.foreignKeys().isTargetReferenced()
                && IntStream.range(conflict.indexNumber() + 1, table.getIndexCount())
                        .noneMatch(number -> table.getIndex(number).unique());
        if (!atLastUniqueIndex) {
            ids.recordAttempt();
        }
        int rowIdPosition = table.getRowIdPosition();
        if (atLastUniqueIndex && rowIdPosition >= 0) {
            row[rowIdPosition] = existing.getValues()[rowIdPosition];
        }
        if (!atLastUniqueIndex || !Arrays.equals(existing.getValues(), row)) {
            affectedRowCount++;
            duplicateCount++;
        }
        return false;
    }

    private void updateDuplicate(LockedRow existing, @Nullable Object[] insertedRow) {
        @Nullable Object[] combined = Arrays.copyOf(existing.getValues(), 2 * insertedRow.length);
        System.arraycopy(insertedRow, 0, combined, insertedRow.length, insertedRow.length);
        editor.assignColumns(combined, plan.onDuplicate());
        if (assignsCounter && combined[counterPosition] instanceof Number id && id.doubleValue() > 0) {
            ids.recordUpdatedId(id.longValue(), generatedId);
        }
        RowEditor.Outcome outcome = editor.writeAssignedRow(existing, combined, plan.onDuplicate());
        recordRowId(combined);
        if (outcome == RowEditor.Outcome.CHANGED) {
            affectedRowCount += 2;
            duplicateCount++;
            hasWrittenRow = true;
        } else if (context.getSessionAccess().getOptions().foundRows()) {
            affectedRowCount++;
            duplicateCount++;
        }
    }

    private void recordInsertion(@Nullable Object[] row) {
        affectedRowCount++;
        firstInsertedId = firstInsertedId == 0 ? generatedId : firstInsertedId;
        hasWrittenRow = true;
        recordRowId(row);
        if (counterPosition >= 0 && row[counterPosition] instanceof Number id && id.doubleValue() > 0) {
            ids.recordId(id, generatedId != 0);
        }
    }

    private void recordRowId(@Nullable Object[] row) {
        if (counterPosition >= 0 && row[counterPosition] instanceof Number id) {
            lastRowId = id.longValue();
        }
    }

    private UpdateResult createResult() {
        long insertId = firstInsertedId;
        if (insertId != 0) {
            context.setGeneratedInsertId(insertId);
        } else if (context.getSessionAccess().hasAssignedInsertId()) {
            insertId = context.getAssignedInsertId();
        } else if (hasWrittenRow && (plan.query() == null || plan.onDuplicate().isEmpty())) {
            insertId = lastRowId;
        }
        return new UpdateResult(
                affectedRowCount,
                insertId,
                isSingleRow()
                        ? ""
                        : UpdateResult.formatRecordSummary(rowCount, duplicateCount, context.getWarningCount()));
    }
}
