package io.quorate.store.sst;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A data block whose large values are read on demand. A merge needs the key of every level but only one value, so its
 * memory does not grow with the number of levels.
 */
final class LargeBlock {
    static final int MIN_BYTES = 1 << 20;
    private static final int MAX_INLINE_VALUE_BYTES = 64 << 10;

    /** The last large block that the cursors of one merge have read. Not thread-safe. */
    static final class Cache {
        private @Nullable LargeBlock block;
        private @Nullable ByteReader contents;

        void clear() {
            block = null;
            contents = null;
        }
    }

    /** {@code offset} is relative to the block. */
    private record ValueRange(int offset, int length) {}

    private final SstFile file;
    private final BlockHandle handle;
    private final Cache cache;
    private final ByteWriter entries = new ByteWriter();
    /** By the end offset of an entry in {@code entries}. */
    private final Map<Integer, ValueRange> omittedValues = new HashMap<>();

    /** {@code contents} is what {@code file} has last read, at {@code handle}. */
    LargeBlock(SstFile file, BlockHandle handle, ByteReader contents, Cache cache) {
        this.file = file;
        this.handle = handle;
        this.cache = cache;
        cacheContents(contents);
        ByteReader source = new ByteReader(contents.array(), contents.position(), contents.remaining());
        while (source.hasRemaining()) {
            int sharedLength = source.readVarInt();
            int suffixLength = source.readVarInt();
            int valueLength = source.readVarInt();
            int suffixOffset = source.skip(suffixLength + valueLength);
            int inlineLength = valueLength > MAX_INLINE_VALUE_BYTES ? 0 : valueLength;
            KeyPrefix.writeEntryLengths(sharedLength, suffixLength, inlineLength, entries);
            entries.writeBytes(source.array(), suffixOffset, suffixLength + inlineLength);
            if (inlineLength != valueLength) {
                omittedValues.put(
                        entries.length(),
                        new ValueRange(suffixOffset + suffixLength - contents.position(), valueLength));
            }
        }
    }

    /** Returns the entries, in which the large values are empty. */
    ByteReader readEntries() {
        return new ByteReader(entries.array(), 0, entries.length());
    }

    /** {@code entryEnd} is the position of {@link #readEntries} after the entry. */
    boolean omitsValue(int entryEnd) {
        return omittedValues.containsKey(entryEnd);
    }

    /** Requires {@link #omitsValue}. */
    void appendValue(int entryEnd, ByteWriter output) throws IOException {
        ValueRange value = requireNonNull(omittedValues.get(entryEnd));
        if (cache.block != this) {
            cache.clear();
            cacheContents(file.readEntries(handle));
        }
        ByteReader contents = requireNonNull(cache.contents);
        output.writeBytes(contents.array(), contents.position() + value.offset(), value.length());
        cache.clear();
    }

    private void cacheContents(ByteReader contents) {
        file.detachBuffers();
        cache.block = this;
        cache.contents = contents;
    }
}
