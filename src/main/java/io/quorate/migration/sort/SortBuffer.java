package io.quorate.migration.sort;

import io.quorate.migration.pacing.PacedFile;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.schema.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Sorts entries in memory by unsigned key bytes. Not thread-safe.
 *
 * <p>Each entry is represented by one {@code long} that holds five key bytes and the entry number, so that the JDK's
 * vectorized primitive sort does the work. Entries that tie are sorted again on their next five bytes.
 */
public final class SortBuffer implements EntrySink {
    /** The memory that an entry occupies in addition to its key and value. */
    public static final int ENTRY_OVERHEAD_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private static final int DIGIT_BYTES = 5;
    private static final int ENTRY_NUMBER_MASK = (1 << (Long.SIZE - DIGIT_BYTES * Byte.SIZE)) - 1;
    private static final int INSERTION_SORT_THRESHOLD = 6;

    private final ByteWriter data = new ByteWriter();
    /** Entry {@code i} occupies {@code offsets[i]} to {@code offsets[i + 1]} in {@code data}. */
    private int[] offsets = new int[257];

    private int[] keyLengths = new int[256];
    private long[] order = new long[256];
    private int entryCount;
    /** A stack of unsorted groups, each as start, end and the length of the prefix that its keys share. */
    private int[] groups = new int[96];

    private int groupStackSize;

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) {
        if (entryCount == keyLengths.length) {
            growEntryArrays();
        }
        data.writeBytes(array, offset, keyLength + valueLength);
        keyLengths[entryCount] = keyLength;
        order[entryCount] = entryCount;
        offsets[++entryCount] = data.length();
    }

    public boolean isEmpty() {
        return entryCount == 0;
    }

    /** Writes the entries, of which there must be at least one, to a new run, and empties this buffer. */
    public SortedRun writeRun(Path path, WorkMeter meter) throws IOException {
        try (RunWriter writer = new RunWriter(new PacedFile(path))) {
            drainTo(writer, meter);
            return writer.finish();
        }
    }

    private void drainTo(RunWriter sink, WorkMeter meter) throws IOException {
        data.reserve(Long.BYTES);
        pushGroup(0, entryCount, 0);
        while (groupStackSize > 0) {
            groupStackSize -= 3;
            sortGroup(groups[groupStackSize], groups[groupStackSize + 1], groups[groupStackSize + 2]);
        }
        for (int i = 0; i < entryCount; i++) {
            int entry = getEntryNumber(i);
            int offset = offsets[entry];
            sink.addEntry(data.array(), offset, keyLengths[entry], offsets[entry + 1] - offset - keyLengths[entry]);
            meter.recordEntry(offsets[entry + 1] - offset);
        }
        data.reset();
        entryCount = 0;
    }

    private void growEntryArrays() {
        if (entryCount > ENTRY_NUMBER_MASK) {
            throw new IllegalStateException("sort buffer is full: entryCount=" + entryCount);
        }
        offsets = Arrays.copyOf(offsets, 2 * entryCount + 1);
        keyLengths = Arrays.copyOf(keyLengths, 2 * entryCount);
        order = Arrays.copyOf(order, 2 * entryCount);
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
            if (i == end || ((order[i] ^ order[tieStart]) & ~ENTRY_NUMBER_MASK) != 0) {
                pushGroup(tieStart, i, depth + DIGIT_BYTES);
                tieStart = i;
            }
        }
    }

    /** Stores the key bytes at {@code depth} in {@code order}, and returns whether any key is longer than {@code depth}. */
    private boolean loadDigits(int start, int end, int depth) {
        byte[] array = data.array();
        int maxKeyLength = 0;
        for (int i = start; i < end; i++) {
            int entry = getEntryNumber(i);
            long prefix = KeyPrefix.readPrefix(array, offsets[entry] + depth, keyLengths[entry] - depth);
            // Inverting the sign bit makes signed order equal to unsigned order.
            order[i] = ((prefix ^ Long.MIN_VALUE) & ~ENTRY_NUMBER_MASK) | entry;
            maxKeyLength = Math.max(maxKeyLength, keyLengths[entry]);
        }
        return maxKeyLength > depth;
    }

    private void sortByInsertion(int start, int end) {
        for (int i = start + 1; i < end; i++) {
            int entry = getEntryNumber(i);
            int index = i;
            for (; index > start && compareKeys(getEntryNumber(index - 1), entry) > 0; index--) {
                order[index] = order[index - 1];
            }
            order[index] = entry;
        }
    }

    private int compareKeys(int left, int right) {
        return Arrays.compareUnsigned(
                data.array(),
                offsets[left],
                offsets[left] + keyLengths[left],
                data.array(),
                offsets[right],
                offsets[right] + keyLengths[right]);
    }

    private int getEntryNumber(int orderIndex) {
        return (int) order[orderIndex] & ENTRY_NUMBER_MASK;
    }
}
