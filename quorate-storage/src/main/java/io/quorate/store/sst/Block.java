package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.readFixedInt;

import io.quorate.base.ByteReader;
import java.util.Arrays;

/** The entries of an uncompressed data or index block, and its restart points, at which keys are stored whole. */
final class Block {
    // The bits of a block's last four bytes.
    private static final int HASH_INDEX_FLAG = 1 << 31;
    private static final int UNIFORM_KEYS_FLAG = 1 << 29;
    private static final int RESTART_COUNT_MASK = (1 << 28) - 1;

    private final byte[] array;
    private final int start;
    private final int entriesEnd;
    private final int restartCount;

    Block(ByteReader contents, BlockDecoder decoder) throws TableFileException {
        array = contents.array();
        start = contents.position();
        int end = start + contents.remaining() - Integer.BYTES;
        int descriptor = readFixedInt(array, end);
        if ((descriptor & ~(HASH_INDEX_FLAG | UNIFORM_KEYS_FLAG | RESTART_COUNT_MASK)) != 0) {
            throw decoder.createError("unsupported block flags " + Integer.toHexString(descriptor));
        }
        if ((descriptor & HASH_INDEX_FLAG) != 0) {
            int bucketCount = readFixedInt(array, end - Integer.BYTES) >>> Short.SIZE;
            end -= Short.BYTES + bucketCount;
        }
        restartCount = descriptor & RESTART_COUNT_MASK;
        entriesEnd = end - restartCount * Integer.BYTES;
    }

    int getRestartCount() {
        return restartCount;
    }

    ByteReader readEntries() {
        return new ByteReader(array, start, entriesEnd - start);
    }

    /** Returns the entries from a restart point to the end of the block. */
    ByteReader readEntries(int restartNumber) {
        int offset = start + readFixedInt(array, entriesEnd + restartNumber * Integer.BYTES);
        return new ByteReader(array, offset, entriesEnd - offset);
    }

    /** Throws unless every entry of this index block is a restart point, which the first shows. */
    Block checkIndexRestarts(EntryFormat format) {
        ByteReader entries = readEntries();
        var _ = format.readIndexEntry(entries);
        if (entries.position() != (restartCount > 1 ? readEntries(1).position() : entriesEnd)) {
            throw new IllegalArgumentException("an index restart interval above 1 is not supported");
        }
        return this;
    }

    /** Returns the number of restart points whose keys, without their trailers, are below {@code key}. */
    int countRestartsBelow(byte[] key, EntryFormat format) {
        int low = 0;
        for (int high = restartCount; low < high; ) {
            int middle = (low + high) >>> 1;
            ByteReader entry = readEntries(middle);
            int keyLength = format.readWholeKeyLength(entry) - format.keyTrailerBytes();
            int keyStart = entry.skip(keyLength);
            if (Arrays.compareUnsigned(array, keyStart, keyStart + keyLength, key, 0, key.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
