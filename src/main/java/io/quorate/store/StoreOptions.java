package io.quorate.store;

import io.quorate.platform.NativeMemory;

/**
 * The resources of a store.
 *
 * @param rowCacheBytes the cache for rows by primary key
 * @param blockCacheBytes the cache for data blocks
 * @param writeBufferBytes the budget for the memtables of all keyspaces
 * @param backgroundThreadCount the threads for flushes and compactions
 */
public record StoreOptions(long rowCacheBytes, long blockCacheBytes, long writeBufferBytes, int backgroundThreadCount) {
    private static final int MACHINE_BYTES_PER_ROW_CACHE_BYTE = 32;
    /** The kernel frees a killed process's memory before it closes its sockets, so more would delay a failover. */
    private static final long MAX_ROW_CACHE_BYTES = 2L << 30;

    public static final StoreOptions SMALL = new StoreOptions(2L << 20, 16L << 20, 16L << 20, 2);
    public static final StoreOptions STANDARD = new StoreOptions(
            Math.min(NativeMemory.getMachineBytes() / MACHINE_BYTES_PER_ROW_CACHE_BYTE, MAX_ROW_CACHE_BYTES),
            scaleToMachine(32, 256L << 20),
            scaleToMachine(16, 256L << 20),
            4);

    /**
     * The allocator can hold twice these sizes, and a small machine needs the rest as page cache
     * (journal/large-tables.md).
     */
    private static long scaleToMachine(int divisor, long maxBytes) {
        return Math.min(NativeMemory.getMachineBytes() / divisor, maxBytes);
    }
}
