package io.quorate.store.sst;

import io.quorate.base.ByteReader;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the index of a file's index or filter partitions on the heap, once it has been read and if it is small. The roots
 * are a 300th of the indexes, and a cache that is too small for the partitions would evict them too. Thread-safe.
 */
final class ResidentRoot {
    /** Covers a file of about 200 MB with short keys. */
    static final int MAX_SMALL_BYTES = 4 << 10;

    private final BlockDecoder decoder;
    private final EntryFormat format;
    private volatile @Nullable Block block;

    ResidentRoot(BlockDecoder decoder, EntryFormat format) {
        this.decoder = decoder;
        this.format = format;
    }

    @Nullable
    Block findBlock() {
        return block;
    }

    /** Keeps a copy of the root's {@code contents} if they are small, and returns whether it did. */
    boolean offerContents(ByteReader contents) throws TableFileException {
        if (contents.remaining() > MAX_SMALL_BYTES) {
            return false;
        }
        setContents(contents);
        return true;
    }

    /** Reads the root unless it exceeds {@code maxBytes}. Blocks. */
    void loadRoot(SstFile file, BlockHandle handle, long maxBytes) throws IOException {
        if (handle.length() <= maxBytes) {
            try {
                ByteReader contents = file.readBlock(handle, handle);
                if (contents.remaining() <= maxBytes) {
                    setContents(contents);
                }
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw file.createError("malformed index block: " + e.getMessage());
            }
        }
    }

    private void setContents(ByteReader contents) throws TableFileException {
        int start = contents.position();
        Block root = new Block(
                new ByteReader(Arrays.copyOfRange(contents.array(), start, start + contents.remaining())), decoder);
        root.checkIndexRestarts(format);
        root.indexKeyPrefixes(format);
        block = root;
    }
}
