package io.quorate.platform;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The resident memory of processes on Linux. */
public final class ResidentMemory {
    private static final LinuxFunction MALLOC_TRIM =
            new LinuxFunction("malloc_trim", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG));
    private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s+(\\d+) kB");

    private ResidentMemory() {}

    /** Returns 0 if the size is unknown. */
    public static long measureBytes(long pid) {
        try {
            Matcher size = RESIDENT_SIZE.matcher(Files.readString(Path.of("/proc", Long.toString(pid), "status")));
            return size.find() ? 1024 * Long.parseLong(size.group(1)) : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** Returns the allocator's free pages to the kernel. */
    public static void trimAllocator() {
        MALLOC_TRIM.call(0L);
    }
}
