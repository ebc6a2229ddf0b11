package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.BLOCK_TRAILER_BYTES;
import static io.quorate.store.sst.SstFormat.FOOTER_BYTES;
import static io.quorate.store.sst.SstFormat.FOOTER_VERSION_OFFSET;
import static io.quorate.store.sst.SstFormat.readFixedInt;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import io.quorate.platform.AlignedBuffers;
import io.quorate.platform.FileAccess;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of a table file, verifying their checksums. Refuses format features that the store does not use. */
final class SstFile implements Closeable {
    private static final int MIN_FORMAT_VERSION = 5;
    private static final int CACHED_READAHEAD_BYTES = 64 << 10;
    /** Usually includes the blocks that the footer refers to. */
    private static final int TAIL_BYTES = 8 << 10;
    // Footer fields from format version 6 on.
    private static final int FOOTER_CHECKSUM_OFFSET = 5;
    private static final int CHECKSUM_SALT_OFFSET = 9;
    private static final int META_INDEX_LENGTH_OFFSET = 13;

    /** From format version 6 on, {@code index} is null and the meta index locates the index block. */
    record Footer(BlockHandle metaIndex, @Nullable BlockHandle index) {}

    private final Path path;
    private final long size;
    private final FileAccess access;
    private final FileChannel channel;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private ByteWriter decompressed = new ByteWriter(0);
    private long windowOffset;
    private BlockDecoder decoder;

    SstFile(Path path, long size, FileAccess access) throws IOException {
        this.access = access;
        this.size = size;
        this.path = path;
        decoder = new BlockDecoder(path, 0);
        channel = access.openChannel(path);
    }

    /** Must precede the first read of a block. */
    Footer readFooter() throws IOException {
        long footerOffset = size - FOOTER_BYTES;
        loadWindow(Math.max(0, size - TAIL_BYTES), FOOTER_BYTES, size);
        int start = loadWindow(footerOffset, FOOTER_BYTES, size);
        byte[] array = window.array();
        ByteReader tail = new ByteReader(array, start + FOOTER_VERSION_OFFSET, FOOTER_BYTES - FOOTER_VERSION_OFFSET);
        int version = Integer.reverseBytes(tail.readInt());
        if (Long.reverseBytes(tail.readLong()) != SstFormat.MAGIC_NUMBER
                || version < MIN_FORMAT_VERSION
                || version > FlushedFiles.MAX_FORMAT_VERSION
                || array[start] != SstFormat.CHECKSUM_XXH3) {
            throw createError(
                    "unsupported footer with format_version=%d, checksum_type=%d".formatted(version, array[start]));
        }
        if (version == MIN_FORMAT_VERSION) {
            ByteReader handles = new ByteReader(array, start + 1, FOOTER_VERSION_OFFSET - 1);
            try {
                return new Footer(BlockHandle.readFrom(handles), BlockHandle.readFrom(handles));
            } catch (IllegalArgumentException e) {
                throw createError("malformed block handle in the footer: " + e.getMessage());
            }
        }
        decoder = new BlockDecoder(path, readFixedInt(array, start + CHECKSUM_SALT_OFFSET));
        byte[] footer = Arrays.copyOfRange(array, start, start + FOOTER_BYTES);
        Arrays.fill(footer, FOOTER_CHECKSUM_OFFSET, CHECKSUM_SALT_OFFSET, (byte) 0);
        decoder.verifyChecksum(
                footer, 0, FOOTER_BYTES - 1, footerOffset, readFixedInt(array, start + FOOTER_CHECKSUM_OFFSET));
        int length = readFixedInt(array, start + META_INDEX_LENGTH_OFFSET);
        return new Footer(new BlockHandle(footerOffset - BLOCK_TRAILER_BYTES - length, length), null);
    }

    /** Returns the entries of a block, which are valid until the next call. */
    ByteReader readEntries(BlockHandle handle) throws IOException {
        return readEntries(handle, handle);
    }

    /** Like {@link #readEntries(BlockHandle)}, and reads ahead toward {@code lastBlock}. */
    ByteReader readEntries(BlockHandle handle, BlockHandle lastBlock) throws IOException {
        return new Block(readBlock(handle, lastBlock), decoder).readEntries();
    }

    /** Like {@link #readEntries(BlockHandle, BlockHandle)}, but returns the whole contents of a block of any kind. */
    ByteReader readBlock(BlockHandle handle, BlockHandle lastBlock) throws IOException {
        // The footer of format version 5 has no checksum.
        if (handle.offset() < 0
                || handle.length() < 0
                || handle.offset() > size - FOOTER_BYTES - BLOCK_TRAILER_BYTES - handle.length()) {
            throw createError("block with offset=%d, length=%d exceeds file size=%d"
                    .formatted(handle.offset(), handle.length(), size));
        }
        RowMemory.reserveRow(handle.length());
        int start = loadWindow(
                handle.offset(),
                handle.length() + BLOCK_TRAILER_BYTES,
                lastBlock.offset() + lastBlock.length() + BLOCK_TRAILER_BYTES);
        return decoder.decodeBlock(handle, window.array(), start, decompressed);
    }

    /** Leaves the last block to the caller, for whom it stays valid. */
    void detachBuffers() {
        window = ByteBuffer.allocate(0);
        decompressed = new ByteWriter(0);
    }

    /** Valid after {@link #readFooter}. */
    BlockDecoder getDecoder() {
        return decoder;
    }

    TableFileException createError(String problem) {
        return decoder.createError(problem);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Returns the position in the window of {@code length} bytes at {@code offset} in the file. */
    private int loadWindow(long offset, int length, long readaheadEnd) throws IOException {
        if (offset < windowOffset || offset + length > windowOffset + window.position()) {
            int maxReadaheadBytes = access == FileAccess.DIRECT
                    ? AlignedBuffers.BUFFER_BYTES - FileAccess.ALIGNMENT_BYTES
                    : CACHED_READAHEAD_BYTES;
            int windowBytes = (int) Math.max(length, Math.min(maxReadaheadBytes, readaheadEnd - offset));
            window = windowBytes <= window.capacity()
                    ? window.clear().limit(windowBytes)
                    : ByteBuffer.allocate(windowBytes);
            windowOffset = offset;
            try {
                access.readFully(channel, offset, window);
            } catch (ClosedChannelException e) {
                // An interrupt says nothing about the file.
                throw e;
            } catch (IOException e) {
                throw new TableFileException(path, e);
            }
            if (window.position() < length) {
                throw createError("it ends before offset " + (offset + length));
            }
        }
        return (int) (offset - windowOffset);
    }
}
