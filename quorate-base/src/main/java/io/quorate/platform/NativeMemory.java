package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;

/**
 * Zeroed memory outside the heap. Unlike the memory of an {@code Arena}, a page becomes resident only when it is first
 * used. No thread may access the memory after {@link #close}.
 */
public final class NativeMemory implements AutoCloseable {
    public static final int CACHE_LINE_BYTES = 64;

    private static final MethodHandle CALLOC =
            findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

    private static final LinuxFunction MADVISE =
            new LinuxFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final long MAX_PAGE_BYTES = 64 << 10;

    private final MemorySegment allocation;
    private final MemorySegment segment;

    public NativeMemory(long byteCount) {
        this(byteCount, CACHE_LINE_BYTES);
    }

    public NativeMemory(long byteCount, int alignmentBytes) {
        long allocatedBytes = byteCount + alignmentBytes;
        try {
            allocation = (MemorySegment) CALLOC.invokeExact(allocatedBytes, 1L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call calloc", e);
        }
        if (allocation.address() == 0) {
            throw new OutOfMemoryError("cannot allocate native memory: bytes=" + byteCount);
        }
        segment = allocation
                .reinterpret(allocatedBytes)
                .asSlice(Math.floorMod(-allocation.address(), alignmentBytes), byteCount);
    }

    /** Returns memory in huge pages where the system grants them. Its contents are undefined. */
    static NativeMemory allocateHugePages(long byteCount) {
        NativeMemory memory = new NativeMemory(byteCount, HUGE_PAGE_BYTES);
        MADVISE.call(memory.segment.address(), byteCount, MADV_HUGEPAGE);
        // The allocator may have touched small pages, which would otherwise stay.
        releasePages(memory.allocation);
        return memory;
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    /** Returns the memory of the machine, or the limit of this process's control group if that is lower. */
    public static long getMachineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /** Returns the pages within {@code memory} to the kernel, where that is possible. Their contents become undefined. */
    public static void releasePages(MemorySegment memory) {
        long start = Math.ceilDiv(memory.address(), MAX_PAGE_BYTES) * MAX_PAGE_BYTES;
        long end = (memory.address() + memory.byteSize()) / MAX_PAGE_BYTES * MAX_PAGE_BYTES;
        if (start < end) {
            MADVISE.call(start, end - start, MADV_DONTNEED);
        }
    }

    /** Returns the memory, which is aligned to a cache line unless the constructor got another alignment. */
    public MemorySegment getSegment() {
        return segment;
    }

    @Override
    public void close() {
        try {
            FREE.invokeExact(allocation);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call free", e);
        }
    }
}
