package io.quorate.store.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * A ring buffer of rows, in which a new entry overwrites the oldest ones. An entry is a header (column family id, key
 * length, row length, space for the row), the key and the row. Its position is its offset plus the capacity for each
 * earlier pass over the buffer. A pass ends at the limit, which may change, so only that much memory is resident.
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

    private long limitBytes;
    private long endPosition;

    /** Entries of the previous pass exist only below this offset. Only the end of a pass raises it. */
    private long previousEndOffset;

    EntryRing(MemorySegment memory) {
        this.memory = memory;
        capacity = memory.byteSize() - 2 * MAX_ENTRY_BYTES;
        limitBytes = capacity;
        // Positions below the capacity are then already overwritten, so zeroed memory refers to no entry.
        endPosition = 2 * capacity;
    }

    static boolean canHold(RowKey key, int rowLength) {
        return HEADER_BYTES + key.bytes.length + rowLength <= MAX_ENTRY_BYTES;
    }

    /** Returns the size of the part of the buffer that holds entries. */
    long getUsedBytes() {
        return Math.max(getOffset(endPosition), previousEndOffset);
    }

    /** Returns false while there is unused memory, even if that lies beyond entries that must be overwritten first. */
    boolean isFull() {
        return isOverwriting() && previousEndOffset >= limitBytes / 4 * 3;
    }

    private boolean isOverwriting() {
        return getOffset(endPosition) < previousEndOffset;
    }

    /** Drops the entries that start beyond {@code byteCount}, and returns the offset from which memory is unused. */
    long setLimit(long byteCount) {
        limitBytes = Math.clamp(byteCount, 1, capacity);
        previousEndOffset = Math.min(previousEndOffset, limitBytes);
        advanceEnd(0);
        return limitBytes + MAX_ENTRY_BYTES;
    }

    private void advanceEnd(int byteCount) {
        long offset = getOffset(endPosition);
        if (offset + byteCount < limitBytes) {
            endPosition += byteCount;
        } else {
            endPosition += capacity - offset;
            previousEndOffset = limitBytes;
        }
    }

    /** Returns whether the entry at {@code position} has been neither overwritten nor dropped. */
    boolean hasEntry(long position) {
        long offset = getOffset(position);
        long age = endPosition - position;
        // An entry of the current pass is younger than the rest of that pass.
        return age <= capacity && (offset < previousEndOffset || offset + age < capacity);
    }

    /** Returns whether an entry that satisfies {@link #hasEntry} is in the half that is overwritten next. */
    boolean isOld(long position) {
        long offset = getOffset(position);
        long endOffset = getOffset(endPosition);
        long remainingBytes = offset >= endOffset ? offset - endOffset : limitBytes - endOffset + offset;
        return isOverwriting() && remainingBytes < limitBytes / 2;
    }

    /** Returns the position of the new entry, which must satisfy {@link #canHold}. */
    long appendEntry(RowKey key, byte[] row) {
        long position = endPosition;
        long offset = getOffset(position);
        memory.set(JAVA_SHORT_UNALIGNED, offset + Long.BYTES, (short) row.length);
        writeBytes(offset + HEADER_BYTES, key.bytes);
        writeRow(offset, key, row);
        advanceEnd(HEADER_BYTES + key.bytes.length + row.length);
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
        writeBytes(offset + HEADER_BYTES + key.bytes.length, row);
    }

    /** Returns whether the entry at {@code position} exists and belongs to {@code key}. */
    boolean hasKey(long position, RowKey key) {
        long offset = getOffset(position);
        if (!hasEntry(position)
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
        readBytes(offset + HEADER_BYTES + key.bytes.length, row);
        return row;
    }

    /** Returns the key of an entry that satisfies {@link #hasEntry}. */
    RowKey readKey(long position) {
        long offset = getOffset(position);
        long keyHeader = memory.get(JAVA_LONG_UNALIGNED, offset) >>> Short.SIZE;
        byte[] key = new byte[(int) keyHeader & MAX_ENTRY_BYTES];
        readBytes(offset + HEADER_BYTES, key);
        return new RowKey((int) (keyHeader >>> Short.SIZE), key);
    }

    // With a node's compiler options, the overloads of MemorySegment.copy for arrays call into the JVM.

    private void writeBytes(long offset, byte[] source) {
        MemorySegment.copy(MemorySegment.ofArray(source), 0, memory, offset, source.length);
    }

    private void readBytes(long offset, byte[] target) {
        MemorySegment.copy(memory, offset, MemorySegment.ofArray(target), 0, target.length);
    }

    private long getOffset(long position) {
        return Math.floorMod(position, capacity);
    }

    private static long encodeKeyHeader(RowKey key) {
        return (long) key.columnFamilyId << Short.SIZE | key.bytes.length;
    }
}
