package io.quorate.sql.ddl;

import io.quorate.schema.DatabaseDefinition;
import java.util.List;

/** A parsed DDL statement. */
public sealed interface DdlStatement
        permits AlterTable,
                CreateTable,
                DdlStatement.CreateDatabase,
                DdlStatement.AlterDatabase,
                DdlStatement.DropDatabase,
                DdlStatement.CreateTableLike,
                DdlStatement.DropTables,
                DdlStatement.TruncateTable,
                DdlStatement.RenameTables {
    record CreateDatabase(DatabaseDefinition database, boolean ifNotExists) implements DdlStatement {}

    record AlterDatabase(String name, CollationClause collation) implements DdlStatement {}

    record DropDatabase(String name, boolean ifExists) implements DdlStatement {}

    record CreateTableLike(TableName table, boolean ifNotExists, TableName source) implements DdlStatement {}

    record DropTables(List<TableName> tables, boolean ifExists) implements DdlStatement {}

    record TruncateTable(TableName table) implements DdlStatement {}

    /** Renames that take effect in order, as one atomic change. */
    record RenameTables(List<Rename> renames) implements DdlStatement {}

    record Rename(TableName source, TableName target) {}
}
