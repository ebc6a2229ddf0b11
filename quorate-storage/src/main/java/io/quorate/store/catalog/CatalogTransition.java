package io.quorate.store.catalog;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.DefinitionCodec;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one log entry on the catalog. An altered database, and a renamed or migrated table, is both removed
 * and added. A truncated table is added with a new id. Databases are ordered by name, and tables by id.
 *
 * @param cutOver null unless a migration has changed the table
 */
public record CatalogTransition(
        List<DatabaseDefinition> removedDatabases,
        List<DatabaseDefinition> addedDatabases,
        List<TableLayout> removedTables,
        List<TableLayout> addedTables,
        @Nullable CutOver cutOver) {
    /**
     * The inputs of a migration that its two definitions do not show.
     *
     * @param zone the time zone of its conversions
     * @param autoIncrement its AUTO_INCREMENT option, or 0
     */
    public record CutOver(ZoneId zone, long autoIncrement) {}

    /** Identifies one definition of a table, as the header of a write entry does. */
    public record TableLayout(long tableId, long layoutVersion) {}

    public static CatalogTransition compareCatalogs(Catalog previous, Catalog next, @Nullable CutOver cutOver) {
        return new CatalogTransition(
                subtractDatabases(previous, next),
                subtractDatabases(next, previous),
                subtractTables(previous, next),
                subtractTables(next, previous),
                cutOver);
    }

    /** Returns how many DDL statements have this effect. Only an import creates several objects in one entry. */
    public int countStatements() {
        return removedTables.isEmpty() ? Math.max(1, addedDatabases.size() + addedTables.size()) : 1;
    }

    private static List<DatabaseDefinition> subtractDatabases(Catalog catalog, Catalog other) {
        return catalog.listDatabases().stream()
                .filter(database -> !database.equals(other.findDatabase(database.name())))
                .toList();
    }

    private static List<TableLayout> subtractTables(Catalog catalog, Catalog other) {
        return catalog.getVersionedTables().keySet().stream()
                .filter(tableId -> catalog.getLayoutVersion(tableId) != other.getLayoutVersion(tableId))
                .sorted()
                .map(tableId -> new TableLayout(tableId, catalog.getLayoutVersion(tableId)))
                .toList();
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        for (List<DatabaseDefinition> databases : List.of(removedDatabases, addedDatabases)) {
            writer.writeList(databases, database -> DefinitionCodec.writeDatabase(database, writer));
        }
        for (List<TableLayout> tables : List.of(removedTables, addedTables)) {
            writer.writeList(tables, layout -> {
                writer.writeVarLong(layout.tableId());
                writer.writeVarLong(layout.layoutVersion());
            });
        }
        if (cutOver != null) {
            writer.writeString(cutOver.zone().getId());
            writer.writeVarLong(cutOver.autoIncrement());
        }
        return writer.toByteArray();
    }

    public static CatalogTransition decode(byte[] record) {
        ByteReader reader = new ByteReader(record);
        return new CatalogTransition(
                readDatabases(reader),
                readDatabases(reader),
                readLayouts(reader),
                readLayouts(reader),
                reader.hasRemaining() ? new CutOver(ZoneId.of(reader.readString()), reader.readVarLong()) : null);
    }

    private static List<DatabaseDefinition> readDatabases(ByteReader reader) {
        return reader.readList(() -> DefinitionCodec.readDatabase(reader));
    }

    private static List<TableLayout> readLayouts(ByteReader reader) {
        return reader.readList(() -> new TableLayout(reader.readVarLong(), reader.readVarLong()));
    }
}
