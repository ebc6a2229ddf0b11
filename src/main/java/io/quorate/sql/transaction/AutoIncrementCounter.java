package io.quorate.sql.transaction;

import io.quorate.store.Store;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The next AUTO_INCREMENT value of a table on the primary, as an unsigned number. Thread-safe. */
public final class AutoIncrementCounter {
    private static final long MAX_UNSIGNED = -1;

    private final long layoutVersion;
    private final AtomicLong nextValue;

    AutoIncrementCounter(TableLayout table, Store store) {
        layoutVersion = table.getVersion();
        nextValue =
                new AtomicLong(store.getNextAutoIncrement(table.getDefinition().id()));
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
}
