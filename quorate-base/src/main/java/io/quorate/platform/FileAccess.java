package io.quorate.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Whether bulk reads and writes pass through the page cache. */
public enum FileAccess {
    CACHED,
    /** Positions and lengths must be multiples of {@link #ALIGNMENT_BYTES}, and buffers come from {@link AlignedBuffers}. */
    DIRECT;

    public static final int ALIGNMENT_BYTES = 4096;

    /** Returns {@code DIRECT} if the file system of {@code existingFile} supports it. */
    public static FileAccess selectDirectIfSupported(Path existingFile) {
        try (FileChannel _ = DIRECT.openChannel(existingFile)) {
            return ALIGNMENT_BYTES % Files.getFileStore(existingFile).getBlockSize() == 0 ? DIRECT : CACHED;
        } catch (IOException | UnsupportedOperationException _) {
            return CACHED;
        }
    }

    public FileChannel openChannel(Path file, OpenOption... options) throws IOException {
        Set<OpenOption> allOptions = new HashSet<>(Arrays.asList(options));
        if (this == DIRECT) {
            allOptions.add(findDirectOption());
        }
        return FileChannel.open(file, allOptions);
    }

    /** The JDK exports this option, but javac warns at every reference to it, and the warning cannot be suppressed. */
    public static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedOperationException("this JDK has no direct I/O", e);
        }
    }

    /** Rounds {@code length} up to the alignment that this access requires. */
    public int alignLength(int length) {
        return this == DIRECT ? Math.ceilDiv(length, ALIGNMENT_BYTES) * ALIGNMENT_BYTES : length;
    }

    /** Reads from {@code position} until {@code target} is full or the file ends. */
    public void readFully(FileChannel channel, long position, ByteBuffer target) throws IOException {
        ByteBuffer buffer = AlignedBuffers.acquireBuffer();
        try {
            for (long next = position; target.hasRemaining(); ) {
                int skippedBytes = this == DIRECT ? (int) (next % ALIGNMENT_BYTES) : 0;
                buffer.clear().limit(Math.min(buffer.capacity(), alignLength(skippedBytes + target.remaining())));
                int count = Math.min(channel.read(buffer, next - skippedBytes) - skippedBytes, target.remaining());
                if (count <= 0) {
                    return;
                }
                target.put(buffer.slice(skippedBytes, count));
                next += count;
            }
        } finally {
            AlignedBuffers.releaseBuffer(buffer);
        }
    }
}
