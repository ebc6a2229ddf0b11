package io.quorate.workload.table;

import io.quorate.workload.PagedLongArray;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What clients sent and were told about each row, in eight bytes a row. Rows are numbered from zero: first the loaded
 * rows, then the inserts in the order of their allocation. Thread-safe.
 */
public final class WriteLedger {
    /** Updates cycle through the versions 1 to MAX_VERSION of a row's values. Version 0 is the inserted one. */
    static final int MAX_VERSION = 255;

    /** The bit fields of an entry. */
    enum Field {
        ACKNOWLEDGED_UPDATES(0, 24),
        UNKNOWN_UPDATES(24, 15),
        UNINDEXED_VERSION(39, 8),
        INDEXED_VERSION(47, 8),
        UNINDEXED_ACKNOWLEDGED(55, 1),
        INDEXED_ACKNOWLEDGED(56, 1),
        INSERT_ACKNOWLEDGED(57, 1),
        INSERT_UNKNOWN(58, 1),
        DELETE_SENT(59, 1),
        DELETE_UNKNOWN(60, 1),
        ACKNOWLEDGED_DELETES(61, 2);

        private final int shift;
        private final int maxValue;

        Field(int shift, int bitCount) {
            this.shift = shift;
            this.maxValue = (1 << bitCount) - 1;
        }

        private int extract(long entry) {
            return (int) (entry >>> shift) & maxValue;
        }

        /** Adds one, or sets the field to {@code overflowValue} if it is at its maximum. */
        private long increment(long entry, int overflowValue) {
            long difference = extract(entry) == maxValue ? overflowValue - maxValue : 1;
            return entry + (difference << shift);
        }
    }

    private final int loadedRowCount;
    private final AtomicInteger rowCount;
    private final PagedLongArray entries = new PagedLongArray();
    private final PagedLongArray generatedIds = new PagedLongArray();

    private volatile boolean hasRemoteWriter;

    WriteLedger(int loadedRowCount) {
        this.loadedRowCount = loadedRowCount;
        this.rowCount = new AtomicInteger(loadedRowCount);
    }

    public int getLoadedRowCount() {
        return loadedRowCount;
    }

    /** Declares that another process sends the writes, so that any row number and any version may occur. */
    public void assumeRemoteWriter() {
        hasRemoteWriter = true;
        rowCount.set(Integer.MAX_VALUE);
    }

    boolean hasRemoteWriter() {
        return hasRemoteWriter;
    }

    /** Returns the row number for a new insert. */
    public int allocateRow() {
        return rowCount.getAndIncrement();
    }

    /** Records a write before it is sent, and returns the version of the values that it must write. */
    public int beginWrite(WriteKind kind, int row) {
        return switch (kind) {
            case UPDATE_UNINDEXED -> advanceVersion(row, Field.UNINDEXED_VERSION);
            case UPDATE_INDEXED -> advanceVersion(row, Field.INDEXED_VERSION);
            case INSERT -> 0;
            case DELETE -> {
                incrementField(row, Field.DELETE_SENT);
                yield 0;
            }
        };
    }

    /** Records a write that was acknowledged with one affected row. */
    public void recordAcknowledged(WriteKind kind, int row) {
        incrementField(
                row,
                switch (kind) {
                    case UPDATE_UNINDEXED -> Field.UNINDEXED_ACKNOWLEDGED;
                    case UPDATE_INDEXED -> Field.INDEXED_ACKNOWLEDGED;
                    case INSERT -> Field.INSERT_ACKNOWLEDGED;
                    case DELETE -> Field.ACKNOWLEDGED_DELETES;
                });
        if (kind == WriteKind.UPDATE_UNINDEXED || kind == WriteKind.UPDATE_INDEXED) {
            incrementField(row, Field.ACKNOWLEDGED_UPDATES);
        }
    }

    public void recordUnknown(WriteKind kind, int row) {
        incrementField(
                row,
                switch (kind) {
                    case UPDATE_UNINDEXED, UPDATE_INDEXED -> Field.UNKNOWN_UPDATES;
                    case INSERT -> Field.INSERT_UNKNOWN;
                    case DELETE -> Field.DELETE_UNKNOWN;
                });
    }

    public void recordGeneratedId(int row, long id) {
        generatedIds.set(row - loadedRowCount, id);
    }

    public boolean isLoaded(int row) {
        return row < loadedRowCount;
    }

    public boolean wasDeleteSent(int row) {
        return getField(row, Field.DELETE_SENT) > 0;
    }

    /** Returns whether every node must have the row with the values of its indexed columns that the loader wrote. */
    public boolean hasLoadedIndexEntries(int row) {
        return isLoaded(row) && !wasDeleteSent(row) && getField(row, Field.INDEXED_VERSION) == 0;
    }

    int getRowCount() {
        return rowCount.get();
    }

    /** Returns the row's id, or 0 if no client has been told it. */
    public long getId(int row) {
        return isLoaded(row) ? row + 1L : generatedIds.get(row - loadedRowCount);
    }

    int getField(int row, Field field) {
        return field.extract(entries.get(row));
    }

    /** Returns whether the row must be in the table once every write has ended. */
    boolean mustExist(int row) {
        return isInserted(row)
                && getField(row, Field.ACKNOWLEDGED_DELETES) == 0
                && getField(row, Field.DELETE_UNKNOWN) == 0;
    }

    /** Returns whether the row may be in the table once every write has ended. */
    boolean mayExist(int row) {
        return (isInserted(row) || getField(row, Field.INSERT_UNKNOWN) > 0)
                && getField(row, Field.ACKNOWLEDGED_DELETES) == 0;
    }

    private boolean isInserted(int row) {
        return isLoaded(row) || getField(row, Field.INSERT_ACKNOWLEDGED) > 0;
    }

    private void incrementField(int row, Field field) {
        entries.updateAndGet(row, entry -> field.increment(entry, field.maxValue));
    }

    private int advanceVersion(int row, Field field) {
        return field.extract(entries.updateAndGet(row, entry -> field.increment(entry, 1)));
    }
}
