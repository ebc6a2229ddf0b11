package io.quorate.log;

import io.quorate.platform.FileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Block I/O that bypasses the page cache. It costs less CPU for each fsync, and leaves the cache to the tables.
 */
final class DirectIo {
    static final int BLOCK_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(DirectIo.class);
    private static final int READ_ATTEMPT_COUNT = 12;
    private static final byte UNREADABLE_BYTE = -1;
    private static final OpenOption DIRECT_OPTION = FileAccess.findDirectOption();

    private DirectIo() {}

    /** Returns an opener that uses direct I/O where the file system of {@code directory} supports it. */
    static FileOpener wrapOpener(FileOpener opener, Path directory) throws IOException {
        if (BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() != 0) {
            return opener;
        }
        return (path, options) -> {
            OpenOption[] directOptions = Arrays.copyOf(options, options.length + 1, OpenOption[].class);
            directOptions[options.length] = DIRECT_OPTION;
            try {
                return opener.openFile(path, directOptions);
            } catch (IOException | UnsupportedOperationException _) {
                return opener.openFile(path, options);
            }
        };
    }

    static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocateDirect(capacity + BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .slice(0, capacity);
    }

    static int alignUp(int value, int alignment) {
        return (value + alignment - 1) & -alignment;
    }

    static long getBlockStart(long offset) {
        return offset & -BLOCK_BYTES;
    }

    /**
     * Reads into {@code target}, whose position must be 0, and returns whether every block was readable. An unreadable
     * block in an otherwise readable file is filled with bytes that no record can start with, so it has the effect of any other damage.
     */
    static boolean readBlocks(FileChannel channel, ByteBuffer target, long offset) throws IOException {
        if (tryRead(channel, target, offset)) {
            return true;
        }
        int byteCount = Math.clamp(channel.size() - offset, 0, target.limit());
        boolean isReadable = true;
        for (int start = 0; start < byteCount; start += BLOCK_BYTES) {
            ByteBuffer block = target.slice(start, BLOCK_BYTES);
            if (!tryReadBlock(channel, block, offset + start)) {
                isReadable = false;
                while (block.hasRemaining()) {
                    block.put(UNREADABLE_BYTE);
                }
            }
        }
        target.position(byteCount);
        return isReadable;
    }

    /**
     * Returns false only if the block fails again and again while other blocks of its file are readable. Any other failure
     * may pass, and throws, because the caller discards what follows a damaged block.
     */
    private static boolean tryReadBlock(FileChannel channel, ByteBuffer block, long offset) throws IOException {
        for (int attempt = 0; attempt < READ_ATTEMPT_COUNT; attempt++) {
            if (tryRead(channel, block.clear(), offset)) {
                return true;
            }
            if (!canReadOtherBlock(channel, block, offset)) {
                throw new IOException(
                        "cannot read any block of a file in the log directory: offset=%d; repair or replace the disk"
                                .formatted(offset));
            }
        }
        block.clear();
        return false;
    }

    private static boolean canReadOtherBlock(FileChannel channel, ByteBuffer block, long failedOffset)
            throws IOException {
        long fileBytes = channel.size();
        for (long offset : new long[] {0, getBlockStart(fileBytes / 2), getBlockStart(fileBytes - 1)}) {
            if (offset != failedOffset && tryRead(channel, block.clear(), offset)) {
                return true;
            }
        }
        return false;
    }

    private static boolean tryRead(FileChannel channel, ByteBuffer target, long offset) throws IOException {
        try {
            channel.read(target, offset);
            return true;
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            LOG.warn("cannot read the log: offset={}, bytes={}, error={}", offset, target.remaining(), e.getMessage());
            return false;
        }
    }

    static void writeFully(FileChannel channel, ByteBuffer source, long offset) throws IOException {
        for (long position = offset; source.hasRemaining(); ) {
            position += channel.write(source, position);
        }
    }
}
