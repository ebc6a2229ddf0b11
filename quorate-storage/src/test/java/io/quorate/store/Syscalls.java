package io.quorate.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Prototype: raw system calls of Linux on x86-64. */
final class Syscalls {
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(
                            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1),
                    Linker.Option.captureCallState("errno"));
    private static final ThreadLocal<MemorySegment> ERRNO =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));
    private static final int EINTR = 4;
    private static final int ETIME = 62;

    private Syscalls() {}

    /** Returns 0 after an interruption or a timeout, and throws after any other error. */
    static long invokeSyscall(long number, long a, long b, long c, long d, long e, long f) {
        MemorySegment state = ERRNO.get();
        long result;
        try {
            result = (long) SYSCALL.invokeExact(state, number, a, b, c, d, e, f);
        } catch (Throwable failure) {
            throw new IllegalStateException(failure);
        }
        if (result != -1) {
            return result;
        }
        int errno = state.get(JAVA_INT, 0);
        if (errno == EINTR || errno == ETIME) {
            return 0;
        }
        throw new IllegalStateException("system call %d failed: errno=%d".formatted(number, errno));
    }

    static int openFile(Path path, boolean isDirect) {
        try (Arena arena = Arena.ofConfined()) {
            long descriptor =
                    invokeSyscall(2, arena.allocateFrom(path.toString()).address(), isDirect ? 0x4000 : 0, 0, 0, 0, 0);
            // POSIX_FADV_RANDOM
            invokeSyscall(221, descriptor, 0, 0, 1, 0, 0);
            return (int) descriptor;
        }
    }

    static void closeFile(int descriptor) {
        invokeSyscall(3, descriptor, 0, 0, 0, 0, 0);
    }

    /** A {@code descriptor} of -1 maps anonymous memory. */
    static MemorySegment mapMemory(long bytes, int descriptor, long offset) {
        return MemorySegment.ofAddress(invokeSyscall(9, 0, bytes, 3, descriptor < 0 ? 0x22 : 0x8001, descriptor, offset))
                .reinterpret(bytes);
    }

    static void unmapMemory(MemorySegment memory) {
        invokeSyscall(11, memory.address(), memory.byteSize(), 0, 0, 0, 0);
    }
}
