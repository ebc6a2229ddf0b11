package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Removes files from the kernel's page cache, which needs no privilege. */
public final class PageCache {
    private static final LinuxFunction FADVISE = new LinuxFunction(
            "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final LinuxFunction PAGE_SIZE = new LinuxFunction("getpagesize", FunctionDescriptor.of(JAVA_INT));
    private static final LinuxFunction SYSCALL = new LinuxFunction(
            "syscall", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG));
    private static final int DONT_NEED = 4;

    /** The number of {@code cachestat} (Linux 6.5) on x86-64 and AArch64. */
    private static final long CACHESTAT = 451;

    /** These keep files in memory, or in a cache of their own that ignores the advice. */
    private static final Set<String> UNEVICTABLE_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "zfs");

    private PageCache() {}

    /** Returns the type of the file system of {@code path}, which need not exist, if its files cannot be evicted. */
    public static Optional<String> findUnevictableFileSystem(Path path) throws IOException {
        Path existing = path.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        return Optional.of(Files.getFileStore(existing).type()).filter(UNEVICTABLE_FILE_SYSTEMS::contains);
    }

    /**
     * Evicts the clean pages of {@code file} and starts the writeback of its dirty ones, which a later call evicts.
     *
     * @return the bytes that were cached before, 0 for a deleted file, or nothing if the kernel does not tell
     */
    public static OptionalLong evictFile(Path file) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = LinuxFunction.OPEN.call(arena.allocateFrom(file.toString()), LinuxFunction.READ_ONLY);
            if (descriptor < 0) {
                if (!Files.isReadable(file) && Files.exists(file)) {
                    throw new AccessDeniedException(file.toString());
                }
                return OptionalLong.of(0);
            }
            try {
                MemorySegment wholeFile = arena.allocate(JAVA_LONG, 2);
                MemorySegment pageCounts = arena.allocate(JAVA_LONG, 5);
                boolean isCounted = SYSCALL.call(CACHESTAT, (long) descriptor, wholeFile, pageCounts, 0L) == 0;
                int errorNumber = FADVISE.call(descriptor, 0L, 0L, DONT_NEED);
                if (errorNumber != 0) {
                    throw new IOException("posix_fadvise failed for %s: errno=%d".formatted(file, errorNumber));
                }
                return isCounted
                        ? OptionalLong.of(pageCounts.get(JAVA_LONG, 0) * PAGE_SIZE.call())
                        : OptionalLong.empty();
            } finally {
                LinuxFunction.CLOSE.call(descriptor);
            }
        }
    }
}
