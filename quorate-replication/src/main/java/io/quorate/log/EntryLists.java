package io.quorate.log;

import io.quorate.replication.LogEntry;
import java.util.List;

/** Size accounting for lists of log entries. */
public final class EntryLists {
    /** Approximates the heap that an entry takes besides its payload. */
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    private EntryLists() {}

    public static long measureBytes(List<LogEntry> entries) {
        long byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += measureBytes(entry);
        }
        return byteCount;
    }

    static int measureBytes(LogEntry entry) {
        return entry.payload().length + ENTRY_OVERHEAD_BYTES;
    }

    /**
     * Returns a view from list index {@code start}: at least one entry, and no more once they total {@code maxBytes}.
     */
    static List<LogEntry> slice(List<LogEntry> entries, int start, int maxBytes) {
        int end = start;
        long byteCount = 0;
        do {
            byteCount += measureBytes(entries.get(end++));
        } while (end < entries.size() && byteCount < maxBytes);
        return entries.subList(start, end);
    }
}
