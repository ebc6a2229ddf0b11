package io.quorate.platform;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Buffers for {@link FileAccess#DIRECT}. Only a garbage collection frees one, so they are reused. Thread-safe. */
public final class AlignedBuffers {
    public static final int BUFFER_BYTES = 256 << 10;

    /** Each of six tasks holds a buffer for its table file, and at times one for a read or a sorted run. */
    static final int HUGE_PAGE_BUFFER_COUNT = 16;

    private static final Deque<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

    private AlignedBuffers() {}

    /**
     * Adds 4 MiB of buffers in huge pages for the life of the process. The kernel pins and maps such a buffer as one
     * piece, which saves up to a quarter of the processor time of a request (journal/worker-overhead.md).
     */
    public static void addHugePageBuffers() {
        MemorySegment memory = NativeMemory.allocateHugePages((long) HUGE_PAGE_BUFFER_COUNT * BUFFER_BYTES)
                .getSegment();
        for (long offset = 0; offset < memory.byteSize(); offset += BUFFER_BYTES) {
            releaseBuffer(memory.asSlice(offset, BUFFER_BYTES).asByteBuffer());
        }
    }

    /** Returns the most recently used buffer, which is the most likely to be in a processor cache. */
    public static ByteBuffer acquireBuffer() {
        ByteBuffer buffer = IDLE_BUFFERS.poll();
        return buffer != null
                ? buffer
                : ByteBuffer.allocateDirect(BUFFER_BYTES + FileAccess.ALIGNMENT_BYTES - 1)
                        .alignedSlice(FileAccess.ALIGNMENT_BYTES);
    }

    public static void releaseBuffer(ByteBuffer buffer) {
        IDLE_BUFFERS.push(buffer.clear());
    }
}
