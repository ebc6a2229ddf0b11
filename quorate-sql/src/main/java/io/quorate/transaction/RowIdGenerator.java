package io.quorate.transaction;

import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.value.Binary;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Generates the values of each {@link RowIdColumn} on the primary of one epoch. Thread-safe.
 *
 * <p>A primary has applied every entry of earlier epochs before it accepts a write, so the numbers above a table's last
 * stored row are free. No counter needs to be durable.
 */
final class RowIdGenerator {
    private final ConcurrentMap<Long, AtomicLong> lastNumbersByTableId = new ConcurrentHashMap<>();
    private final AtomicLong lastRowNumber = new AtomicLong();

    /** Returns a number for an existing row that no primary of another epoch generates. */
    Binary generateRowNumber(long epoch) {
        return RowNumberColumn.encodeRowIdNumber(epoch, lastRowNumber.incrementAndGet());
    }

    Binary generateId(TableWrites writes) {
        return RowIdColumn.encodeNumber(getLastNumber(writes).incrementAndGet());
    }

    /** Must precede a deletion. A new row with the deleted row's id would hide it from the inserter's snapshot. */
    void reserveStoredIds(TableWrites writes) {
        var _ = getLastNumber(writes);
    }

    private AtomicLong getLastNumber(TableWrites writes) {
        return lastNumbersByTableId.computeIfAbsent(
                writes.getTable().getDefinition().id(), _ -> new AtomicLong(readLastNumber(writes)));
    }

    private static long readLastNumber(TableWrites writes) {
        TableLayout table = writes.getTable();
        try (ReadView view = writes.openLatestView();
                Cursor cursor =
                        view.openCursor(table.getIndex(TableLayout.PRIMARY).keyspaceId(), null, null, true)) {
            return cursor.next()
                            && table.getRowCodec().decodeRow(cursor.getValue())[table.getRowIdPosition()]
                                    instanceof Binary id
                    ? RowIdColumn.decodeNumber(id)
                    : 0;
        }
    }
}
