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
            throw new SqlException(
                    ErrorCode.GENERATED_COLUMN_ORDER,
                    "Generated column '" + column.name()
                            + "' can refer only to generated columns defined prior to it.");
        }
        return column.withDefault(new ColumnDefault.Generated(expression, generated.stored()));
    }

    private static SqlException createActionError(String action, Column column) {
        return new SqlException(
                ErrorCode.GENERATED_COLUMN_ACTION,
                "'%s' is not supported for generated columns: column='%s'".formatted(action, column.name()));
    }
}
