package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.readFixedInt;
import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.sst.EntryFormat.IndexEntry;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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

    /** Those of the restart points, in a block that is searched often. A search then touches few cache lines. */
    private long @Nullable [] keyPrefixes;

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
        int offset = getRestartOffset(restartNumber);
        return new ByteReader(array, offset, entriesEnd - offset);
    }

    /** Throws unless every entry of this index block is a restart point, which the first shows. */
    void checkIndexRestarts(EntryFormat format) {
        ByteReader entries = readEntries();
        var _ = format.readIndexEntry(entries);
        if (entries.position() != (restartCount > 1 ? readEntries(1).position() : entriesEnd)) {
            throw new IllegalArgumentException("an index restart interval above 1 is not supported");
        }
    }

    /** Prepares this index block for many searches. Must precede its publication to other threads. */
    void indexKeyPrefixes(EntryFormat format) {
        long[] prefixes = new long[restartCount];
        for (int i = 0; i < restartCount; i++) {
            IndexEntry entry = format.readIndexEntry(readEntries(i));
            prefixes[i] = KeyPrefix.readPrefix(array, entry.keyStart(), entry.keyEnd() - entry.keyStart());
        }
        keyPrefixes = prefixes;
    }

    /** Returns the block of this index that covers the start of {@code query}, or null if all keys are below that. */
    @Nullable
    BlockHandle findChild(FileQuery query, EntryFormat format) {
        int number = countRestartsBelow(query.range().start(), format);
        return number < restartCount ? readChild(number, format) : null;
    }

    BlockHandle readChild(int restartNumber, EntryFormat format) {
        return format.readIndexEntry(readEntries(restartNumber)).block();
    }

    /** Requires {@link #indexKeyPrefixes}. */
    long getKeyPrefix(int restartNumber) {
        return requireNonNull(keyPrefixes)[restartNumber];
    }

    /** Returns the number of restart points whose keys, without their trailers, are below {@code key}. */
    int countRestartsBelow(byte[] key, EntryFormat format) {
        long keyPrefix = KeyPrefix.readPrefix(key, 0, key.length);
        long[] prefixes = keyPrefixes;
        int low = 0;
        for (int high = restartCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if ((prefixes != null && prefixes[middle] != keyPrefix)
                    ? Long.compareUnsigned(prefixes[middle], keyPrefix) < 0
                    : isRestartBelow(middle, key, keyPrefix, format)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isRestartBelow(int restartNumber, byte[] key, long keyPrefix, EntryFormat format) {
        int offset = getRestartOffset(restartNumber);
        int keyLength = array[offset + 1];
        int keyStart = offset + 2;
        if (keyLength < 0) {
            ByteReader entry = readEntries(restartNumber);
            keyLength = format.readWholeKeyLength(entry);
            keyStart = entry.position();
        } else if (format.hasValueLengths()) {
            while (array[keyStart] < 0) {
                keyStart++;
            }
            keyStart++;
        }
        keyLength -= format.keyTrailerBytes();
        long prefix = KeyPrefix.readPrefix(array, keyStart, keyLength);
        return prefix != keyPrefix
                ? Long.compareUnsigned(prefix, keyPrefix) < 0
                : Arrays.compareUnsigned(array, keyStart, keyStart + keyLength, key, 0, key.length) < 0;
    }

    private int getRestartOffset(int restartNumber) {
        return start + readFixedInt(array, entriesEnd + restartNumber * Integer.BYTES);
    }
}
