package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Makes the sockets of this process close as soon as it is killed (journal/death-signal.md).
 *
 * <p>Linux closes the files of a process only after it has destroyed the address space, which waits for the AIO contexts
 * and frees every page. So a child process shares that address space, and does nothing but wait for the end of a pipe.
 * The destruction then falls to that child, after the files are closed.
 *
 * <p>The child must run no Java code and no function that uses the C library's state. It follows a chain of contexts, each
 * of which makes one system call.
 */
public final class AddressSpaceHolder {
    /** The name of the child in {@code ps}, which shows the parent's command line and resident memory for it. */
    public static final String PROCESS_NAME = "memory-holder";

    private static final int CLONE_VM = 0x100;
    private static final int O_CLOEXEC = 0x80000;
    private static final int SIG_SETMASK = 2;

    /** SIGILL, SIGBUS, SIGFPE and SIGSEGV, which the JVM needs on every thread. */
    private static final long SYNCHRONOUS_SIGNALS = 1L << 3 | 1L << 6 | 1L << 7 | 1L << 10;

    private static final int SIGNAL_SET_BYTES = 128;

    // ucontext_t, whose first fields are the same on AMD64 and AArch64.
    private static final int CONTEXT_BYTES = 8 << 10;
    private static final int CONTEXT_LINK = 8;
    private static final int CONTEXT_STACK_ADDRESS = 16;
    private static final int CONTEXT_STACK_SIZE = 32;

    private static final int STACK_BYTES = 16 << 10;
    private static final int ALIGNMENT_BYTES = 64;

    private static final LinuxFunction PIPE2 =
            new LinuxFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final LinuxFunction PTHREAD_SIGMASK =
            new LinuxFunction("pthread_sigmask", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    private static final LinuxFunction GETCONTEXT =
            new LinuxFunction("getcontext", FunctionDescriptor.of(JAVA_INT, ADDRESS));

    /** On Linux, variadic integers are passed like fixed ones, and the result of a void function can be ignored. */
    private static final LinuxFunction MAKECONTEXT = new LinuxFunction(
            "makecontext",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private static final LinuxFunction CLONE =
            new LinuxFunction("clone", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS));

    private AddressSpaceHolder() {}

    /**
     * Returns whether the child has started, which needs Linux and glibc. It keeps a copy of every open descriptor, so call
     * this before any socket is opened.
     */
    public static boolean startProcess() {
        if (!SystemCall.IS_SUPPORTED
                || !Stream.of("makecontext", "setcontext", "clone")
                        .allMatch(name ->
                                Linker.nativeLinker().defaultLookup().find(name).isPresent())) {
            return false;
        }
        CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
        Thread.ofPlatform()
                .name(PROCESS_NAME)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> hasStarted.completeExceptionally(failure))
                .start(() -> {
                    hasStarted.complete(cloneProcess());
                    // The child uses this thread's control block.
                    while (true) {
                        LockSupport.park();
                    }
                });
        return hasStarted.join();
    }

    private static boolean cloneProcess() {
        // A signal for the whole process group would run the JVM's handler in the child.
        MemorySegment signals = allocateMemory(SIGNAL_SET_BYTES);
        signals.set(JAVA_LONG, 0, ~SYNCHRONOUS_SIGNALS);
        MemorySegment pipe = allocateMemory(2 * Integer.BYTES);
        if (PTHREAD_SIGMASK.call(SIG_SETMASK, signals, MemorySegment.NULL) != 0 || PIPE2.call(pipe, O_CLOEXEC) != 0) {
            return false;
        }
        int readEnd = pipe.getAtIndex(JAVA_INT, 0);
        int writeEnd = pipe.getAtIndex(JAVA_INT, 1);
        MemorySegment exit = createContext(MemorySegment.NULL, SystemCall.EXIT, 0, 0, 0);
        MemorySegment read = createContext(exit, SystemCall.READ, readEnd, pipe.address(), 1);
        MemorySegment close = createContext(read, SystemCall.CLOSE, writeEnd, 0, 0);
        MemorySegment stackEnd = allocateMemory(STACK_BYTES).asSlice(STACK_BYTES);
        int pid = CLONE.call(findFunction("setcontext"), stackEnd, CLONE_VM, close);
        LinuxFunction.CLOSE.call(readEnd);
        return pid > 0;
    }

    /** Returns a context that makes {@code call}, and then continues with {@code next}. */
    private static MemorySegment createContext(
            MemorySegment next, SystemCall call, long first, long second, long third) {
        MemorySegment context = allocateMemory(CONTEXT_BYTES);
        GETCONTEXT.call(context);
        context.set(ADDRESS, CONTEXT_LINK, next);
        context.set(ADDRESS, CONTEXT_STACK_ADDRESS, allocateMemory(STACK_BYTES));
        context.set(JAVA_LONG, CONTEXT_STACK_SIZE, STACK_BYTES);
        MAKECONTEXT.call(context, findFunction("syscall"), 4, call.getNumber(), first, second, third);
        return context;
    }

    private static MemorySegment findFunction(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }

    private static MemorySegment allocateMemory(int byteCount) {
        return Arena.global().allocate(byteCount, ALIGNMENT_BYTES);
    }
}
