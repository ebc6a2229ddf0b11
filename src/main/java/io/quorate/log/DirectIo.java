package io.quorate.log;

import io.quorate.platform.FileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Block I/O that bypasses the page cache. It costs less CPU for each fsync, leaves the cache to the tables, and never
 * shows a restarted node pages that a failed fsync left unwritten.
 */
final class DirectIo {
    static final int BLOCK_BYTES = 4096;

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

    static void writeFully(FileChannel channel, ByteBuffer source, long offset) throws IOException {
        for (long position = offset; source.hasRemaining(); ) {
            position += channel.write(source, position);
        }
    }
}
