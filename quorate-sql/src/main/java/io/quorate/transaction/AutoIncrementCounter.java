package io.quorate.transaction;

import static io.quorate.transaction.AutoIncrementSequence.MAX_UNSIGNED;
import static io.quorate.transaction.AutoIncrementSequence.addSaturating;

import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Numbers;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The next AUTO_INCREMENT value of a table on the primary, as an unsigned number. As in InnoDB, writes raise it at most
 * to the maximum of its column, and only a table option can set it higher. Thread-safe.
 */
public final class AutoIncrementCounter {
    /** A reservation has moved the counter from {@code previousValue} to {@code nextValue}. */
    public record Reservation(long previousValue, long firstValue, long nextValue) {}

    private final AtomicLong nextValue = new AtomicLong();

    /** The lowest value that is above every explicit id. Guarded by this object's monitor. */
    private long explicitBound;

    private volatile long maxValue = MAX_UNSIGNED;

    /** Whether a write, which may still be uncommitted, has taken {@link #maxValue}. */
    private volatile boolean isMaxValueTaken;

    private volatile long layoutVersion = -1;

    /** Reserves {@code count} consecutive values of {@code sequence}, which may exceed the maximum of the column. */
    public Reservation reserveValues(int count, AutoIncrementSequence sequence) {
        while (true) {
            long previous = nextValue.get();
            long first = sequence.roundUp(previous);
            long end = sequence.skipValues(first, count);
            long next = selectHigher(previous, limitToColumn(end));
            if (Long.compareUnsigned(end, maxValue) > 0 && isUsable(first)) {
                isMaxValueTaken = true;
            }
            if (nextValue.compareAndSet(previous, next)) {
                return new Reservation(previous, first, next);
            }
        }
    }

    /** Makes the values of {@code reservation} available again, unless they or later ones have been taken. */
    public synchronized void cancelReservation(Reservation reservation) {
        nextValue.compareAndSet(reservation.nextValue(), selectHigher(reservation.previousValue(), explicitBound));
    }

    /** Ensures that later values are above an explicit column value, unless that is the maximum. */
    public synchronized void advancePast(@Nullable Object value) {
        if (value instanceof Number number && number.doubleValue() > 0) {
            explicitBound = selectHigher(explicitBound, limitToColumn(addSaturating(number.longValue(), 1)));
            raiseTo(explicitBound);
            if (number.longValue() == maxValue) {
                isMaxValueTaken = true;
            }
        }
    }

    /** Returns whether MySQL would generate {@code value} for the column. */
    public boolean isUsable(long value) {
        return value != MAX_UNSIGNED && Long.compareUnsigned(value, maxValue) <= 0;
    }

    /** Reserves a row number, which no column type limits. */
    long reserveValue() {
        return nextValue.getAndUpdate(value -> addSaturating(value, 1));
    }

    long getNextValue() {
        return nextValue.get();
    }

    /** Reads the stored counter once for each layout. Values that open transactions have taken stay reserved. */
    void adoptLayout(TableLayout table, Store store) {
        if (layoutVersion >= table.getVersion()) {
            return;
        }
        synchronized (this) {
            if (layoutVersion < table.getVersion()) {
                raiseTo(store.getNextAutoIncrement(table.getDefinition().id()));
                if (table.getAutoIncrementPosition() >= 0) {
                    adoptColumn(table, store);
                }
                layoutVersion = table.getVersion();
            }
        }
    }

    /** A counter that had stopped at the maximum of a narrower type has the value of an existing row. */
    private void adoptColumn(TableLayout table, Store store) {
        long previousMaxValue = maxValue;
        maxValue = table.getColumn(table.getAutoIncrementPosition()).type().getMaxUnsignedValue();
        if (isMaxValueTaken && maxValue != previousMaxValue) {
            isMaxValueTaken = false;
            advancePast(Numbers.fromUnsigned(previousMaxValue));
        }
        long value = nextValue.get();
        boolean mayBeMaximum = Long.bitCount(value + 1) == 1;
        if (mayBeMaximum && hasRow(table, Numbers.fromUnsigned(value), store)) {
            advancePast(Numbers.fromUnsigned(value));
        }
    }

    private static boolean hasRow(TableLayout table, Object value, Store store) {
        int indexNumber = 0;
        while (table.getColumnPositions(indexNumber)[0] != table.getAutoIncrementPosition()) {
            indexNumber++;
        }
        byte[] prefix = table.getKeyCodec(indexNumber).encodePrefix(value);
        try (ReadView view = store.openReadView();
                Cursor cursor = view.openCursor(
                        table.getIndex(indexNumber).keyspaceId(), prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            return cursor.next();
        }
    }

    private void raiseTo(long value) {
        nextValue.accumulateAndGet(value, AutoIncrementCounter::selectHigher);
    }

    private long limitToColumn(long value) {
        return Long.compareUnsigned(value, maxValue) > 0 ? maxValue : value;
    }

    private static long selectHigher(long first, long second) {
        return Long.compareUnsigned(first, second) < 0 ? second : first;
    }
}
