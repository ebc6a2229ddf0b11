package io.quorate.transaction;

import io.quorate.schema.codec.RowCodec;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a statement has selected. Beyond the first few it keeps only their images, and decodes one at each access,
 * because the decoded values would be most of the objects that a garbage collection copies. Not thread-safe.
 */
public final class LockedRowList extends AbstractList<LockedRow> {
    private static final int MAX_DECODED_ROW_COUNT = 1000;

    private record EncodedRow(@Nullable KeyLock lock, byte[] image) {}

    private final RowCodec codec;
    private final List<LockedRow> decodedRows = new ArrayList<>();
    private final List<EncodedRow> encodedRows = new ArrayList<>();

    public LockedRowList(TableLayout table) {
        codec = table.getRowCodec();
    }

    @Override
    public boolean add(LockedRow row) {
        return decodedRows.size() < MAX_DECODED_ROW_COUNT
                ? decodedRows.add(row)
                : encodedRows.add(new EncodedRow(row.lock, row.getImage()));
    }

    @Override
    public LockedRow get(int index) {
        if (index < MAX_DECODED_ROW_COUNT) {
            return decodedRows.get(index);
        }
        EncodedRow row = encodedRows.get(index - MAX_DECODED_ROW_COUNT);
        return new LockedRow(row.lock(), row.image(), codec.decodeRow(row.image()));
    }

    @Override
    public int size() {
        return decodedRows.size() + encodedRows.size();
    }
}
