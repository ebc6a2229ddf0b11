package io.quorate.store.bulk;

import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Keys packed into one array, so that adding one allocates nothing. Not thread-safe. */
final class KeyChunk {
    private static final int MAX_KEY_COUNT = 512;
    private static final int TARGET_BYTES = 8 << 10;

    private final ByteWriter bytes = new ByteWriter(TARGET_BYTES + 256);
    /** Key {@code n} occupies {@code offsets[n]} to {@code offsets[n + 1]}. */
    private final int[] offsets = new int[MAX_KEY_COUNT + 1];

    private int keyCount;
    private int sortedCount;

    /** Requires that the chunk is not full. */
    void addKey(byte[] array, int offset, int length) {
        bytes.writeBytes(array, offset, length);
        offsets[++keyCount] = bytes.length();
    }

    boolean isFull() {
        return keyCount == MAX_KEY_COUNT || bytes.length() >= TARGET_BYTES;
    }

    int getMemoryBytes() {
        return bytes.array().length + offsets.length * Integer.BYTES;
    }

    List<byte[]> copyKeys() {
        List<byte[]> keys = new ArrayList<>(keyCount);
        for (int index = 0; index < keyCount; index++) {
            keys.add(copyKey(index));
        }
        return keys;
    }

    /** Adds the keys within {@code range} to {@code output}. The first call sorts the chunk. */
    void collectKeys(KeyRange range, Collection<byte[]> output) {
        if (sortedCount < keyCount) {
            sortKeys();
        }
        int low = 0;
        for (int high = keyCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (range.isBelowStart(bytes.array(), offsets[middle], offsets[middle + 1])) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int index = low;
                index < keyCount && range.isBelowEnd(bytes.array(), offsets[index], offsets[index + 1]);
                index++) {
            output.add(copyKey(index));
        }
    }

    private void sortKeys() {
        List<byte[]> keys = copyKeys();
        keys.sort(Arrays::compareUnsigned);
        bytes.reset();
        keyCount = 0;
        keys.forEach(key -> addKey(key, 0, key.length));
        sortedCount = keyCount;
    }

    private byte[] copyKey(int index) {
        return Arrays.copyOfRange(bytes.array(), offsets[index], offsets[index + 1]);
    }
}
