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
    private static final int WAIT_THEN_WRITE = 1 | 2;

    private final int descriptor;

    public Writeback(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = LinuxFunction.OPEN.call(arena.allocateFrom(path.toString()), LinuxFunction.READ_ONLY);
        }
    }

    /** Waits until the disk has accepted the pages of the previous call, and then submits the changed ones. */
    public void startWriteback() {
        SYNC_FILE_RANGE.call(descriptor, 0L, 0L, WAIT_THEN_WRITE);
    }

    /** Must be called once only. */
    @Override
    public void close() {
        LinuxFunction.CLOSE.call(descriptor);
    }
}
