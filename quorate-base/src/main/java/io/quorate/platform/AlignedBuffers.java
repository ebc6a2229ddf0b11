package io.quorate.platform;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Buffers for {@link FileAccess#DIRECT}. Only a garbage collection frees one, so they are reused. Thread-safe. */
public final class AlignedBuffers {
    public static final int BUFFER_BYTES = 256 << 10;

    private static final Deque<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

    private AlignedBuffers() {}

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
