package io.quorate.transaction;

import io.quorate.transaction.AutoIncrementCounter.Reservation;
import java.util.ArrayList;
import java.util.List;

/**
 * The AUTO_INCREMENT values of a statement, which its next attempt gets again. Other statements reserve values during
 * a disk read, so returning them to the counter would leave gaps, and change the keys that were read.
 */
public final class RetainedIds {
    private record Entry(
            AutoIncrementCounter counter,
            long layoutVersion,
            long writeLockCount,
            int count,
            Reservation reservation) {}

    private final List<Entry> entries = new ArrayList<>();

    /** The entries from this index on were reserved by an abandoned attempt, and are not in use. */
    private int usedCount;

    /** Returns the next retained reservation if it has {@code count} values, none below {@code minValue}, or a new one. */
    public Reservation reserveValues(TableWrites writes, int count, AutoIncrementSequence sequence, long minValue) {
        AutoIncrementCounter counter = writes.getAutoIncrementCounter();
        long layoutVersion = writes.getTable().getVersion();
        // The holder of a WRITE lock may take any id above the table's highest, also in an index that is not unique.
        long writeLockCount = writes.getLocker().transaction.getGate().getWriteLockCount();
        Entry next = usedCount < entries.size() ? entries.get(usedCount) : null;
        if (next == null
                || !next.counter().equals(counter)
                || next.layoutVersion() != layoutVersion
                || next.writeLockCount() != writeLockCount
                || next.count() != count
                || Long.compareUnsigned(next.reservation().firstValue(), minValue) < 0) {
            cancelUnusedReservations();
            entries.add(
                    new Entry(counter, layoutVersion, writeLockCount, count, counter.reserveValues(count, sequence)));
        }
        return entries.get(usedCount++).reservation();
    }

    /** Makes the last {@code reservationCount} reservations available to the next attempt. */
    public void retainReservations(int reservationCount) {
        usedCount -= reservationCount;
    }

    public void cancelUnusedReservations() {
        while (entries.size() > usedCount) {
            Entry entry = entries.removeLast();
            entry.counter().cancelReservation(entry.reservation());
        }
    }
}
