package io.quorate.sql.session;

import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import java.util.List;

/** What DDL can change. Unlike the schema version, it stays equal after an ALTER that repeats a definition. */
record SchemaState(List<DatabaseDefinition> databases, List<TableDefinition> tables, List<Long> autoIncrementCounters) {
    static SchemaState readState(Store store) {
        Catalog catalog = store.getCatalog();
        List<TableDefinition> tables = catalog.listTables();
        return new SchemaState(
                catalog.listDatabases(),
                tables,
                tables.stream()
                        .map(table -> store.getNextAutoIncrement(table.id()))
                        .toList());
    }
}
