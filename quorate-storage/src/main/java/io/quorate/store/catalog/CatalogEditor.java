package io.quorate.store.catalog;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Derives the next catalog without side effects. An invalid change throws {@code SqlException}. */
public final class CatalogEditor {
    private record TableName(String database, String name) {}

    private final long schemaVersion;
    private final boolean widensLabelKeys;
    private final Map<String, DatabaseDefinition> databases = new HashMap<>();
    private final Map<Long, VersionedTable> tables;
    private final Map<Long, Long> autoIncrements = new HashMap<>();
    private final Set<Long> dependentIds = new TreeSet<>();
    private long lastId;

    // These summarize the tables, so that the cost of one change does not depend on their number.
    private final Set<TableName> tableNames = new HashSet<>();
    private final Map<TableName, Set<Long>> childIdsByParent = new HashMap<>();
    private int keyspaceCount;

    /** {@code lastId} is the highest table or keyspace id assigned so far. */
    public CatalogEditor(Catalog catalog, long lastId, boolean widensLabelKeys) {
        this.widensLabelKeys = widensLabelKeys;
        this.schemaVersion = catalog.getSchemaVersion() + 1;
        this.tables = new HashMap<>(catalog.getVersionedTables());
        this.lastId = lastId;
        catalog.listDatabases().forEach(database -> databases.put(database.name(), database));
        tables.values().forEach(table -> indexTable(table.definition()));
    }

    /** Returns an editor for a prediction, whose new ids are not the ones that apply assigns. */
    public static CatalogEditor createTrial(Catalog catalog, boolean widensLabelKeys) {
        return new CatalogEditor(catalog, Long.MAX_VALUE / 2, widensLabelKeys);
    }

    /** Returns the children whose definitions change if {@code target} replaces its table, or none if it cannot. */
    public static List<Long> predictDependentIds(Catalog catalog, boolean widensLabelKeys, TableDefinition target) {
        if (!catalog.hasForeignKeys()) {
            return List.of();
        }
        CatalogEditor trial = createTrial(catalog, widensLabelKeys);
        try {
            trial.replaceTable(target, 0);
            return trial.listDependentIds();
        } catch (SqlException _) {
            // Apply rolls the migration back with the same error.
            return List.of();
        }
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
            case RenameTable(long tableId, String database, String name) -> {
                TableDefinition source = removeTable(tableId);
                addChangedTable(source, source.withName(database, name), 0);
            }
        }
    }

    public void replaceTable(TableDefinition table, long autoIncrement) {
        addChangedTable(removeTable(table.id()), table, autoIncrement);
        linkForeignKeys();
    }

    private void addChangedTable(TableDefinition source, TableDefinition target, long autoIncrement) {
        editTables(
                childIdsByParent.getOrDefault(getTableName(source), Set.of()),
                child -> child.followParent(source, target));
        addTable(target, autoIncrement);
    }

    /**
     * Ends a series of {@link #applyChange} calls. Throws unless each foreign key of or to a changed table fits its parent, if
     * that exists, and sets {@link ForeignKey#isWidened}.
     */
    public void linkForeignKeys() {
        if (tables.values().stream()
                .allMatch(table -> table.definition().foreignKeys().isEmpty())) {
            return;
        }
        Catalog catalog = buildCatalog();
        editTables(
                tables.keySet(),
                child -> child.editForeignKeys(key -> {
                    TableDefinition parent = catalog.findTable(
                            key.parent().database(), key.parent().table());
                    return parent != null && (isChanged(catalog, parent) || isChanged(catalog, child))
                            ? key.withWidened(isWidened(ForeignKeyLink.resolveKey(child, key, parent)))
                            : key;
                }));
    }

    private boolean isWidened(ForeignKeyLink link) {
        return link.isWidened() || (widensLabelKeys && link.hasDifferentLabelSizes());
    }

    private boolean isChanged(Catalog catalog, TableDefinition table) {
        return catalog.getLayoutVersion(table.id()) == schemaVersion;
    }

    /** The order of the tables decides which error every node reports. */
    private void editTables(Set<Long> tableIds, UnaryOperator<TableDefinition> edit) {
        for (long tableId : new TreeSet<>(tableIds)) {
            VersionedTable table = requireNonNull(tables.get(tableId));
            TableDefinition edited = edit.apply(table.definition());
            if (!edited.equals(table.definition())) {
                unindexTable(table.definition());
                putTable(edited);
                if (table.layoutVersion() != schemaVersion) {
                    dependentIds.add(edited.id());
                }
            }
        }
    }

    /** Returns the tables that have changed only because their foreign keys follow a parent. */
    public List<Long> listDependentIds() {
        return List.copyOf(dependentIds);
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
        List<TableDefinition> droppedTables = tables.values().stream()
                .map(VersionedTable::definition)
                .filter(table -> table.database().equals(name))
                .toList();
        for (TableDefinition table : droppedTables) {
            tables.remove(table.id());
            unindexTable(table);
        }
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
        if (tableNames.contains(getTableName(table))) {
            throw new SqlException(ErrorCode.TABLE_EXISTS, "Table '" + table.name() + "' already exists");
        }
        int newKeyspaceCount = keyspaceCount + table.indexes().size();
        if (newKeyspaceCount > Catalog.MAX_KEYSPACE_COUNT) {
            throw new SqlException(
                    ErrorCode.TOO_MANY_KEYS,
                    "Table '%s' would give the group %d indexes, and the limit is %d; drop a table or an index"
                            .formatted(table.getQualifiedName(), newKeyspaceCount, Catalog.MAX_KEYSPACE_COUNT));
        }
        putTable(table);
        autoIncrements.put(table.id(), autoIncrement);
    }

    private TableDefinition removeTable(long tableId) {
        dependentIds.remove(tableId);
        VersionedTable table = tables.remove(tableId);
        if (table == null) {
            throw new SqlException(
                    ErrorCode.NO_SUCH_TABLE,
                    "Table with id " + tableId + " was dropped or truncated by a concurrent statement");
        }
        unindexTable(table.definition());
        return table.definition();
    }

    private void putTable(TableDefinition table) {
        tables.put(table.id(), new VersionedTable(table, schemaVersion));
        indexTable(table);
    }

    private void indexTable(TableDefinition table) {
        tableNames.add(getTableName(table));
        keyspaceCount += table.indexes().size();
        table.foreignKeys().forEach(key -> getChildIds(key).add(table.id()));
    }

    private void unindexTable(TableDefinition table) {
        tableNames.remove(getTableName(table));
        keyspaceCount -= table.indexes().size();
        table.foreignKeys().forEach(key -> getChildIds(key).remove(table.id()));
    }

    private Set<Long> getChildIds(ForeignKey key) {
        return childIdsByParent.computeIfAbsent(
                new TableName(key.parent().database(), key.parent().table()), _ -> new HashSet<>());
    }

    private static TableName getTableName(TableDefinition table) {
        return new TableName(table.database(), table.name());
    }
}
