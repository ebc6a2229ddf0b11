package io.quorate.sql.write;

import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.transaction.TableLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates an UPDATE of one row on another image of that row, without any effect. */
record UpdateDryRun(TableLayout table, RowSelector selector, List<ColumnAssignment> assignments) {
    /** These have no effect, and the same value in each evaluation. Without OR and IN, a lookup has one key. */
    private static final Set<String> SUPPORTED_CALLS =
            Set.of("+", "-", "*", "=", "<>", "<", "<=", ">", ">=", "AND", "ISNULL", "NOT", "NOW", "CURRENT_TIMESTAMP");

    /** Bounds the time of a dry run, and excludes the error for a row that is too large. */
    private static final int MAX_IMAGE_BYTES = 16 << 10;

    /** Returns null if the reply of {@code statement} can depend on more than its row, or its evaluation can have an effect. */
    static @Nullable UpdateDryRun createIfSupported(
            Statement.Update statement, TableLayout table, RowSelector selector, List<ColumnAssignment> assignments) {
        Node where = statement.selection().where();
        boolean isSupported = where != null
                && selector.isSingleRowLookup()
                && isSupported(where)
                && statement.selection().orderBy().isEmpty()
                && statement.assignments().stream().allMatch(assignment -> isSupported(assignment.value()))
                && table.getExpressions() == null
                && !mayChangeKeyOrCounter(table, assignments);
        return isSupported ? new UpdateDryRun(table, selector, assignments) : null;
    }

    private static boolean isSupported(Node expression) {
        return !expression.containsNode(node -> switch (node) {
            case Node.Literal _, Node.HexLiteral _, Node.Parameter _, Node.ColumnName _ -> false;
            case Node.Call call -> !SUPPORTED_CALLS.contains(call.name());
            default -> true;
        });
    }

    private static boolean mayChangeKeyOrCounter(TableLayout table, List<ColumnAssignment> assignments) {
        IntStream uniquePositions = IntStream.range(0, table.getIndexCount())
                .filter(number -> table.getIndex(number).unique())
                .flatMap(number -> Arrays.stream(table.getColumnPositions(number)));
        return IntStream.concat(uniquePositions, IntStream.of(table.getAutoIncrementPosition()))
                .filter(position -> position >= 0)
                .anyMatch(position -> table.getColumn(position).onUpdateCurrentTimestamp()
                        || assignments.stream().anyMatch(assignment -> assignment.position() == position));
    }

    /** Returns whether the statement would match and change {@code image}, without an error, a warning or a note. */
    boolean changesImage(byte[] image, RowEditor editor, ExecutionContext context) {
        if (image.length == 0 || image.length > MAX_IMAGE_BYTES) {
            return false;
        }
        @Nullable Object[] values = table.getRowCodec().decodeRow(image);
        return context.testWithoutDiagnostics(() -> {
            if (!selector.matchesRow(values, context)) {
                return false;
            }
            @Nullable Object[] assigned = values.clone();
            editor.assignColumns(assigned, assignments);
            return !Arrays.equals(assigned, values)
                    && table.getRowCodec().encodeRow(assigned).length <= MAX_IMAGE_BYTES;
        });
    }
}
