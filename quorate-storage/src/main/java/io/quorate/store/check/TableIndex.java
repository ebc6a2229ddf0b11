package io.quorate.store.check;

import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The index at {@code indexNumber} of {@code table}; 0 is the primary key. */
public record TableIndex(TableDefinition table, int indexNumber) {
    /** Returns every index by its keyspace id, the primary keys first. */
    public static Map<Long, TableIndex> listIndexes(Catalog catalog) {
        Map<Long, TableIndex> indexes = new LinkedHashMap<>();
        catalog.listTables().stream()
                .flatMap(table ->
                        IntStream.range(0, table.indexes().size()).mapToObj(number -> new TableIndex(table, number)))
                .sorted(Comparator.comparingInt(TableIndex::indexNumber))
                .forEach(index -> indexes.put(index.getKeyspaceId(), index));
        return indexes;
    }

    public long getKeyspaceId() {
        return table.indexes().get(indexNumber).keyspaceId();
    }

    public String getTableName() {
        return table.database() + "." + table.name();
    }

    public String getIndexName() {
        return table.indexes().get(indexNumber).name();
    }

    public boolean isPrimaryKey() {
        return indexNumber == 0;
    }
}
