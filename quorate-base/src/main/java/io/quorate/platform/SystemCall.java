package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The system calls of direct reads. Unlike a {@link LinuxFunction}, a call reports errno and boxes no arguments. */
enum SystemCall {
    OPENAT(257, 56),
    CLOSE(3, 57),
    READ(0, 63),
    EXIT(60, 93),
    STATX(332, 291),
    PREAD64(17, 67),
    EVENTFD2(290, 19),
    IO_SETUP(206, 0),
    IO_DESTROY(207, 1),
    IO_SUBMIT(209, 2),
    IO_GETEVENTS(208, 4);

    static final int EINTR = 4;
    static final int EAGAIN = 11;
    static final int EINVAL = 22;
    static final int ENOSYS = 38;

    static final boolean IS_AARCH64 = "aarch64".equals(System.getProperty("os.arch"));
    static final boolean IS_SUPPORTED = "Linux".equals(System.getProperty("os.name"))
            && (IS_AARCH64 || "amd64".equals(System.getProperty("os.arch")));

    private static final class Downcall {
        private static final MethodHandle HANDLE = Linker.nativeLinker()
                .downcallHandle(
                        findSyscallFunction(),
                        FunctionDescriptor.of(
                                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1),
                        Linker.Option.captureCallState("errno"));
        private static final ThreadLocal<MemorySegment> ERRNO =
                ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

        /** Unlike the JDK's lookup, {@code dlsym} heeds {@code LD_PRELOAD}, through which tests inject disk faults. */
        private static MemorySegment findSyscallFunction() {
            Linker linker = Linker.nativeLinker();
            MethodHandle dlsym = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("dlsym"), FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
            try (Arena arena = Arena.ofConfined()) {
                return (MemorySegment) dlsym.invokeExact(MemorySegment.NULL, arena.allocateFrom("syscall"));
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call dlsym", e);
            }
        }
    }

    private final long amd64Number;
    private final long aarch64Number;

    SystemCall(long amd64Number, long aarch64Number) {
        this.amd64Number = amd64Number;
        this.aarch64Number = aarch64Number;
    }

    long getNumber() {
        return IS_AARCH64 ? aarch64Number : amd64Number;
    }

    /** Returns the result, or the negated errno, which is ENOSYS on other platforms. Unused arguments are 0. */
    long invoke(long first, long second, long third, long fourth, long fifth) {
        if (!IS_SUPPORTED) {
            return -ENOSYS;
        }
        MemorySegment errno = Downcall.ERRNO.get();
        try {
            long result = (long) Downcall.HANDLE.invokeExact(errno, getNumber(), first, second, third, fourth, fifth);
            return result == -1 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + this, e);
        }
    }

    long invoke(long first, long second) {
        return invoke(first, second, 0, 0, 0);
    }

    /** Returns {@code result} unless it is an error of this call. */
    long checkResult(long result, Object subject) throws IOException {
        if (result < 0) {
            throw new IOException("%s failed for %s: errno=%d".formatted(this, subject, -result));
        }
        return result;
    }
}
