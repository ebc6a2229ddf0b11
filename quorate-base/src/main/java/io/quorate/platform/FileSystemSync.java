package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Path;

/** Calls {@code syncfs}. */
public final class FileSystemSync {
    private static final LinuxFunction SYNCFS = new LinuxFunction("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private FileSystemSync() {}

    /** Writes all modified data and metadata of the file system that holds {@code path}. Blocks. */
    public static void syncFileSystem(Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = LinuxFunction.OPEN.call(arena.allocateFrom(path.toString()), LinuxFunction.READ_ONLY);
            int result = SYNCFS.call(descriptor);
            LinuxFunction.CLOSE.call(descriptor);
            if (result != 0) {
                throw new IOException("syncfs has failed: path=" + path);
            }
        }
    }
}
