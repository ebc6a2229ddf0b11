package io.quorate.store.catalog;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.TableDefinition;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The databases and tables at one schema version. Immutable. */
public final class Catalog {
    /** The most indexes, primary keys included, that the tables of one group can have. */
    public static final int MAX_KEYSPACE_COUNT = 4096;

    /** A table with the schema version of its last change. */
    public record VersionedTable(TableDefinition definition, long layoutVersion) {}

    private final long schemaVersion;
    private final SortedMap<String, DatabaseDefinition> databases;
    private final Map<Long, VersionedTable> tablesById;
    private final Map<String, Map<String, TableDefinition>> tablesByName = new HashMap<>();

    /** The tables with a foreign key, by the database and name of its parent. */
    private final Map<List<String>, SortedSet<Long>> childIdsByParent = new HashMap<>();

    public Catalog(long schemaVersion, Map<String, DatabaseDefinition> databases, Map<Long, VersionedTable> tables) {
        this.schemaVersion = schemaVersion;
        this.databases = new TreeMap<>(databases);
        this.tablesById = Map.copyOf(tables);
        for (VersionedTable table : tables.values()) {
            TableDefinition definition = table.definition();
            tablesByName
                    .computeIfAbsent(definition.database(), _ -> new TreeMap<>())
                    .put(definition.name(), definition);
            for (ForeignKey key : definition.foreignKeys()) {
                childIdsByParent
                        .computeIfAbsent(
                                List.of(key.parent().database(), key.parent().table()), _ -> new TreeSet<>())
                        .add(definition.id());
            }
        }
    }

    /** Returns the number of entries that have changed the catalog. */
    public long getSchemaVersion() {
        return schemaVersion;
    }

    public @Nullable DatabaseDefinition findDatabase(String name) {
        return databases.get(name);
    }

    /** Returns the database or throws error 1049. */
    public DatabaseDefinition getDatabase(String name) {
        return Optional.ofNullable(findDatabase(name)).orElseThrow(() -> SqlException.unknownDatabase(name));
    }

    /** Returns the databases ordered by name. */
    public List<DatabaseDefinition> listDatabases() {
        return List.copyOf(databases.values());
    }

    public @Nullable TableDefinition findTable(String database, String name) {
        return tablesByName.getOrDefault(database, Map.of()).get(name);
    }

    public @Nullable TableDefinition findTable(long tableId) {
        VersionedTable table = tablesById.get(tableId);
        return table == null ? null : table.definition();
    }

    /** Returns the table or throws error 1146. */
    public TableDefinition getTable(String database, String name) {
        TableDefinition table = findTable(database, name);
        if (table == null) {
            throw new SqlException(ErrorCode.NO_SUCH_TABLE, "Table '" + database + "." + name + "' doesn't exist");
        }
        return table;
    }

    /** Returns the tables of {@code database} ordered by name. */
    public List<TableDefinition> listTables(String database) {
        return List.copyOf(tablesByName.getOrDefault(database, Map.of()).values());
    }

    /** Returns all tables ordered by database and name. */
    public List<TableDefinition> listTables() {
        return databases.keySet().stream()
                .flatMap(database -> listTables(database).stream())
                .toList();
    }

    /** Returns the schema version at which the table last changed, or 0 if it does not exist. */
    public long getLayoutVersion(long tableId) {
        VersionedTable table = tablesById.get(tableId);
        return table == null ? 0 : table.layoutVersion();
    }

    public Map<Long, VersionedTable> getVersionedTables() {
        return tablesById;
    }

    public boolean hasForeignKeys() {
        return !childIdsByParent.isEmpty();
    }

    /** Returns null if the parent of {@code key} does not exist. A self-reference resolves to {@code child} itself. */
    public @Nullable ForeignKeyLink findLink(TableDefinition child, ForeignKey key) {
        TableDefinition parent = key.referencesTable(child)
                ? child
                : findTable(key.parent().database(), key.parent().table());
        return parent == null ? null : ForeignKeyLink.resolveKey(child, key, parent);
    }

    /** Returns the tables that have a foreign key with the name of {@code parent}, ordered by id. */
    public List<TableDefinition> listChildren(TableDefinition parent) {
        return childIdsByParent
                .getOrDefault(List.of(parent.database(), parent.name()), Collections.emptySortedSet())
                .stream()
                .map(id -> requireNonNull(findTable(id)))
                .toList();
    }

    /** Returns the foreign keys that reference {@code parent}, in InnoDB's order: by database and name. */
    public List<ForeignKeyLink> listLinksTo(TableDefinition parent) {
        return listChildren(parent).stream()
                .flatMap(child -> child.foreignKeys().stream()
                        .filter(key -> key.referencesTable(parent))
                        .map(key -> ForeignKeyLink.resolveKey(child, key, parent)))
                .sorted(Comparator.comparing(
                        link -> link.child().database() + "/" + link.key().name()))
                .toList();
    }
}
