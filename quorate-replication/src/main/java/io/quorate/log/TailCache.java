package io.quorate.log;

import io.quorate.replication.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The most recent entries, and every entry that is not yet durable. Confined to the replication thread. */
final class TailCache {
    private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private final int capacityBytes;
    private final List<LogEntry> entries = new ArrayList<>();
    private long firstIndex;
    private long byteCount;

    /** The indexes of the cached entries that exceed the capacity. */
    private final NavigableSet<Long> largeIndexes = new TreeSet<>();

    TailCache(int capacityBytes, long lastIndex) {
        this.capacityBytes = capacityBytes;
        firstIndex = lastIndex + 1;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getLastIndex() {
        return firstIndex + entries.size() - 1;
    }

    void appendEntry(LogEntry entry) {
        if (entry.index() != getLastIndex() + 1) {
            throw new IllegalStateException(
                    "cannot append to the log: entry index=%d, last index=%d".formatted(entry.index(), getLastIndex()));
        }
        entries.add(entry);
        if (entry.payload().length > capacityBytes) {
            largeIndexes.add(entry.index());
        }
        byteCount += EntryLists.measureBytes(entry);
    }

    List<LogEntry> readEntries(long fromIndex, int maxBytes) {
        return new ArrayList<>(EntryLists.slice(entries, Math.toIntExact(fromIndex - firstIndex), maxBytes));
    }

    void truncateAfter(long index) {
        removeEntries(entries.subList((int) Math.max(0, index + 1 - firstIndex), entries.size()));
        firstIndex = Math.min(firstIndex, index + 1);
    }

    void resetCache(long baseIndex) {
        removeEntries(entries);
        firstIndex = baseIndex + 1;
    }

    /**
     * Evicts a quarter of the capacity at a time, because each eviction moves the remaining references. A large entry
     * stays until it is applied, because apply and each replica would otherwise load a copy of their own. So do the
     * unapplied entries before it, which can be in the same frame on disk.
     */
    void evictThrough(long durableIndex, long appliedIndex) {
        boolean hasUnappliedLargeEntry = largeIndexes.higher(appliedIndex) != null;
        while (byteCount > capacityBytes) {
            long lastIndex = !hasUnappliedLargeEntry || byteCount > MAX_RETAINED_BYTES
                    ? durableIndex
                    : Math.min(durableIndex, appliedIndex);
            if (lastIndex < firstIndex) {
                return;
            }
            int count = (int)
                    Math.min(EntryLists.slice(entries, 0, capacityBytes / 4).size(), lastIndex + 1 - firstIndex);
            removeEntries(entries.subList(0, count));
            firstIndex += count;
        }
    }

    private void removeEntries(List<LogEntry> range) {
        if (!largeIndexes.isEmpty()) {
            range.forEach(entry -> largeIndexes.remove(entry.index()));
        }
        byteCount -= EntryLists.measureBytes(range);
        range.clear();
    }
}
