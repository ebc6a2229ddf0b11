package io.quorate.migration.sort;

import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Reuses the buffers of finished tasks, because each young collection would copy new ones. A task that finds none to
 * reuse first discards others, so all builds together retain no more than their running tasks have used. Thread-safe.
 */
public final class IdleBuffers {
    public static final IdleBuffers PROCESS = new IdleBuffers();

    private static final int FRAME_BUFFER_BYTES = RunWriter.FRAME_BYTES + 1024;

    private record SortBuffers(Object owner, SortBuffer[] buffers) {}

    private final Deque<SortBuffers> sortBuffers = new ArrayDeque<>();
    private final Queue<ByteWriter> frameBuffers = new ConcurrentLinkedQueue<>();

    IdleBuffers() {}

    /** Returns {@code count} empty buffers, which must be the same number in each call for {@code owner}. */
    public synchronized SortBuffer[] acquireSortBuffers(Object owner, int count) {
        for (Iterator<SortBuffers> iterator = sortBuffers.iterator(); iterator.hasNext(); ) {
            SortBuffers idle = iterator.next();
            if (idle.owner() == owner) {
                iterator.remove();
                return idle.buffers();
            }
        }
        sortBuffers.poll();
        frameBuffers.clear();
        return Stream.generate(SortBuffer::new).limit(count).toArray(SortBuffer[]::new);
    }

    /** {@code buffers} must be empty. */
    public synchronized void releaseSortBuffers(Object owner, SortBuffer[] buffers) {
        sortBuffers.add(new SortBuffers(owner, buffers));
    }

    /** Returns a buffer into which {@link Frames#readFrame} reads any frame of {@code run} without growing it. */
    ByteWriter acquireFrameBuffer(SortedRun run) {
        int requiredBytes = run.maxFrameBytes() + Long.BYTES;
        RowMemory.reserveRow(requiredBytes);
        ByteWriter buffer = requiredBytes <= FRAME_BUFFER_BYTES ? frameBuffers.poll() : null;
        return buffer == null ? new ByteWriter(Math.max(requiredBytes, FRAME_BUFFER_BYTES)) : buffer;
    }

    void releaseFrameBuffer(ByteWriter buffer) {
        if (buffer.array().length == FRAME_BUFFER_BYTES) {
            frameBuffers.add(buffer);
        }
    }

    /** Leaves their memory to a merge. */
    public synchronized void discardSortBuffers() {
        sortBuffers.clear();
    }

    /** Call it when a build needs no more buffers. */
    public void clear() {
        discardSortBuffers();
        frameBuffers.clear();
    }
}
