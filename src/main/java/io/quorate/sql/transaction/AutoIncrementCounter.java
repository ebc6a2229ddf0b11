package io.quorate.sql.transaction;

import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The next AUTO_INCREMENT value of a table on the primary, as an unsigned number. Thread-safe. */
public final class AutoIncrementCounter {
    private static final long MAX_UNSIGNED = -1;

    private final long layoutVersion;
    private final AtomicLong nextValue;

    AutoIncrementCounter(TableLayout table, Store store, ReadView view) {
        layoutVersion = table.getVersion();
        nextValue =
                new AtomicLong(store.getNextAutoIncrement(table.getDefinition().id()));
        // The replicated counter does not cover the rows from before ALTER TABLE added the attribute.
        advancePast(readLargestValue(table, view));
    }

    /** Reserves {@code count} consecutive values and returns the first. */
    public long reserveValues(long count) {
        return nextValue.getAndAccumulate(count, AutoIncrementCounter::addSaturating);
    }

    /** Ensures that later values are above an explicit column value. */
    public void advancePast(@Nullable Object value) {
        if (value instanceof Number number && number.doubleValue() > 0) {
            nextValue.accumulateAndGet(
                    addSaturating(number.longValue(), 1),
                    (current, next) -> Long.compareUnsigned(current, next) < 0 ? next : current);
        }
    }

    long getNextValue() {
        return nextValue.get();
    }

    long getLayoutVersion() {
        return layoutVersion;
    }

    private static long addSaturating(long value, long count) {
        return Long.compareUnsigned(value + count, value) < 0 ? MAX_UNSIGNED : value + count;
    }

    private static @Nullable Object readLargestValue(TableLayout table, ReadView view) {
        int position = table.getAutoIncrementPosition();
        int indexNumber = IntStream.range(0, table.getIndexCount())
                .filter(number -> table.getColumnPositions(number)[0] == position)
                .findFirst()
                .orElseThrow();
        boolean[] selected = new boolean[table.getColumnCount()];
        selected[position] = true;
        try (Cursor cursor = view.openCursor(table.getIndex(indexNumber).keyspaceId(), null, null, true)) {
            return cursor.next()
                    ? table.getKeyCodec(indexNumber).decodeColumns(cursor.getKey(), selected)[position]
                    : null;
        }
    }
}
