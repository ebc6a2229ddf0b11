package io.quorate.sql.transaction;

import io.quorate.store.Store;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The filters of the unique secondary indexes in one epoch, which share a memory limit. Thread-safe. */
final class UniqueKeyFilters {
    /** All filters together may use this fraction of the heap. */
    private static final int HEAP_DIVISOR = 16;

    private record IndexVersion(long keyspaceId, long layoutVersion) {}

    final Store store;
    final LockTable locks;

    private final Map<IndexVersion, UniqueKeyFilter> filters = new ConcurrentHashMap<>();

    UniqueKeyFilters(Store store, LockTable locks) {
        this.store = store;
        this.locks = locks;
    }

    /** Returns the same filter to every writer of {@code table} for as long as that layout is current. */
    UniqueKeyFilter getFilter(TableLayout table, int indexNumber) {
        return filters.computeIfAbsent(
                new IndexVersion(table.getIndex(indexNumber).keyspaceId(), table.getVersion()),
                _ -> new UniqueKeyFilter(this, table, indexNumber));
    }

    /** Discards the filters of superseded layouts, and returns for how many more keys there is memory. */
    long computeFreeCapacity() {
        filters.values().removeIf(filter -> !filter.isCurrent());
        return BloomFilter.computeCapacity(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
                - filters.values().stream()
                        .mapToLong(UniqueKeyFilter::getCapacity)
                        .sum();
    }
}
