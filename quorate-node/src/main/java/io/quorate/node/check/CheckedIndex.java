package io.quorate.node.check;

import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.check.MetadataDigester;
import io.quorate.store.check.TableIndex;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a pass compares: an index of a table, where number 0 is the primary key, or {@link #METADATA}. The last component describes the table. */
record CheckedIndex(
        long keyspaceId,
        long tableId,
        int indexNumber,
        String tableName,
        String indexName,
        boolean hasSecondaryIndexes) {
    static final CheckedIndex METADATA = new CheckedIndex(
            MetadataDigester.ID, MetadataDigester.ID, 0, "(definitions and accounts)", "PRIMARY", false);

    /** Returns the metadata, the primary keys and the other indexes, in that order and by keyspace id. */
    static Map<Long, CheckedIndex> listIndexes(Catalog catalog) {
        Map<Long, CheckedIndex> indexes = new LinkedHashMap<>();
        indexes.put(METADATA.keyspaceId, METADATA);
        TableIndex.listIndexes(catalog)
                .forEach((id, index) -> indexes.put(
                        id,
                        new CheckedIndex(
                                id,
                                index.table().id(),
                                index.indexNumber(),
                                index.getTableName(),
                                index.getIndexName(),
                                index.table().indexes().size() > 1)));
        return indexes;
    }

    /**
     * Replaces each position whose keyspace is not in {@code indexes} with the later keyspaces of its table, which hold the
     * rewritten rows. A dropped or truncated table has none, because {@code TRUNCATE} assigns a new table id. A position
     * without a table id stays.
     */
    static List<ScanPosition> replaceDeletedKeyspaces(List<ScanPosition> positions, Map<Long, CheckedIndex> indexes) {
        Map<Long, ScanPosition> replaced = new LinkedHashMap<>();
        for (ScanPosition position : positions) {
            if (position.tableId() == 0 || indexes.containsKey(position.keyspaceId())) {
                replaced.put(position.keyspaceId(), position);
            } else {
                indexes.values().stream()
                        .filter(index ->
                                index.tableId == position.tableId() && index.keyspaceId > position.keyspaceId())
                        .forEach(index -> replaced.putIfAbsent(index.keyspaceId, position.restartIn(index.keyspaceId)));
            }
        }
        return List.copyOf(replaced.values());
    }

    boolean isPrimaryKey() {
        return indexNumber == 0;
    }
}
