package io.quorate.replication.protocol;

import io.quorate.replication.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The batches that were sent to one replica and that it has not yet confirmed. */
final class SendWindow {
    /** Approximates the memory of an entry besides its payload, so that small entries are bounded too. */
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private record Batch(long lastIndex, long byteCount, long sendMillis) {}

    private final Deque<Batch> batches = new ArrayDeque<>();
    private long byteCount;

    void add(List<LogEntry> entries, long nowMillis) {
        long batchBytes = 0;
        for (LogEntry entry : entries) {
            batchBytes += entry.payload().length + ENTRY_OVERHEAD_BYTES;
        }
        batches.addLast(new Batch(entries.getLast().index(), batchBytes, nowMillis));
        byteCount += batchBytes;
    }

    void releaseThrough(long index) {
        while (!batches.isEmpty() && batches.getFirst().lastIndex() <= index) {
            byteCount -= batches.removeFirst().byteCount();
        }
    }

    void clear() {
        releaseThrough(Long.MAX_VALUE);
    }

    long getOldestAgeMillis(long nowMillis) {
        return batches.isEmpty() ? 0 : nowMillis - batches.getFirst().sendMillis();
    }

    long getByteCount() {
        return byteCount;
    }
}
