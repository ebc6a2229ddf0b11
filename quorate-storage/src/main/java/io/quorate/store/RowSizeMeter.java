package io.quorate.store;

import io.quorate.base.ByteWriter;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the uncompressed size of the entries that a {@link TableWriter} writes for a row change. Not thread-safe. */
public final class RowSizeMeter {
    /** The sequence number, lengths, filter bits and share of the block index of one entry in a table file. */
    private static final int ENTRY_OVERHEAD_BYTES = 16;

    private final int[] indexNumbers;
    private final TableWriter.ImageKeys oldKeys;
    private final TableWriter.ImageKeys newKeys;

    /** Measures only the entries in {@code indexes}, which must belong to {@code table}. */
    public RowSizeMeter(TableDefinition table, List<IndexDefinition> indexes) {
        indexNumbers = indexes.stream().mapToInt(table.indexes()::indexOf).toArray();
        oldKeys = new TableWriter.ImageKeys(table);
        newKeys = new TableWriter.ImageKeys(table);
    }

    /** Returns the bytes of the new entries and of the tombstones. */
    public long measureChange(byte @Nullable [] before, byte @Nullable [] after) {
        oldKeys.setImage(before);
        newKeys.setImage(after);
        long byteCount = 0;
        for (int indexNumber : indexNumbers) {
            ByteWriter oldKey = oldKeys.encodeKey(indexNumber);
            ByteWriter newKey = newKeys.encodeKey(indexNumber);
            boolean keepsKey = TableWriter.hasSameBytes(oldKey, newKey);
            if (before != null && !keepsKey) {
                byteCount += ENTRY_OVERHEAD_BYTES + oldKey.length();
            }
            if (after != null && (indexNumber == 0 || !keepsKey)) {
                byteCount += ENTRY_OVERHEAD_BYTES + newKey.length() + (indexNumber == 0 ? after.length : 0);
            }
        }
        return byteCount;
    }
}
