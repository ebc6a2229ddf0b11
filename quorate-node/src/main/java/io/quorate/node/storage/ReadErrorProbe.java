package io.quorate.node.storage;

import io.quorate.platform.FileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells an unreadable sector from read errors that may stop. Its reads bypass the page cache if possible. */
final class ReadErrorProbe {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int READ_ATTEMPT_COUNT = 12;

    private ReadErrorProbe() {}

    /** Returns whether the first block of more than one table file in {@code directory} is unreadable. */
    static boolean isDiskFailing(DataDirectory directory) throws IOException {
        return directory.listTableFiles().stream()
                        .filter(file -> !tryRead(file, 0, 1))
                        .count()
                > 1;
    }

    /** Returns whether a file that {@code errorMessage} names has a chunk that fails every read, on a working disk. */
    static boolean hasUnreadableSector(DataDirectory directory, String errorMessage) throws IOException {
        for (Path file : directory.listTableFiles()) {
            long byteCount = errorMessage.contains("/" + file.getFileName()) ? Files.size(file) : 0;
            for (long offset = 0; offset < byteCount; offset += CHUNK_BYTES) {
                if (isChunkUnreadable(directory, file, offset)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isChunkUnreadable(DataDirectory directory, Path file, long offset) throws IOException {
        for (int attempt = 0; attempt < READ_ATTEMPT_COUNT; attempt++) {
            if (tryRead(file, offset, CHUNK_BYTES) || isDiskFailing(directory)) {
                return false;
            }
        }
        return true;
    }

    private static boolean tryRead(Path file, long offset, int byteCount) {
        FileAccess access = FileAccess.selectDirectIfSupported(file);
        try (FileChannel channel = access.openChannel(file)) {
            access.readFully(channel, offset, ByteBuffer.allocate(byteCount));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
