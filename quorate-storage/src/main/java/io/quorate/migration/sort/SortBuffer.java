package io.quorate.migration.sort;

import io.quorate.base.ByteWriter;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyPrefix;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Sorts entries in memory by unsigned key bytes. Not thread-safe.
 *
 * <p>Each entry is represented by one {@code long} that holds five key bytes and its position, so that the JDK's
 * vectorized primitive sort does the work. Entries that tie are sorted again on their next five bytes.
 */
public final class SortBuffer implements EntrySink {
    /** The memory that an entry occupies in addition to its key and value. */
    public static final int ENTRY_OVERHEAD_BYTES = 20;

    private static final int DIGIT_BYTES = 5;
    private static final int POSITION_MASK = (1 << (Long.SIZE - DIGIT_BYTES * Byte.SIZE)) - 1;
    /** Entries start at multiples of this, so that a position addresses 64 MiB. */
    private static final int ALIGNMENT = 4;
    /** The key length and the value length precede each entry. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final int INSERTION_SORT_THRESHOLD = 6;
    private static final int INTS_PER_GROUP = 3;
    private static final int DRAIN_BATCH_SIZE = 64;

    private final ByteWriter data = new ByteWriter();
    private long[] order = new long[256];
    private int entryCount;
    /** A stack of unsorted groups, each as start, end and the length of the prefix that its keys share. */
    private int[] groups = new int[32 * INTS_PER_GROUP];

    private int groupStackSize;

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) {
        int position = data.length() / ALIGNMENT;
        if (position > POSITION_MASK) {
            throw new IllegalStateException("sort buffer is full: bytes=" + data.length());
        }
        if (entryCount == order.length) {
            order = Arrays.copyOf(order, 2 * entryCount);
        }
        order[entryCount++] = position;
        data.writeLong(((long) keyLength << Integer.SIZE) | valueLength);
        data.writeShortBytes(array, offset, keyLength + valueLength);
        data.reserve(-data.length() & (ALIGNMENT - 1));
    }

    /** Returns the size of the arrays, which never shrink. */
    public long getCapacityBytes() {
        return data.array().length + (long) Long.BYTES * order.length;
    }

    public boolean isEmpty() {
        return entryCount == 0;
    }

    /** Writes the entries, of which there must be at least one, to a new run, and empties this buffer. */
    public SortedRun writeRun(Path path, WorkMeter meter) throws IOException {
        try (RunWriter writer = new RunWriter(meter.createFile(path))) {
            drainTo(writer, meter);
            return writer.finish();
        }
    }

    private void drainTo(RunWriter sink, WorkMeter meter) throws IOException {
        data.reserve(Long.BYTES);
        pushGroup(0, entryCount, 0);
        while (groupStackSize > 0) {
            groupStackSize -= INTS_PER_GROUP;
            sortGroup(groups[groupStackSize], groups[groupStackSize + 1], groups[groupStackSize + 2]);
        }
        long[] headers = new long[DRAIN_BATCH_SIZE];
        for (int start = 0; start < entryCount; start += DRAIN_BATCH_SIZE) {
            drainBatch(start, headers, sink, meter);
        }
        data.reset();
        entryCount = 0;
    }

    /** Reads all headers first, so that the cache misses of the entries overlap. */
    private void drainBatch(int start, long[] headers, RunWriter sink, WorkMeter meter) throws IOException {
        int count = Math.min(headers.length, entryCount - start);
        for (int i = 0; i < count; i++) {
            headers[i] = readHeader(getKeyOffset(order[start + i]));
        }
        for (int i = 0; i < count; i++) {
            int keyLength = (int) (headers[i] >>> Integer.SIZE);
            int valueLength = (int) headers[i];
            sink.addEntry(data.array(), getKeyOffset(order[start + i]), keyLength, valueLength);
            meter.recordEntry(valueLength);
        }
    }

    private void pushGroup(int start, int end, int depth) {
        if (end - start <= INSERTION_SORT_THRESHOLD) {
            sortByInsertion(start, end);
            return;
        }
        if (groupStackSize == groups.length) {
            groups = Arrays.copyOf(groups, 2 * groupStackSize);
        }
        groups[groupStackSize++] = start;
        groups[groupStackSize++] = end;
        groups[groupStackSize++] = depth;
    }

    private void sortGroup(int start, int end, int depth) {
        if (!loadDigits(start, end, depth)) {
            sortByInsertion(start, end);
            return;
        }
        Arrays.sort(order, start, end);
        int tieStart = start;
        for (int i = start + 1; i <= end; i++) {
            if (i == end || ((order[i] ^ order[tieStart]) & ~POSITION_MASK) != 0) {
                pushGroup(tieStart, i, depth + DIGIT_BYTES);
                tieStart = i;
            }
        }
    }

    /**
     * Stores the key bytes at {@code depth} in {@code order}, and returns whether any key is longer than {@code depth}.
     */
    private boolean loadDigits(int start, int end, int depth) {
        byte[] array = data.array();
        int maxKeyLength = 0;
        for (int i = start; i < end; i++) {
            int keyOffset = getKeyOffset(order[i]);
            int keyLength = getKeyLength(keyOffset);
            long prefix = KeyPrefix.readPrefix(array, keyOffset + depth, keyLength - depth);
            // Inverting the sign bit makes signed order equal to unsigned order.
            order[i] = ((prefix ^ Long.MIN_VALUE) & ~POSITION_MASK) | (order[i] & POSITION_MASK);
            maxKeyLength = Math.max(maxKeyLength, keyLength);
        }
        return maxKeyLength > depth;
    }

    private void sortByInsertion(int start, int end) {
        for (int i = start + 1; i < end; i++) {
            long entry = order[i];
            int index = i;
            for (; index > start && compareKeys(getKeyOffset(order[index - 1]), getKeyOffset(entry)) > 0; index--) {
                order[index] = order[index - 1];
            }
            order[index] = entry;
        }
    }

    private int compareKeys(int leftOffset, int rightOffset) {
        return Arrays.compareUnsigned(
                data.array(),
                leftOffset,
                leftOffset + getKeyLength(leftOffset),
                data.array(),
                rightOffset,
                rightOffset + getKeyLength(rightOffset));
    }

    private int getKeyLength(int keyOffset) {
        return (int) (readHeader(keyOffset) >>> Integer.SIZE);
    }

    private long readHeader(int keyOffset) {
        return KeyPrefix.readPrefix(data.array(), keyOffset - HEADER_BYTES, HEADER_BYTES);
    }

    private static int getKeyOffset(long entry) {
        return ((int) entry & POSITION_MASK) * ALIGNMENT + HEADER_BYTES;
    }
}
