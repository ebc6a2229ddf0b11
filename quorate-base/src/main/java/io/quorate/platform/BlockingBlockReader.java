package io.quorate.platform;

import io.quorate.platform.BlockReadStatistics.Failure;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BlockReader} of a worker thread. It owns no resources, and borrows a context of Linux AIO for each batch. A
 * lone read, and any read while no context is available, is a {@code pread}, which has no timeout. Not thread-safe.
 */
public final class BlockingBlockReader implements BlockReader {
    private static final int SLOT_COUNT = 32;
    private static final int MAX_CONTEXT_COUNT = 16;

    private static final Deque<AioBlockReader> IDLE_READERS = new ConcurrentLinkedDeque<>();
    private static final Semaphore UNOPENED_READERS = new Semaphore(MAX_CONTEXT_COUNT);

    private final ArrayDeque<BlockRead> queuedReads = new ArrayDeque<>();

    @Override
    public void startRead(BlockFile file, long offset, int length, Callback callback) {
        queuedReads.addLast(new BlockRead(file, offset, length, callback, System.nanoTime()));
    }

    @Override
    public void waitForReads() {
        while (!queuedReads.isEmpty()) {
            AioBlockReader reader = queuedReads.size() > 1 ? borrowReader() : null;
            if (reader == null) {
                readSynchronously(queuedReads.removeFirst());
            } else {
                readBatch(reader);
            }
        }
    }

    private static @Nullable AioBlockReader borrowReader() {
        AioBlockReader reader = IDLE_READERS.pollFirst();
        if (reader != null || !UNOPENED_READERS.tryAcquire()) {
            return reader;
        }
        try {
            return new AioBlockReader(
                    SLOT_COUNT, AioContext.NO_EVENT_DESCRIPTOR, ReadDepthLimit.PROCESS, System::nanoTime);
        } catch (IOException _) {
            // The event loops report the refusal. It costs a microsecond, so the next batch asks again.
            UNOPENED_READERS.release();
            return null;
        }
    }

    private void readBatch(AioBlockReader reader) {
        try {
            while (!queuedReads.isEmpty()) {
                reader.startRead(queuedReads.removeFirst());
            }
            reader.waitForReads();
        } finally {
            // Reads remain after a timeout, and the next borrower would wait for them.
            if (reader.hasReads()) {
                reader.close();
                UNOPENED_READERS.release();
            } else {
                IDLE_READERS.addFirst(reader);
            }
        }
    }

    private static void readSynchronously(BlockRead read) {
        try (Arena arena = Arena.ofConfined()) {
            read.checkRange();
            BlockReadStatistics.countBatch(1, read.file.alignLength(read.offset, read.length));
            MemorySegment bytes = arena.allocate(read.length);
            read.file.readFully(read.offset, bytes);
            read.deliverBytes(bytes);
        } catch (IOException e) {
            read.deliverFailure(Failure.IO_ERROR, e);
        }
    }
}
