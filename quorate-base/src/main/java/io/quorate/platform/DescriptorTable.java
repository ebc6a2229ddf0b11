package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;

/**
 * The kernel's table of this process's file descriptors. Linux doubles it when it is full, and blocks every thread that
 * opens a file or accepts a connection meanwhile, for up to 40 ms (journal/idle-builds.md). It never shrinks.
 */
public final class DescriptorTable {
    /** Takes 128 KiB of the kernel's memory. */
    static final int RESERVED_COUNT = 16_384;

    private static final int INITIAL_COUNT = 64;
    private static final int F_DUPFD_CLOEXEC = 1030;
    private static final int STANDARD_ERROR = 2;

    private DescriptorTable() {}

    /** Grows the table to {@link #RESERVED_COUNT} entries, or to the largest power of two that {@code RLIMIT_NOFILE} allows. */
    public static void reserveEntries() {
        LinuxFunction fcntl = new LinuxFunction("fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        for (int count = RESERVED_COUNT; count > INITIAL_COUNT; count /= 2) {
            int descriptor = fcntl.call(STANDARD_ERROR, F_DUPFD_CLOEXEC, count - 1);
            if (descriptor >= 0) {
                var _ = LinuxFunction.CLOSE.call(descriptor);
                return;
            }
        }
    }
}
