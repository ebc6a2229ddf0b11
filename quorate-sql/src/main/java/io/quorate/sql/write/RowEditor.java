package io.quorate.sql.write;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.stored.TableExpressions;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.CoercionNotes;
import io.quorate.schema.value.Temporals;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes the column values of the rows that one statement changes, and writes them. */
final class RowEditor {
    /** The effect of assignments on an existing row. */
    enum Outcome {
        CHANGED,
        UNCHANGED,
        IGNORED
    }

    private final TableLayout table;
    private final TableWrites writes;
    private final ExecutionContext context;
    private final boolean ignore;
    private final @Nullable ForeignKeyEnforcer enforcer;
    private final Consumer<SqlException> invalidDataHandler;
    private long rowNumber = 1;
    private long rowBytes;

    RowEditor(TableWrites writes, ForeignKeyPlan foreignKeys, ExecutionContext context, boolean ignore) {
        enforcer = ForeignKeyEnforcer.createIfNeeded(foreignKeys, context);
        this.table = writes.getTable();
        this.writes = writes;
        this.context = context;
        this.ignore = ignore;
        this.invalidDataHandler = context::reportInvalidData;
    }

    /** Returns the value of an omitted column; that of an AUTO_INCREMENT column is 0. */
    static @Nullable Object getDefaultValue(Column column, EvaluationContext context) {
        return switch (column.defaultValue()) {
            case ColumnDefault.Constant(Object value) -> value;
            case ColumnDefault.CurrentTimestamp _ -> getCurrentTimestamp(column.type(), context);
            // A primary key makes its columns NOT NULL even if their default is (NULL).
            case ColumnDefault.ConstantExpression expression
            when expression.value() == null ->
                Coercion.coerceIgnoringErrors(null, column, context.getTimeZone(), 0, context::reportInvalidData);
            case ColumnDefault.ConstantExpression expression -> expression.value();
            case ColumnDefault.Call call ->
                Coercion.coerceIgnoringErrors(
                        call.computeValue(context.getStartTime(), context.getTimeZone(), column.type()),
                        column,
                        context.getTimeZone(),
                        0,
                        context::reportInvalidData);
            case ColumnDefault.AutoIncrement _ -> 0L;
            case ColumnDefault.None _ when column.nullable() -> null;
            case ColumnDefault.None _, ColumnDefault.Dropped _, ColumnDefault.Generated _ -> {
                if (column.type().kind() != TypeKind.ENUM) {
                    context.reportInvalidData(createNoDefaultError(column));
                }
                yield column.nullable() ? null : Coercion.getImplicitDefault(column.type());
            }
        };
    }

    private static Object getCurrentTimestamp(ColumnType type, EvaluationContext context) {
        Instant now = Temporals.truncateInstant(context.getStartTime(), type.scale());
        return type.kind() == TypeKind.TIMESTAMP ? now : LocalDateTime.ofInstant(now, context.getTimeZone());
    }

    /** Advances the row number that error messages name. */
    void finishRow() {
        rowNumber++;
        rowBytes = 0;
    }

    @Nullable
    Object coerceValue(@Nullable Object value, int position) {
        context.recordEvaluations(1);
        rowBytes += MemoryAccount.getStringLength(value);
        ValueAccounting.reserveForBuffer(rowBytes, context);
        Column column = table.getColumn(position);
        int warningCount = context.getWarningCount();
        Object stored =
                Coercion.coerceIgnoringErrors(value, column, context.getTimeZone(), rowNumber, invalidDataHandler);
        if (value != null && stored != null && context.getWarningCount() == warningCount) {
            SqlException note = CoercionNotes.findNote(value, stored, column, context.getTimeZone(), rowNumber);
            if (note != null) {
                context.addNote(note);
            }
        }
        return stored;
    }

    /**
     * Applies {@code assignments} from left to right, and writes the row if it changes.
     *
     * @param row a copy of the values of {@code current}, followed by any other values that the assignments read
     */
    Outcome updateRow(LockedRow current, @Nullable Object[] row, List<ColumnAssignment> assignments) {
        assignColumns(row, assignments);
        return writeAssignedRow(current, row, assignments);
    }

    /** The first step of {@link #updateRow}. */
    void assignColumns(@Nullable Object[] row, List<ColumnAssignment> assignments) {
        assignColumns(row, row, assignments);
    }

    /** Evaluates {@code assignments} on {@code sourceRow}, and stores their values in {@code row}. */
    void assignColumns(@Nullable Object[] sourceRow, @Nullable Object[] row, List<ColumnAssignment> assignments) {
        for (ColumnAssignment assignment : assignments) {
            int position = assignment.position();
            if (assignment.source() != null) {
                row[position] = coerceValue(assignment.source().evaluate(sourceRow, context), position);
            } else if (!table.getColumn(position).isGenerated()) {
                row[position] = getDefaultValue(table.getColumn(position), context);
            }
        }
    }

    /** The second step of {@link #updateRow}. */
    Outcome writeAssignedRow(LockedRow current, @Nullable Object[] row, List<ColumnAssignment> assignments) {
        @Nullable
        Object[] values = row.length == table.getColumnCount() ? row : Arrays.copyOf(row, table.getColumnCount());
        TableExpressions expressions = table.getExpressions();
        if (expressions != null) {
            BitSet assignedPositions = new BitSet();
            assignments.forEach(assignment -> assignedPositions.set(assignment.position()));
            expressions.computeColumns(values, assignedPositions, context, this::coerceValue);
        }
        if (Arrays.equals(values, current.getValues())) {
            return Outcome.UNCHANGED;
        }
        setUpdateTimestamps(values, assignments);
        if (expressions != null && !checkConstraints(expressions, values)) {
            return Outcome.IGNORED;
        }
        TableWrites.Conflict conflict;
        try {
            conflict = writeRow(current, values, false);
        } catch (SqlException e) {
            reportViolation(e);
            return Outcome.IGNORED;
        }
        if (conflict != null) {
            reportDuplicate(conflict, values);
            return Outcome.IGNORED;
        }
        int counterPosition = table.getAutoIncrementPosition();
        if (counterPosition >= 0 && !Objects.equals(values[counterPosition], current.getValues()[counterPosition])) {
            writes.getAutoIncrementCounter().advancePast(values[counterPosition]);
        }
        return Outcome.CHANGED;
    }

    /** Like {@link TableWrites#writeRow}, with the checks and cascades of foreign keys. */
    TableWrites.@Nullable Conflict writeRow(
            @Nullable LockedRow previous, @Nullable Object[] values, boolean changesDuplicate) {
        return enforcer == null
                ? writes.writeRow(previous, values, changesDuplicate)
                : enforcer.writeRow(writes, previous, values, changesDuplicate);
    }

    /** Returns false if IGNORE keeps a row that a foreign key references. */
    boolean deleteRow(LockedRow row) {
        try {
            if (enforcer == null) {
                writes.deleteRow(row);
            } else {
                enforcer.deleteRow(writes, row);
            }
            return true;
        } catch (SqlException e) {
            reportViolation(e);
            return false;
        }
    }

    /** Throws {@code error}, unless it is the violation of a foreign key that IGNORE makes a warning. */
    void reportViolation(SqlException error) {
        if (!ForeignKeyEnforcer.isIgnorable(error)) {
            throw error;
        }
        reportRejectedRow(error);
    }

    /** Throws error 1062, or adds it as a warning under IGNORE. */
    void reportDuplicate(TableWrites.Conflict conflict, @Nullable Object[] values) {
        reportRejectedRow(createDuplicateError(conflict, values));
    }

    SqlException createDuplicateError(TableWrites.Conflict conflict, @Nullable Object[] values) {
        String entry = table.describeKey(conflict.indexNumber(), values);
        return new SqlException(
                ErrorCode.DUPLICATE_ENTRY,
                "Duplicate entry '" + entry + "' for key '"
                        + table.getDefinition().name() + "."
                        + table.getIndex(conflict.indexNumber()).name() + "'");
    }

    /** Returns whether the row satisfies its CHECK constraints. Without IGNORE, a violation is error 3819. */
    boolean checkConstraints(TableExpressions expressions, @Nullable Object[] values) {
        SqlException violation = expressions.findViolation(values, context);
        if (violation != null) {
            reportRejectedRow(violation);
        }
        return violation == null;
    }

    private void reportRejectedRow(SqlException error) {
        if (!ignore) {
            throw error;
        }
        context.addWarning(error);
    }

    private void setUpdateTimestamps(@Nullable Object[] values, List<ColumnAssignment> assignments) {
        for (int position = 0; position < values.length; position++) {
            Column column = table.getColumn(position);
            if (column.onUpdateCurrentTimestamp()
                    && assignments.stream().map(ColumnAssignment::position).noneMatch(Predicate.isEqual(position))) {
                values[position] = getCurrentTimestamp(column.type(), context);
                TableExpressions expressions = table.getExpressions();
                if (expressions != null) {
                    BitSet assignedPositions = new BitSet();
                    assignedPositions.set(position);
                    expressions.computeColumns(values, assignedPositions, context, this::coerceValue);
                }
            }
        }
    }

    static SqlException createNoDefaultError(Column column) {
        return new SqlException(
                ErrorCode.NO_DEFAULT_VALUE, "Field '" + column.name() + "' doesn't have a default value");
    }
}
