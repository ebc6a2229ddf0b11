package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.metadata.MetadataService;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.TableLayout;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of planning besides the statement.
 *
 * @param assignedVariables the user variables that the statement assigns with {@code :=}
 */
public record PlanningContext(
        Catalog catalog,
        MetadataService metadata,
        @Nullable String database,
        boolean onlyFullGroupBy,
        Binding binding,
        Set<String> assignedVariables,
        TableUses tables,
        Subqueries subqueries,
        ColumnReferences references) {
    /** Resolves a table whose rows the plan accesses. An execution reaches rows only through the result. */
    public TableUse useTable(TableSource.Named table) {
        return tables.addUse(table, () -> resolveUserTable(table));
    }

    /** Returns the approximate size of a table, and makes the plan valid only while that stays similar. */
    long estimateRowCount(TableUse use) {
        return tables.estimateRowCount(use, binding);
    }

    public String resolveDatabase(TableSource.Named table) {
        String name = table.database() != null ? table.database() : database;
        if (name == null) {
            throw new SqlException(ErrorCode.NO_DATABASE_SELECTED, "No database selected");
        }
        return name;
    }

    public TableLayout resolveUserTable(TableSource.Named table) {
        String databaseName = resolveDatabase(table);
        if (metadata.isSystemDatabase(databaseName)) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to database '" + databaseName + "', which is read-only");
        }
        if (catalog.findDatabase(databaseName) == null) {
            throw SqlException.unknownDatabase(databaseName);
        }
        return new TableLayout(catalog, catalog.getTable(databaseName, table.name()));
    }

    /** Returns the table of {@code statement}, or throws error 1109 if its target names another one. */
    public TableUse useDeleteTarget(Statement.Delete statement) {
        if (statement.target() != null) {
            var _ = findDeleteTarget(statement.target(), List.of(statement.table()));
        }
        return useTable(statement.table());
    }

    /** Returns the index of the one of {@code tables} that {@code target} denotes, or throws error 1109 or 1066. */
    int findDeleteTarget(TableSource.Named target, List<TableSource> tables) {
        int[] matches = IntStream.range(0, tables.size())
                .filter(index -> denotesTable(target, tables.get(index)))
                .toArray();
        if (matches.length == 0) {
            throw new SqlException(
                    ErrorCode.UNKNOWN_TABLE_REFERENCE, "Unknown table '" + target.name() + "' in MULTI DELETE");
        }
        if (matches.length > 1) {
            throw SqlException.duplicateAlias(target.name());
        }
        return matches[0];
    }

    private boolean denotesTable(TableSource.Named target, TableSource source) {
        if (source instanceof TableSource.Named table) {
            return target.name().equals(table.alias())
                    && (table.aliased()
                            ? target.database() == null
                            : resolveDatabase(target).equals(resolveDatabase(table)));
        }
        return target.database() == null && target.name().equals(((TableSource.Derived) source).alias());
    }
}
