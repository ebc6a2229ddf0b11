package io.quorate.store.sst;

import io.quorate.base.ByteReader;
import io.quorate.store.sst.SstFormat.BlockHandle;

/** How the entries of a block are stored. An index block may omit the trailers of its keys and the lengths of its values. */
record EntryFormat(int keyTrailerBytes, boolean hasValueLengths) {
    static final EntryFormat DATA = new EntryFormat(SstFormat.KEY_TRAILER_BYTES, true);

    /** The key is a range of the block's array. It is at or above every key of {@code block}, and at or below the later ones. */
    record IndexEntry(int keyStart, int keyEnd, BlockHandle block) {}

    /** Reads the lengths of an entry that shares no prefix, and returns that of its key with the trailer. */
    int readWholeKeyLength(ByteReader entry) {
        if (entry.readVarInt() != 0) {
            throw new IllegalArgumentException("an index restart interval above 1 is not supported");
        }
        int keyLength = entry.readVarInt();
        if (hasValueLengths) {
            entry.readVarInt();
        }
        return keyLength;
    }

    IndexEntry readIndexEntry(ByteReader index) {
        int storedKeyLength = readWholeKeyLength(index);
        int keyStart = index.skip(storedKeyLength);
        return new IndexEntry(keyStart, keyStart + storedKeyLength - keyTrailerBytes, BlockHandle.readFrom(index));
    }
}
