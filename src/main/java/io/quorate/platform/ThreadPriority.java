package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;

/** Scheduling priorities, which the JVM does not pass to Linux. */
public final class ThreadPriority {
    private static final LinuxFunction SET_SCHEDULER =
            new LinuxFunction("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    private static final int CURRENT_THREAD = 0;
    private static final int BATCH_POLICY = 3;

    private ThreadPriority() {}

    /** Marks the current thread as one that never preempts another when it wakes. */
    public static void markAsBackground() {
        try (Arena arena = Arena.ofConfined()) {
            SET_SCHEDULER.call(CURRENT_THREAD, BATCH_POLICY, arena.allocate(JAVA_INT));
        }
    }
}
