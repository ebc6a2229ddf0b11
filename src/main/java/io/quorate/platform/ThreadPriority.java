package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/** Scheduling priorities, which the JVM does not pass to Linux. */
public final class ThreadPriority {
    private static final LinuxFunction SYSCALL =
            new LinuxFunction("syscall", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG));
    /** Older C libraries have no wrapper for {@code sched_setattr}. */
    private static final Map<String, Long> SCHED_SETATTR_BY_ARCHITECTURE = Map.of("amd64", 314L, "aarch64", 274L);

    private static final long CURRENT_THREAD = 0;
    private static final long NO_FLAGS = 0;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int TIME_SLICE_OFFSET = 24;

    private static final int BATCH_POLICY = 3;
    private static final int BACKGROUND_NICE = 10;
    private static final long BACKGROUND_TIME_SLICE_NANOS = 20_000_000;

    private ThreadPriority() {}

    /**
     * Gives the current thread a small share of a contended processor. From Linux 6.12 on, its long time slice also
     * lets ordinary threads preempt it as soon as they wake.
     */
    public static void markAsBackground() {
        Long syscallNumber = SCHED_SETATTR_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (syscallNumber == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, BATCH_POLICY);
            attributes.set(JAVA_INT, NICE_OFFSET, BACKGROUND_NICE);
            attributes.set(JAVA_LONG, TIME_SLICE_OFFSET, BACKGROUND_TIME_SLICE_NANOS);
            SYSCALL.call(syscallNumber, CURRENT_THREAD, attributes, NO_FLAGS);
        }
    }
}
