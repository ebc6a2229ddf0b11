package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.stored.ExpressionOwner;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** MySQL's rules for defining and changing generated columns. */
final class GeneratedColumnRules {
    private GeneratedColumnRules() {}

    static SqlException createDefaultError(String columnName) {
        return new SqlException(
                ErrorCode.INCORRECT_USAGE,
                "Incorrect usage of DEFAULT, ON UPDATE or AUTO_INCREMENT and generated column '" + columnName + "'");
    }

    /** Checks the change from the columns of {@code source} to {@code columns}. */
    static void checkChange(TableDefinition source, List<Column> columns) {
        for (Column column : columns) {
            Column previous = source.findColumnById(column.id()).orElse(null);
            if (previous == null) {
                continue;
            }
            if (previous.isVirtual() != column.isVirtual()) {
                throw createActionError("Changing the STORED status", column);
            }
            column.findExpression()
                    .flatMap(expression -> findRemovedOperand(expression, source, columns))
                    .ifPresent(operand -> {
                        throw new SqlException(
                                ErrorCode.GENERATED_COLUMN_DEPENDENCY,
                                "Column '" + operand.name() + "' has a generated column dependency.");
                    });
        }
    }

    /** Returns a column of {@code source} that {@code expression} refers to, and that {@code columns} lacks or renames. */
    static Optional<Column> findRemovedOperand(
            StoredExpression expression, TableDefinition source, List<Column> columns) {
        Node syntax = StatementParser.parseExpression(expression.text());
        return source.columns().stream()
                .filter(column -> syntax.containsNode(node ->
                        node instanceof Node.ColumnName name && name.name().equalsIgnoreCase(column.name())))
                .filter(operand -> columns.stream()
                        .noneMatch(column ->
                                column.id() == operand.id() && column.name().equalsIgnoreCase(operand.name())))
                .findFirst();
    }

    /** Returns {@code table} with the expression of each generated column resolved and validated. */
    static TableDefinition resolveColumns(TableDefinition table) {
        return table.withColumns(table.columns().stream()
                .map(column -> resolveColumn(column, table))
                .toList());
    }

    private static Column resolveColumn(Column column, TableDefinition table) {
        if (!(column.defaultValue() instanceof ColumnDefault.Generated generated)) {
            return column;
        }
        if (column.isVirtual() && table.primaryKey().columnIds().contains(column.id())) {
            throw createActionError("Defining a virtual generated column as primary key", column);
        }
        StoredExpression expression =
                ExpressionOwner.ofColumn(column.name()).resolveExpression(generated.expression(), table);
        if (table.columns().stream()
                .skip(table.findColumnPositionById(column.id()))
                .anyMatch(later -> later.isGenerated() && expression.columnIds().contains(later.id()))) {
            throw createOrderError(column, "generated columns");
        }
        return column.withDefault(new ColumnDefault.Generated(expression, generated.stored()));
    }

    /** Throws error 3107 if a generated column newly precedes an operand with an expression default. An earlier release accepted that. */
    static void checkDefaultOrder(@Nullable TableDefinition source, TableDefinition target) {
        for (Column column : target.columns()) {
            if (readsLaterDefault(target, column.id()) && (source == null || !readsLaterDefault(source, column.id()))) {
                throw createOrderError(column, "columns with an expression default");
            }
        }
    }

    private static boolean readsLaterDefault(TableDefinition table, int columnId) {
        return table.findColumnById(columnId).flatMap(Column::findExpression).stream()
                .flatMap(expression -> table.columns().stream()
                        .skip(table.findColumnPositionById(columnId))
                        .filter(later -> expression.columnIds().contains(later.id())))
                .map(Column::defaultValue)
                .anyMatch(value ->
                        value instanceof ColumnDefault.Call || value instanceof ColumnDefault.ConstantExpression);
    }

    private static SqlException createOrderError(Column column, String operands) {
        return new SqlException(
                ErrorCode.GENERATED_COLUMN_ORDER,
                "Generated column '%s' can refer only to %s defined prior to it.".formatted(column.name(), operands));
    }

    private static SqlException createActionError(String action, Column column) {
        return new SqlException(
                ErrorCode.GENERATED_COLUMN_ACTION,
                "'%s' is not supported for generated columns: column='%s'".formatted(action, column.name()));
    }
}
