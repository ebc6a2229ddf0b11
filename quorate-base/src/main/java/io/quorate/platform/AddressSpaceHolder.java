package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Makes the sockets of this process close as soon as it is killed (journal/death-signal.md).
 *
 * <p>Linux closes the files of a process only after it has destroyed the address space, which waits for the AIO contexts
 * and frees every page. So another process shares that address space, and only waits for the end of a pipe. It then
 * destroys the address space, after the files are closed.
 *
 * <p>The holder waits on a second thread, and its main thread exits. Otherwise {@code ps} would show this process's command
 * line and resident memory twice. It must run no Java code and no function that uses the C library's state, so each of
 * its threads follows a chain of {@code ucontext_t}, each of which makes one system call.
 */
public final class AddressSpaceHolder {
    private static final String PROCESS_NAME = "quorate-memory";

    private static final long CLONE_VM = 0x100;
    private static final long CLONE_FILES = 0x400;
    private static final long CLONE_SIGHAND = 0x800;
    private static final long CLONE_THREAD = 0x10000;
    private static final long CLONE_PARENT_SETTID = 0x100000;
    private static final int WAIT_FOR_ANY_EXIT_SIGNAL = 0x40000000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int SIG_SETMASK = 2;

    /** SIGILL, SIGBUS, SIGFPE and SIGSEGV, which the JVM needs on every thread. */
    private static final long SYNCHRONOUS_SIGNALS = 1L << 3 | 1L << 6 | 1L << 7 | 1L << 10;

    private static final int SIGNAL_SET_BYTES = 128;

    // The layout of ucontext_t.
    private static final int CONTEXT_BYTES = 8 << 10;
    private static final int CONTEXT_LINK = 8;
    private static final int CONTEXT_STACK_ADDRESS = 16;
    private static final int CONTEXT_STACK_SIZE = 32;

    private static final int STACK_BYTES = 16 << 10;
    private static final int ALIGNMENT_BYTES = 64;
    private static final int MAX_ARGUMENT_COUNT = 5;

    private static final LinuxFunction PIPE2 =
            new LinuxFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final LinuxFunction PTHREAD_SIGMASK =
            new LinuxFunction("pthread_sigmask", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    private static final LinuxFunction WAITPID =
            new LinuxFunction("waitpid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    private static final LinuxFunction GETCONTEXT =
            new LinuxFunction("getcontext", FunctionDescriptor.of(JAVA_INT, ADDRESS));

    /** On AMD64, variadic integers are passed like fixed ones, and the result of a void function can be ignored. */
    private static final LinuxFunction MAKECONTEXT = new LinuxFunction(
            "makecontext",
            FunctionDescriptor.of(
                    JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private static final LinuxFunction CLONE =
            new LinuxFunction("clone", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG, ADDRESS));

    private AddressSpaceHolder() {}

    /**
     * Returns the holder's process id, or nothing without Linux and glibc on AMD64, or if the system refuses. The holder
     * keeps a copy of every open descriptor, so call this before a socket is opened or a file is locked.
     */
    public static OptionalLong startProcess() {
        if (!SystemCall.IS_SUPPORTED
                || SystemCall.IS_AARCH64
                || !Stream.of("makecontext", "setcontext", "clone")
                        .allMatch(name ->
                                Linker.nativeLinker().defaultLookup().find(name).isPresent())) {
            return OptionalLong.empty();
        }
        CompletableFuture<OptionalLong> processId = new CompletableFuture<>();
        Thread.ofPlatform()
                .name(PROCESS_NAME)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> processId.completeExceptionally(failure))
                .start(() -> {
                    processId.complete(cloneProcess());
                    // The holder uses this thread's control block.
                    while (true) {
                        LockSupport.park();
                    }
                });
        return processId.join();
    }

    private static OptionalLong cloneProcess() {
        // A signal for the whole process group would run the JVM's handler in the holder.
        MemorySegment signals = allocateMemory(SIGNAL_SET_BYTES);
        signals.set(JAVA_LONG, 0, ~SYNCHRONOUS_SIGNALS);
        MemorySegment pipe = allocateMemory(2 * Integer.BYTES);
        if (PTHREAD_SIGMASK.call(SIG_SETMASK, signals, MemorySegment.NULL) != 0 || PIPE2.call(pipe, O_CLOEXEC) != 0) {
            return OptionalLong.empty();
        }
        int readEnd = pipe.getAtIndex(JAVA_INT, 0);
        int writeEnd = pipe.getAtIndex(JAVA_INT, 1);
        MemorySegment holderId = allocateMemory(Integer.BYTES);

        MemorySegment waitingThread =
                createSystemCall(createExit(), SystemCall.READ, readEnd, pipe.address(), /* count */ 1);
        MemorySegment mainThread = createSystemCall(
                createCloneAndExit(waitingThread, CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, MemorySegment.NULL),
                SystemCall.CLOSE,
                writeEnd,
                0,
                0);
        // An intermediate process exits at once, so that the init process adopts the holder, which outlives this one.
        MemorySegment intermediate = createCloneAndExit(mainThread, CLONE_PARENT_SETTID, holderId);
        int intermediateId = CLONE.call(findFunction("setcontext"), allocateStackEnd(), CLONE_VM, intermediate);
        if (intermediateId > 0) {
            WAITPID.call(intermediateId, MemorySegment.NULL, WAIT_FOR_ANY_EXIT_SIGNAL);
        }
        LinuxFunction.CLOSE.call(readEnd);
        return holderId.get(JAVA_INT, 0) > 0 ? OptionalLong.of(holderId.get(JAVA_INT, 0)) : OptionalLong.empty();
    }

    /** Returns a context that runs {@code child} in a new task of this address space, and then ends its own thread. */
    private static MemorySegment createCloneAndExit(MemorySegment child, long flags, MemorySegment childId) {
        return createContext(
                createExit(),
                "clone",
                findFunction("setcontext").address(),
                allocateStackEnd(),
                CLONE_VM | flags,
                child.address(),
                childId.address());
    }

    private static MemorySegment createExit() {
        return createSystemCall(MemorySegment.NULL, SystemCall.EXIT, 0, 0, 0);
    }

    private static MemorySegment createSystemCall(
            MemorySegment next, SystemCall call, long first, long second, long third) {
        return createContext(next, "syscall", call.getNumber(), first, second, third);
    }

    /** Returns a context that calls a function of the C library, and then continues with {@code next}. */
    private static MemorySegment createContext(MemorySegment next, String functionName, long... arguments) {
        MemorySegment context = allocateMemory(CONTEXT_BYTES);
        GETCONTEXT.call(context);
        context.set(ADDRESS, CONTEXT_LINK, next);
        context.set(ADDRESS, CONTEXT_STACK_ADDRESS, allocateMemory(STACK_BYTES));
        context.set(JAVA_LONG, CONTEXT_STACK_SIZE, STACK_BYTES);
        long[] values = Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT);
        MAKECONTEXT.call(
                context,
                findFunction(functionName),
                values.length,
                values[0],
                values[1],
                values[2],
                values[3],
                values[4]);
        return context;
    }

    private static MemorySegment findFunction(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }

    private static long allocateStackEnd() {
        return allocateMemory(STACK_BYTES).address() + STACK_BYTES;
    }

    private static MemorySegment allocateMemory(int byteCount) {
        return Arena.global().allocate(byteCount, ALIGNMENT_BYTES);
    }
}
