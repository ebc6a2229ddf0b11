package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Path;

/** Allocates the blocks of a file without writing them. They read as zeros. */
public final class FileAllocation {
    private static final LinuxFunction FALLOCATE =
            new LinuxFunction("fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

    private FileAllocation() {}

    /** Grows the existing {@code file} to {@code byteCount}. Returns false if the file system cannot, or lacks the space. */
    public static boolean tryAllocate(Path file, long byteCount) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = LinuxFunction.OPEN.call(arena.allocateFrom(file.toString()), LinuxFunction.WRITE_ONLY);
            int result = FALLOCATE.call(descriptor, 0, 0L, byteCount);
            LinuxFunction.CLOSE.call(descriptor);
            return result == 0;
        }
    }
}
