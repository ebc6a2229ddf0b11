package io.quorate.node.binlog;

import io.quorate.log.CommittedLogReader;
import io.quorate.node.changes.Change;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** Lets one stream of a node at a time hold a large log entry in memory. Thread-safe. */
final class LargeEntryGate {
    private static final int MAX_SMALL_ENTRY_BYTES = 2 << 20;
    private static final long RETRY_INTERVAL_MILLIS = 100;

    /** Reads the next changes, or throws {@link CommittedLogReader.EntryTooLargeException}. */
    @FunctionalInterface
    interface BatchReader {
        List<Change> readChanges(int maxEntryBytes) throws IOException;
    }

    private final ReentrantLock permit = new ReentrantLock(true);

    /** Passes the next changes to {@code consumer} and returns their number. Calls {@code progress} while it waits. */
    int consumeBatch(BatchReader reader, Runnable progress, Consumer<Change> consumer) throws IOException {
        try {
            return consumeChanges(reader.readChanges(MAX_SMALL_ENTRY_BYTES), progress, consumer);
        } catch (CommittedLogReader.EntryTooLargeException _) {
            acquirePermit(progress);
            try {
                return consumeChanges(reader.readChanges(Integer.MAX_VALUE), progress, consumer);
            } finally {
                permit.unlock();
            }
        }
    }

    /** Returns whether the calling stream holds a large entry while another waits. It then must not wait for its client. */
    boolean isDelayingOthers() {
        return permit.isHeldByCurrentThread() && permit.hasQueuedThreads();
    }

    private static int consumeChanges(List<Change> changes, Runnable progress, Consumer<Change> consumer) {
        // This notices a recovery before the entries that follow it get the GTID source of the previous group.
        progress.run();
        changes.forEach(consumer);
        return changes.size();
    }

    private void acquirePermit(Runnable progress) throws InterruptedIOException {
        try {
            while (!permit.tryLock(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                progress.run();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while another stream held a large entry");
        }
    }
}
