package io.quorate.schema;

import io.quorate.base.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Expressions to evaluate for a row of one table.
 *
 * @param generatedColumns in the table's order, in which each refers only to earlier ones
 * @param checks enforced constraints
 */
public record RowExpressions(List<Column> generatedColumns, List<CheckConstraint> checks) {
    /** Returns the expressions that apply to a new row of {@code table}. */
    public static RowExpressions of(TableDefinition table) {
        return new RowExpressions(
                table.columns().stream().filter(Column::isGenerated).toList(),
                table.checks().stream().filter(CheckConstraint::enforced).toList());
    }

    /** Returns the expressions of {@code target} whose results do not follow from a row's validity in {@code source}. */
    public static RowExpressions ofChange(TableDefinition source, TableDefinition target, ConversionVersion version) {
        RowExpressions all = of(target);
        if (all.isEmpty()) {
            return all;
        }
        boolean isVersion3 = version.isAtLeast(ConversionVersion.V3);
        // The text of an expression refers to its operands by name, so equal texts can differ after a rename.
        Set<Integer> changedIds = new HashSet<>();
        Set<Integer> retypedIds = new HashSet<>();
        for (Column column : target.columns()) {
            Column old = source.findColumnById(column.id()).orElse(null);
            boolean keepsValues = old != null && new ColumnChange(old, column).keepsOperandValues();
            if (old == null || !keepsValues || (isVersion3 && !old.name().equals(column.name()))) {
                changedIds.add(column.id());
            }
            // The old type may have trimmed or truncated a result that the new one stores whole.
            if (old == null || !keepsValues || (isVersion3 && !old.type().equals(column.type()))) {
                retypedIds.add(column.id());
            }
        }
        List<Column> computed = new ArrayList<>();
        for (Column column : all.generatedColumns) {
            if (retypedIds.contains(column.id())
                    || !source.findColumnById(column.id())
                            .flatMap(Column::findExpression)
                            .equals(column.findExpression())
                    || !Collections.disjoint(
                            changedIds, column.findExpression().orElseThrow().columnIds())) {
                changedIds.add(column.id());
                computed.add(column);
            }
        }
        List<StoredExpression> satisfied =
                of(source).checks.stream().map(CheckConstraint::condition).toList();
        return new RowExpressions(
                computed,
                all.checks.stream()
                        .filter(check -> !satisfied.contains(check.condition())
                                || !Collections.disjoint(
                                        changedIds, check.condition().columnIds()))
                        .filter(check -> !holdsForAddedColumns(check, source, target, version))
                        .toList());
    }

    /** Returns whether {@code check} refers only to added columns, and accepts the values that they have in all rows. */
    private static boolean holdsForAddedColumns(
            CheckConstraint check, TableDefinition source, TableDefinition target, ConversionVersion version) {
        if (check.condition().columnIds().stream()
                .anyMatch(id -> source.findColumnById(id).isPresent()
                        || target.findColumnById(id).orElseThrow().isGenerated())) {
            return false;
        }
        try {
            ExpressionCompiler.INSTANCE
                    .compileExpressions(target, new RowExpressions(List.of(), List.of(check)), version)
                    .completeRow(
                            target.columns().stream().map(Column::initialValue).toArray());
            return true;
        } catch (SqlException _) {
            // The change is still valid for an empty table, which the build decides.
            return false;
        }
    }

    public boolean isEmpty() {
        return generatedColumns.isEmpty() && checks.isEmpty();
    }

    public boolean computesColumn(int columnId) {
        return generatedColumns.stream().anyMatch(column -> column.id() == columnId);
    }

    public Stream<StoredExpression> listExpressions() {
        return Stream.concat(
                generatedColumns.stream().flatMap(column -> column.findExpression().stream()),
                checks.stream().map(CheckConstraint::condition));
    }

    public boolean readsColumn(int columnId) {
        return listExpressions().anyMatch(expression -> expression.columnIds().contains(columnId));
    }
}
