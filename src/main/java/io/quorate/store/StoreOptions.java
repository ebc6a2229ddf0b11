package io.quorate.store;

/**
 * The resources of a store.
 *
 * @param blockCacheBytes the cache for data, index and filter blocks
 * @param writeBufferBytes the budget for the memtables of all keyspaces
 * @param backgroundThreadCount the threads for flushes and compactions
 */
public record StoreOptions(long blockCacheBytes, long writeBufferBytes, int backgroundThreadCount) {
    public static final StoreOptions SMALL = new StoreOptions(16L << 20, 16L << 20, 2);
    public static final StoreOptions STANDARD = new StoreOptions(256L << 20, 256L << 20, 4);
}
