package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.payload.Ancestor;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Stores each {@link Ancestor} under its last index, which every recovery or restore raises (journal/lineage.md). */
final class LineageRecords {
    static final String KEY_PREFIX = HistoryKeys.PREFIX + "ancestor/";

    private LineageRecords() {}

    static void addAncestor(Ancestor ancestor, Batch batch) {
        ByteWriter writer = new ByteWriter();
        writer.writeLong(ancestor.groupId());
        batch.putMetadata(KEY_PREFIX + ancestor.lastIndex(), writer.toByteArray());
    }

    /** {@code records} are those under {@link #KEY_PREFIX}, by the rest of their key. */
    static List<Ancestor> decodeLineage(Map<String, byte[]> records) {
        return records.entrySet().stream()
                .map(record ->
                        new Ancestor(new ByteReader(record.getValue()).readLong(), Long.parseLong(record.getKey())))
                .sorted(Comparator.comparingLong(Ancestor::lastIndex))
                .toList();
    }
}
