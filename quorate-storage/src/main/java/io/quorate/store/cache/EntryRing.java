package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * A ring buffer of rows, in which a new entry overwrites the oldest ones. An entry is a header (column family id, key
 * length, row length, space for the row), the key and the row. Its position is the number of bytes that were appended
 * before it.
 *
 * <p>A read that races with an append may return wrong bytes but stays within the buffer, so that the caller can
 * validate it afterwards.
 */
final class EntryRing {
    private static final int HEADER_BYTES = Long.BYTES + Short.BYTES;
    /** Also the mask of a length. For a larger row, copying costs more than finding it in RocksDB. */
    private static final int MAX_ENTRY_BYTES = (1 << 12) - 1;

    private final MemorySegment memory;
    /** An entry that starts below this offset extends past it instead of wrapping around. */
    private final long capacity;

    private long endPosition;

    EntryRing(MemorySegment memory) {
        this.memory = memory;
        capacity = memory.byteSize() - 2 * MAX_ENTRY_BYTES;
        // Position 0 is then already overwritten, so zeroed memory refers to no entry.
        endPosition = 2 * capacity;
    }

    static boolean canHold(RowKey key, int rowLength) {
        return HEADER_BYTES + key.bytes.length + rowLength <= MAX_ENTRY_BYTES;
    }

    long getAppendedBytes() {
        return endPosition - 2 * capacity;
    }

    /** Returns the position of the new entry, which must satisfy {@link #canHold}. */
    long appendEntry(RowKey key, byte[] row) {
        long position = endPosition;
        long offset = getOffset(position);
        memory.set(JAVA_SHORT_UNALIGNED, offset + Long.BYTES, (short) row.length);
        MemorySegment.copy(key.bytes, 0, memory, JAVA_BYTE, offset + HEADER_BYTES, key.bytes.length);
        writeRow(offset, key, row);
        endPosition += HEADER_BYTES + key.bytes.length + row.length;
        return position;
    }

    /** Replaces the row of an entry that satisfies {@link #hasKey}, unless the entry is too small. */
    boolean tryReplaceRow(long position, RowKey key, byte[] row) {
        long offset = getOffset(position);
        if (row.length > memory.get(JAVA_SHORT_UNALIGNED, offset + Long.BYTES)) {
            return false;
        }
        writeRow(offset, key, row);
        return true;
    }

    private void writeRow(long offset, RowKey key, byte[] row) {
        memory.set(JAVA_LONG_UNALIGNED, offset, encodeKeyHeader(key) << Short.SIZE | row.length);
        MemorySegment.copy(row, 0, memory, JAVA_BYTE, offset + HEADER_BYTES + key.bytes.length, row.length);
    }

    /** Returns whether the entry at {@code position} has not been overwritten and belongs to {@code key}. */
    boolean hasKey(long position, RowKey key) {
        long offset = getOffset(position);
        if (endPosition - position > capacity
                || !canHold(key, 0)
                || memory.get(JAVA_LONG_UNALIGNED, offset) >>> Short.SIZE != encodeKeyHeader(key)) {
            return false;
        }
        for (int i = 0; i < key.bytes.length; i++) {
            if (memory.get(JAVA_BYTE, offset + HEADER_BYTES + i) != key.bytes[i]) {
                return false;
            }
        }
        return true;
    }

    /** Returns the row of an entry that satisfies {@link #hasKey}. */
    byte[] readRow(long position, RowKey key) {
        long offset = getOffset(position);
        byte[] row = new byte[(int) memory.get(JAVA_LONG_UNALIGNED, offset) & MAX_ENTRY_BYTES];
        MemorySegment.copy(memory, JAVA_BYTE, offset + HEADER_BYTES + key.bytes.length, row, 0, row.length);
        return row;
    }

    private long getOffset(long position) {
        return Math.floorMod(position, capacity);
    }

    private static long encodeKeyHeader(RowKey key) {
        return (long) key.columnFamilyId << Short.SIZE | key.bytes.length;
    }
}
