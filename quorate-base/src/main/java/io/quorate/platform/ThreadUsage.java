package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The resources that the calling thread has used. */
public final class ThreadUsage {
    /** The unit of {@link #readInputBlockCount}. */
    public static final int BLOCK_BYTES = 512;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final LinuxFunction GET_RESOURCE_USAGE =
            new LinuxFunction("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    private static final int RUSAGE_THREAD = 1;

    // The layout of struct rusage.
    private static final int USAGE_BYTES = 144;
    private static final int INPUT_BLOCKS_OFFSET = 88;

    private ThreadUsage() {}

    /** Returns {@link System#nanoTime} for a virtual thread, whose processor time is not counted. */
    public static long readProcessorNanos() {
        long nanos = THREADS.getCurrentThreadCpuTime();
        return nanos < 0 ? System.nanoTime() : nanos;
    }

    /** Returns the time in which the thread was runnable without a processor, or 0 if the system does not count it. */
    public static long readRunQueueNanos() {
        String[] fields =
                HostLoadSampler.readOptionalFile("/proc/thread-self/schedstat").split(" ", -1);
        return fields.length < 2 ? 0 : Long.parseLong(fields[1]);
    }

    /** Returns the blocks that were read past the page cache, or 0 on another operating system. */
    public static long readInputBlockCount() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment usage = arena.allocate(USAGE_BYTES, Long.BYTES);
            return GET_RESOURCE_USAGE.call(RUSAGE_THREAD, usage) == 0 ? usage.get(JAVA_LONG, INPUT_BLOCKS_OFFSET) : 0;
        }
    }
}
