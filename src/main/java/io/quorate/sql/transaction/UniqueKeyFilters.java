package io.quorate.sql.transaction;

import io.quorate.store.Store;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The filters of the unique secondary indexes in one epoch, which share a memory limit. Thread-safe. */
final class UniqueKeyFilters {
    /** All filters together may use this fraction of the heap. */
    private static final int HEAP_DIVISOR = 16;

    final Store store;
    final LockTable locks;

    private final Map<Long, UniqueKeyFilter> filters = new ConcurrentHashMap<>();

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
        filters.values().removeIf(filter -> !filter.isCurrent());
        return BloomFilter.computeCapacity(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
                - filters.values().stream()
                        .mapToLong(UniqueKeyFilter::getCapacity)
                        .sum();
    }
}
