package io.quorate.store.check;

import io.quorate.base.ByteWriter;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The result of reading a whole table in one view.
 *
 * @param mismatchedIndexes the indexes whose entries are not exactly those of the rows
 */
public record TableContent(String table, EntryDigest rows, List<String> mismatchedIndexes) {
    private static final byte[] EMPTY = {};

    /** Scans each keyspace of each table once. */
    public static List<TableContent> readTables(ReadView view) {
        return view.getCatalog().listTables().stream()
                .map(table -> readTable(view, table))
                .toList();
    }

    public static TableContent readTable(ReadView view, TableDefinition table) {
        IndexKeyEncoder encoder = new IndexKeyEncoder(table);
        ByteWriter key = new ByteWriter();
        EntryDigest[] expected = new EntryDigest[table.indexes().size()];
        Arrays.fill(expected, EntryDigest.EMPTY);
        EntryDigest rows = digestIndex(view, table.primaryKey(), row -> {
            encoder.setRow(row, 0, row.length);
            for (int number = 0; number < expected.length; number++) {
                key.reset();
                encoder.appendKey(number, key);
                expected[number] = expected[number].addEntry(key.toByteArray(), number == 0 ? row : EMPTY);
            }
        });
        List<String> mismatchedIndexes = new ArrayList<>();
        for (int number = 0; number < expected.length; number++) {
            IndexDefinition index = table.indexes().get(number);
            if (!expected[number].equals(number == 0 ? rows : digestIndex(view, index, _ -> {}))) {
                mismatchedIndexes.add(index.name());
            }
        }
        return new TableContent(new TableIndex(table, 0).getTableName(), rows, mismatchedIndexes);
    }

    private static EntryDigest digestIndex(ReadView view, IndexDefinition index, Consumer<byte[]> valueListener) {
        EntryDigest digest = EntryDigest.EMPTY;
        try (Cursor cursor = view.openUncachedCursor(index.keyspaceId(), EMPTY, null)) {
            while (cursor.next()) {
                byte[] value = cursor.getValue();
                digest = digest.addEntry(cursor.getKey(), value);
                valueListener.accept(value);
            }
        }
        return digest;
    }
}
