package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.metadata.MetadataService;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.TableLayout;
import java.util.Set;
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
        TableSource.Named table = statement.table();
        TableSource.Named target = statement.target();

        if (target != null
                && (!target.name().equals(table.alias())
                        || (table.aliased()
                                ? target.database() != null
                                : !resolveDatabase(target).equals(resolveDatabase(table))))) {
            throw new SqlException(
                    ErrorCode.UNKNOWN_TABLE_REFERENCE, "Unknown table '" + target.name() + "' in MULTI DELETE");
        }
        return useTable(table);
    }
}
