package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/** The scheduling attributes of a thread. The JVM does not pass its own priorities to Linux. */
enum SchedulingClass {
    /** From Linux 6.12 on, a waking thread preempts those with a longer time slice. */
    NORMAL(0, 0, 500_000),
    REALTIME(2, 0, 0),

    /** A full share of the processor, in long bursts that other threads may interrupt. */
    BULK(0, 0, 10_000_000),

    /** For starved background threads: the share of nine others. Needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 30. */
    RAISED(3, -10, 10_000_000),

    /** For the workers of a process on a crowded host, where {@link #BATCH} delays safepoints by up to a second. */
    REDUCED(3, 5, 20_000_000),

    /** A small share of a contended processor. */
    BATCH(3, 10, 20_000_000),

    /** Only the time that no other thread needs. The nice value makes {@link SpareTime} count that time as spare. */
    IDLE(5, 10, 0);

    static final long CURRENT_THREAD = 0;

    private static final LinuxFunction SYSCALL =
            new LinuxFunction("syscall", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG));

    /** Older C libraries have no wrapper for {@code sched_setattr}. */
    private static final Map<String, Long> SCHED_SETATTR_BY_ARCHITECTURE = Map.of("amd64", 314L, "aarch64", 274L);

    private static final LinuxFunction IO_PRIORITY_SYSCALL =
            new LinuxFunction("syscall", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final Map<String, Long> IOPRIO_SET_BY_ARCHITECTURE = Map.of("amd64", 251L, "aarch64", 30L);
    private static final long IOPRIO_WHO_PROCESS = 1;
    private static final long LOWEST_BEST_EFFORT_PRIORITY = (2 << 13) | 7;

    private static final long NO_FLAGS = 0;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int TIME_SLICE_OFFSET = 24;

    private final int policy;
    private final int nice;
    private final long timeSliceNanos;

    SchedulingClass(int policy, int nice, long timeSliceNanos) {
        this.policy = policy;
        this.nice = nice;
        this.timeSliceNanos = timeSliceNanos;
    }

    /** Returns the nice value of the current thread, or -1 on another operating system. */
    static int readNiceValue() {
        return new LinuxFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).call(0);
    }

    /** Returns false if the system has no such class or the process lacks the permission. */
    boolean applyTo(long threadId) {
        if (this == IDLE) {
            keepBestEffortIoClass(threadId);
        }
        // The idle policy keeps the thread's previous nice value and time slice.
        return (this != IDLE || setAttributes(threadId, BATCH.policy)) && setAttributes(threadId, policy);
    }

    /** The idle policy implies the idle I/O class, whose requests wait while the disk has any other. */
    private static void keepBestEffortIoClass(long threadId) {
        Long syscallNumber = IOPRIO_SET_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (syscallNumber != null) {
            var _ = IO_PRIORITY_SYSCALL.call(syscallNumber, IOPRIO_WHO_PROCESS, threadId, LOWEST_BEST_EFFORT_PRIORITY);
        }
    }

    private boolean setAttributes(long threadId, int policyNumber) {
        Long syscallNumber = SCHED_SETATTR_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (syscallNumber == null) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, policyNumber);
            attributes.set(JAVA_INT, NICE_OFFSET, nice);
            attributes.set(JAVA_LONG, TIME_SLICE_OFFSET, timeSliceNanos);
            if (this == REALTIME) {
                attributes.set(JAVA_LONG, 8, 1);
                attributes.set(JAVA_INT, 20, 1);
            }
            return SYSCALL.call(syscallNumber, threadId, attributes, NO_FLAGS) == 0;
        }
    }
}
