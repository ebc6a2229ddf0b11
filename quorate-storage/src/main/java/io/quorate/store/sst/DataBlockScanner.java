package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.KEY_TRAILER_BYTES;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun.Entry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Collects the newest visible version of each key from consecutive data blocks of one run. The versions of a key are
 * stored from the newest to the oldest, and can span blocks and files.
 */
final class DataBlockScanner {
    private static final byte[] EMPTY_VALUE = {};

    private final FileQuery query;
    /** In the order of the scan. */
    private final Deque<Entry> entries = new ArrayDeque<>(1);
    /** The last entry found. A descending scan withholds it, because the preceding block may have a newer version. */
    private @Nullable Entry boundaryEntry;

    DataBlockScanner(FileQuery query) {
        this.query = query;
    }

    Deque<Entry> getEntries() {
        return entries;
    }

    /** Adds the entries of the next block, and returns whether later blocks may have more. */
    boolean scanBlock(Block block, ByteWriter keyBuffer) {
        if (!query.descending()) {
            return readEntries(block, keyBuffer, entries);
        }
        Entry withheld = boundaryEntry;
        boundaryEntry = null;
        Deque<Entry> ascending = new ArrayDeque<>();
        readEntries(block, keyBuffer, ascending);
        if (withheld != null && !isBoundaryKey(withheld.key(), withheld.key().length)) {
            ascending.add(withheld);
        }
        boundaryEntry = ascending.poll();
        entries.addAll(ascending.reversed());
        return block.countRestartsBelow(query.range().start(), EntryFormat.DATA) == 0;
    }

    /** Follows the last block. */
    void finishScan() {
        if (query.descending() && boundaryEntry != null) {
            entries.add(boundaryEntry);
        }
    }

    /** Returns whether the range may continue above the block. */
    private boolean readEntries(Block block, ByteWriter key, Deque<Entry> output) {
        KeyRange range = query.range();
        ByteReader source =
                block.readEntries(Math.max(0, block.countRestartsBelow(range.start(), EntryFormat.DATA) - 1));
        long startPrefix = KeyPrefix.readPrefix(range.start(), 0, range.start().length);
        while (source.hasRemaining()) {
            key.truncate(source.readVarInt());
            int suffixLength = source.readVarInt();
            int valueLength = source.readVarInt();
            key.writeShortBytes(source.array(), source.skip(suffixLength), suffixLength);
            int valueStart = source.skip(valueLength);
            int keyLength = key.length() - KEY_TRAILER_BYTES;
            long prefix = KeyPrefix.readPrefix(key.array(), 0, keyLength);
            if (prefix != startPrefix
                    ? Long.compareUnsigned(prefix, startPrefix) < 0
                    : range.isBelowStart(key.array(), 0, keyLength)) {
                continue;
            }
            if (!range.isBelowEnd(key.array(), 0, keyLength)) {
                return false;
            }
            long trailer = Long.reverseBytes(new ByteReader(key.array(), keyLength, KEY_TRAILER_BYTES).readLong());
            if (trailer >>> Byte.SIZE <= query.maxSequence() && !isBoundaryKey(key.array(), keyLength)) {
                boundaryEntry = new Entry(
                        Arrays.copyOf(key.array(), keyLength),
                        copyValue((byte) trailer, source.array(), valueStart, valueLength),
                        false);
                output.add(boundaryEntry);
                if (query.isSingleKey()) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean isBoundaryKey(byte[] key, int keyLength) {
        return boundaryEntry != null
                && Arrays.equals(key, 0, keyLength, boundaryEntry.key(), 0, boundaryEntry.key().length);
    }

    private static byte @Nullable [] copyValue(int entryType, byte[] array, int start, int length) {
        return switch (entryType) {
            case SstFormat.ENTRY_DELETION -> null;
            case SstFormat.ENTRY_VALUE -> length == 0 ? EMPTY_VALUE : Arrays.copyOfRange(array, start, start + length);
            default -> throw new IllegalArgumentException("unsupported entry type " + entryType);
        };
    }
}
