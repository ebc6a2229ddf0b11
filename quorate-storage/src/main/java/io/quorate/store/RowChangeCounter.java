package io.quorate.store;

import io.quorate.store.payload.RowChange;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the row changes of one table layout since its keyspace was opened. Only the apply thread records them. */
public final class RowChangeCounter {
    private final AtomicLong changeCount = new AtomicLong();
    private final AtomicLong addedRowCount = new AtomicLong();

    RowChangeCounter() {}

    public long getChangeCount() {
        return changeCount.get();
    }

    /** Returns the inserted rows less the deleted ones. */
    public long getAddedRowCount() {
        return addedRowCount.get();
    }

    void recordChange(RowChange change) {
        changeCount.setOpaque(changeCount.getPlain() + 1);
        addedRowCount.setOpaque(
                addedRowCount.getPlain() + (change.before() == null ? 1 : 0) - (change.after() == null ? 1 : 0));
    }
}
