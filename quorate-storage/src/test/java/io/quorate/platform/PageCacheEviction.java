package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Path;

public final class PageCacheEviction {
    private static final LinuxFunction ADVISE = new LinuxFunction(
            "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private PageCacheEviction() {}

    public static void evictFile(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = LinuxFunction.OPEN.call(arena.allocateFrom(path.toString()), LinuxFunction.READ_ONLY);
            ADVISE.call(descriptor, 0L, 0L, 4);
            LinuxFunction.CLOSE.call(descriptor);
        }
    }
}
