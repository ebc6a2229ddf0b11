package io.quorate.transaction;

import io.quorate.platform.BackgroundScheduler;
import io.quorate.store.Store;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The filters of the unique secondary indexes in one epoch, which share a memory limit. Thread-safe. */
final class UniqueKeyFilters {
    /** Without memory outside the heap, all filters together may use this fraction of the heap. */
    private static final int HEAP_DIVISOR = 16;

    final Store store;
    final LockTable locks;

    private final Map<Long, UniqueKeyFilter> filters = new ConcurrentHashMap<>();

    private volatile boolean isClosed;

    UniqueKeyFilters(Store store, LockTable locks) {
        this.store = store;
        this.locks = locks;
    }

    /** Returns the same filter to every writer of a keyspace, also after a layout change that keeps it. */
    UniqueKeyFilter getFilter(TableLayout table, int indexNumber) {
        UniqueKeyFilter filter = filters.computeIfAbsent(
                table.getIndex(indexNumber).keyspaceId(), _ -> new UniqueKeyFilter(this, table, indexNumber));
        filter.updateLayout(table, indexNumber);
        return filter;
    }

    /** Discards the filters of dropped indexes, and returns for how many more keys there is memory. */
    long computeFreeCapacity() {
        filters.forEach((keyspaceId, filter) -> {
            if (!filter.isCurrent()) {
                filters.remove(keyspaceId);
                filter.discardContents();
            }
        });
        long offHeapBytes = store.getKeyFilterBytes();
        return BloomFilter.computeCapacity(
                        offHeapBytes > 0 ? offHeapBytes : Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
                - filters.values().stream()
                        .mapToLong(UniqueKeyFilter::getCapacity)
                        .sum();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Ends the scans, and frees the memory of the filters in the background. */
    void close() {
        isClosed = true;
        if (!filters.isEmpty()) {
            BackgroundScheduler.createKeyScanner(() -> filters.values().forEach(UniqueKeyFilter::discardContents))
                    .start();
        }
    }
}
