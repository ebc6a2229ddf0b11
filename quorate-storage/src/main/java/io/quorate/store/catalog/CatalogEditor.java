package io.quorate.store.catalog;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.GroupVersion;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Derives the next catalog without side effects. An invalid change throws {@code SqlException}. */
public final class CatalogEditor {
    private final long schemaVersion;
    private final GroupVersion groupVersion;
    private final Map<String, DatabaseDefinition> databases = new HashMap<>();
    private final Map<Long, VersionedTable> tables;
    private final Map<Long, Long> autoIncrements = new HashMap<>();
    private final Set<Long> dependentIds = new TreeSet<>();
    private long lastId;

    /** {@code lastId} is the highest table or keyspace id assigned so far. */
    public CatalogEditor(Catalog catalog, long lastId, GroupVersion groupVersion) {
        this.groupVersion = groupVersion;
        this.schemaVersion = catalog.getSchemaVersion() + 1;
        this.tables = new HashMap<>(catalog.getVersionedTables());
        this.lastId = lastId;
        catalog.listDatabases().forEach(database -> databases.put(database.name(), database));
    }

    /** Returns an editor for a prediction, whose new ids are not the ones that apply assigns. */
    public static CatalogEditor createTrial(Catalog catalog, GroupVersion groupVersion) {
        return new CatalogEditor(catalog, Long.MAX_VALUE / 2, groupVersion);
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
        editTables(child -> child.followParent(source, target));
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
        editTables(child -> child.editForeignKeys(key -> {
            TableDefinition parent =
                    catalog.findTable(key.parent().database(), key.parent().table());
            return parent != null && (isChanged(catalog, parent) || isChanged(catalog, child))
                    ? key.withWidened(isWidened(ForeignKeyLink.resolveKey(child, key, parent)))
                    : key;
        }));
    }

    private boolean isWidened(ForeignKeyLink link) {
        return link.isWidened() || (groupVersion.isAtLeast(GroupVersion.V5) && link.hasDifferentLabelSizes());
    }

    private boolean isChanged(Catalog catalog, TableDefinition table) {
        return catalog.getLayoutVersion(table.id()) == schemaVersion;
    }

    /** The order of the tables decides which error every node reports. */
    private void editTables(UnaryOperator<TableDefinition> edit) {
        for (VersionedTable table : new TreeMap<>(tables).values()) {
            TableDefinition edited = edit.apply(table.definition());
            if (!edited.equals(table.definition())) {
                tables.put(edited.id(), new VersionedTable(edited, schemaVersion));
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
        dependentIds.remove(tableId);
        VersionedTable table = tables.remove(tableId);
        if (table == null) {
            throw new SqlException(
                    ErrorCode.NO_SUCH_TABLE,
                    "Table with id " + tableId + " was dropped or truncated by a concurrent statement");
        }
        return table.definition();
    }
}
