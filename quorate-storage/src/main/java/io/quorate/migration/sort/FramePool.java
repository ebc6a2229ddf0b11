package io.quorate.migration.sort;

import io.quorate.base.ByteWriter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Reuses frame buffers across merge tasks, because each young collection would copy new ones. Thread-safe. */
final class FramePool {
    private static final int BUFFER_BYTES = RunWriter.FRAME_BYTES + 1024;

    private final Queue<ByteWriter> idleBuffers = new ConcurrentLinkedQueue<>();

    /** Returns a buffer into which {@link Frames#readFrame} reads any frame of {@code run} without growing it. */
    ByteWriter acquireBuffer(SortedRun run) {
        int requiredBytes = run.maxFrameBytes() + Long.BYTES;
        ByteWriter buffer = requiredBytes <= BUFFER_BYTES ? idleBuffers.poll() : null;
        return buffer == null ? new ByteWriter(Math.max(requiredBytes, BUFFER_BYTES)) : buffer;
    }

    void releaseBuffer(ByteWriter buffer) {
        if (buffer.array().length == BUFFER_BYTES) {
            idleBuffers.add(buffer);
        }
    }
}
