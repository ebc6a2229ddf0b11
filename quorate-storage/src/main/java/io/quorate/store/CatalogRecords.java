package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.DefinitionCodec;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.Catalog.VersionedTable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Stores a catalog as metadata records: one for each table, and one for the schema version and the databases. */
final class CatalogRecords {
    private static final String CATALOG_KEY = "catalog";
    private static final String TABLE_PREFIX = "table/";

    private CatalogRecords() {}

    static Catalog readCatalog(Database database) {
        byte[] header = database.readMetadata(CATALOG_KEY);
        if (header == null) {
            return new Catalog(0, Map.of(), Map.of());
        }
        ByteReader headerReader = new ByteReader(header);
        long schemaVersion = headerReader.readVarLong();
        Map<String, DatabaseDefinition> databases =
                headerReader.readList(() -> DefinitionCodec.readDatabase(headerReader)).stream()
                        .collect(Collectors.toMap(DatabaseDefinition::name, Function.identity()));
        Map<Long, VersionedTable> tables = new HashMap<>();
        database.visitMetadata(TABLE_PREFIX, (_, value) -> {
            ByteReader reader = new ByteReader(value);
            VersionedTable table = new VersionedTable(DefinitionCodec.readTable(reader), reader.readVarLong());
            tables.put(table.definition().id(), table);
        });
        return new Catalog(schemaVersion, databases, tables);
    }

    /** Writes what the last schema version of {@code catalog} added or changed. */
    static void writeChanges(Catalog catalog, Batch batch) {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(catalog.getSchemaVersion());
        writer.writeList(catalog.listDatabases(), database -> DefinitionCodec.writeDatabase(database, writer));
        batch.putMetadata(CATALOG_KEY, writer.toByteArray());
        for (VersionedTable table : catalog.getVersionedTables().values()) {
            if (table.layoutVersion() == catalog.getSchemaVersion()) {
                writer.reset();
                DefinitionCodec.writeTable(table.definition(), writer);
                writer.writeVarLong(table.layoutVersion());
                batch.putMetadata(TABLE_PREFIX + table.definition().id(), writer.toByteArray());
            }
        }
    }

    static void deleteTable(long tableId, Batch batch) {
        batch.deleteMetadata(TABLE_PREFIX + tableId);
    }
}
