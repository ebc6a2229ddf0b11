package io.quorate.platform;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * Reads small ranges of files in batches, past the page cache (journal/asynchronous-reads.md). A reader belongs to one
 * thread, which starts the reads and runs their callbacks. An event loop does that by itself; any other thread calls
 * {@link #waitForReads}.
 */
public interface BlockReader {
    /** Longer reads fail. */
    int MAX_READ_BYTES = 1 << 20;

    /** Exactly one method is called for each read, within a bounded time. It may start more reads, and must not throw. */
    interface Callback {
        /** {@code bytes} is exactly the requested range, outside the heap, and is valid only during this call. */
        void handleBytes(MemorySegment bytes);

        /**
         * Reports an I/O error, a short read, a timeout, a full queue, or a closed file or reader. None of them proves
         * damage, so the caller repeats the read in another way.
         */
        void handleFailure(IOException failure);
    }

    /**
     * Queues a read of any alignment. It never blocks, throws or calls {@code callback} itself. Reads complete in any
     * order, and {@code file} may be closed at any time.
     */
    void startRead(BlockFile file, long offset, int length, Callback callback);

    /** Blocks until every read has completed, including those that callbacks start. An event loop must not call this. */
    void waitForReads();
}
