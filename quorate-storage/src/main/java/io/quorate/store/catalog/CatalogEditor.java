package io.quorate.store.catalog;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog.VersionedTable;
import io.quorate.store.catalog.CatalogChange.AlterDatabase;
import io.quorate.store.catalog.CatalogChange.CreateDatabase;
import io.quorate.store.catalog.CatalogChange.CreateTable;
import io.quorate.store.catalog.CatalogChange.DropDatabase;
import io.quorate.store.catalog.CatalogChange.DropTable;
import io.quorate.store.catalog.CatalogChange.RenameTable;
import io.quorate.store.catalog.CatalogChange.TruncateTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives the next catalog without side effects. An invalid change throws {@code SqlException}. */
public final class CatalogEditor {
    private final long schemaVersion;
    private final Map<String, DatabaseDefinition> databases = new HashMap<>();
    private final Map<Long, VersionedTable> tables;
    private final Map<Long, Long> autoIncrements = new HashMap<>();
    private long lastId;

    /** {@code lastId} is the highest table or keyspace id assigned so far. */
    public CatalogEditor(Catalog catalog, long lastId) {
        this.schemaVersion = catalog.getSchemaVersion() + 1;
        this.tables = new HashMap<>(catalog.getVersionedTables());
        this.lastId = lastId;
        catalog.listDatabases().forEach(database -> databases.put(database.name(), database));
    }

    public void applyChange(CatalogChange change) {
        switch (change) {
            case CreateDatabase(DatabaseDefinition database) -> createDatabase(database);
            case AlterDatabase(DatabaseDefinition database) -> {
                checkDatabaseExists(database.name());
                databases.put(database.name(), database);
            }
            case DropDatabase(String name) -> dropDatabase(name);
            case CreateTable(TableDefinition table, long autoIncrement) -> createTable(table, autoIncrement);
            case DropTable(long tableId) -> removeTable(tableId);
            case TruncateTable(long tableId) -> createTable(removeTable(tableId), 0);
            case RenameTable(long tableId, String database, String name) ->
                addTable(removeTable(tableId).withName(database, name), 0);
        }
    }

    public void replaceTable(TableDefinition table, long autoIncrement) {
        removeTable(table.id());
        addTable(table, autoIncrement);
    }

    public Catalog buildCatalog() {
        return new Catalog(schemaVersion, databases, tables);
    }

    public Map<Long, Long> getAutoIncrements() {
        return autoIncrements;
    }

    public long getLastId() {
        return lastId;
    }

    private void createDatabase(DatabaseDefinition database) {
        if (databases.putIfAbsent(database.name(), database) != null) {
            throw new SqlException(
                    ErrorCode.DATABASE_EXISTS, "Can't create database '" + database.name() + "'; database exists");
        }
    }

    private void dropDatabase(String name) {
        if (databases.remove(name) == null) {
            throw new SqlException(
                    ErrorCode.DROP_UNKNOWN_DATABASE, "Can't drop database '" + name + "'; database doesn't exist");
        }
        tables.values().removeIf(table -> table.definition().database().equals(name));
    }

    private void checkDatabaseExists(String name) {
        if (!databases.containsKey(name)) {
            throw SqlException.unknownDatabase(name);
        }
    }

    private void createTable(TableDefinition table, long autoIncrement) {
        List<IndexDefinition> indexes = new ArrayList<>(table.indexes());
        indexes.replaceAll(index -> index.withKeyspaceId(++lastId));
        addTable(table.withIndexes(indexes).withId(indexes.getFirst().keyspaceId()), autoIncrement);
    }

    private void addTable(TableDefinition table, long autoIncrement) {
        checkDatabaseExists(table.database());
        int keyspaceCount = table.indexes().size();
        for (VersionedTable existing : tables.values()) {
            TableDefinition other = existing.definition();
            if (other.name().equals(table.name()) && other.database().equals(table.database())) {
                throw new SqlException(ErrorCode.TABLE_EXISTS, "Table '" + table.name() + "' already exists");
            }
            keyspaceCount += other.indexes().size();
        }
        if (keyspaceCount > Catalog.MAX_KEYSPACE_COUNT) {
            throw new SqlException(
                    ErrorCode.TOO_MANY_KEYS,
                    "Table '%s' would give the group %d indexes, and the limit is %d; drop a table or an index"
                            .formatted(table.getQualifiedName(), keyspaceCount, Catalog.MAX_KEYSPACE_COUNT));
        }
        tables.put(table.id(), new VersionedTable(table, schemaVersion));
        autoIncrements.put(table.id(), autoIncrement);
    }

    private TableDefinition removeTable(long tableId) {
        VersionedTable table = tables.remove(tableId);
        if (table == null) {
            throw new SqlException(
                    ErrorCode.NO_SUCH_TABLE,
                    "Table with id " + tableId + " was dropped or truncated by a concurrent statement");
        }
        return table.definition();
    }
}
