package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** The processors on which Linux may run a thread. */
final class ProcessorAffinity {
    private static final FunctionDescriptor SIGNATURE = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final LinuxFunction GET_AFFINITY = new LinuxFunction("sched_getaffinity", SIGNATURE);
    private static final LinuxFunction SET_AFFINITY = new LinuxFunction("sched_setaffinity", SIGNATURE);

    /** One bit for each of the 8,192 processors that Linux supports. */
    private static final long MASK_BYTES = 1024;

    private ProcessorAffinity() {}

    /** Returns an empty set if the thread has ended, or on another operating system. */
    static BitSet readProcessors(long threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
            return GET_AFFINITY.call((int) threadId, MASK_BYTES, mask) == 0
                    ? BitSet.valueOf(mask.toArray(JAVA_BYTE))
                    : new BitSet();
        }
    }

    /** Returns false if the thread has ended, or if the system refuses. */
    static boolean setProcessors(long threadId, BitSet processors) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
            mask.copyFrom(MemorySegment.ofArray(processors.toByteArray()));
            return SET_AFFINITY.call((int) threadId, MASK_BYTES, mask) == 0;
        }
    }
}
