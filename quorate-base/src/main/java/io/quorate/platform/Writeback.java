package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Path;

/**
 * Writes a file from the page cache to the disk, without the device flush and metadata updates of an fsync.
 * It affects timing only: nothing becomes durable, and the writer's own fsync reports any error.
 */
public final class Writeback implements AutoCloseable {
    private static final LinuxFunction SYNC_FILE_RANGE = new LinuxFunction(
            "sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final int WRITE_AND_WAIT = 2 | 4;

    private final int descriptor;

    public Writeback(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = LinuxFunction.OPEN.call(arena.allocateFrom(path.toString()), LinuxFunction.READ_ONLY);
        }
    }

    /** Returns once the disk has accepted {@code length} bytes from {@code offset} on. */
    public void writeRange(long offset, long length) {
        SYNC_FILE_RANGE.call(descriptor, offset, length, WRITE_AND_WAIT);
    }

    /** Must be called once only. */
    @Override
    public void close() {
        LinuxFunction.CLOSE.call(descriptor);
    }
}
