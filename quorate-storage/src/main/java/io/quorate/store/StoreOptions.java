package io.quorate.store;

/**
 * The resources of a store, and the shape of its trees.
 *
 * @param rowCacheBytes the cache for rows by primary key
 * @param blockCacheBytes the cache for data, index and filter blocks
 * @param writeBufferBytes the budget for the memtables of all keyspaces
 * @param backgroundThreadCount the threads for flushes and compactions
 * @param memtableBytes the size at which one keyspace's memtable starts a flush
 * @param fileBytes the size of the table files that compactions write
 * @param baseLevelBytes the largest target size of the level below level 0
 * @param keyFilterBytes the memory outside the heap for the filters of unique keys, or 0
 * @param lookupCacheBytes the cache for the index, filter and data blocks of {@link Lookup}s. It is filled only while they
 *     bypass the page cache, whose share of the memory it then takes.
 */
public record StoreOptions(
        long rowCacheBytes,
        long blockCacheBytes,
        long writeBufferBytes,
        int backgroundThreadCount,
        long memtableBytes,
        long fileBytes,
        long baseLevelBytes,
        long keyFilterBytes,
        long lookupCacheBytes) {
    private static final long MAX_WRITE_BUFFER_BYTES = 256L << 20;

    /** The kernel frees a killed process's memory before it closes its sockets, so only a table that does not fit gets more. */
    private static final long MAX_ROW_CACHE_BYTES = 2L << 30;

    /** Index blocks need the block cache, so the row cache gets the larger share only of what exceeds this. */
    private static final long PREFERRED_BLOCK_CACHE_BYTES = 256L << 20;

    /** The block cache cedes this much to the lookup cache, which replaces it whenever memory is scarce. */
    private static final long LOOKUP_SHARE_BYTES = 128L << 20;

    private static final long MIN_BLOCK_CACHE_BYTES = 48L << 20;

    /** Twice the share of indexes and filters in the files of the main job's table. */
    private static final int MAX_INDEX_PERCENT = 1;

    /** Twice what the filters may use of the heap. */
    private static final long MIN_KEY_FILTER_BYTES = 128L << 20;

    /** With fewer, the files of a bulk load wait behind other compactions to be moved (journal/compaction-cost.md). */
    private static final int BACKGROUND_THREAD_COUNT = 7;

    public static final StoreOptions SMALL = new StoreOptions(2L << 20, 16L << 20, 16L << 20, 2, 0);

    /** The sizes of files and levels follow the memtables, or level 0 would fill up during one compaction. */
    public StoreOptions(
            long rowCacheBytes,
            long blockCacheBytes,
            long writeBufferBytes,
            int backgroundThreadCount,
            long keyFilterBytes) {
        this(
                rowCacheBytes,
                blockCacheBytes,
                writeBufferBytes,
                backgroundThreadCount,
                writeBufferBytes / 4,
                writeBufferBytes / 4,
                writeBufferBytes,
                keyFilterBytes,
                blockCacheBytes / 2);
    }

    /** Divides {@code memoryBytes} among the memtables and the caches. */
    public static StoreOptions forMemory(long memoryBytes) {
        long writeBufferBytes = Math.min(memoryBytes / 3, MAX_WRITE_BUFFER_BYTES);
        long cacheBytes = memoryBytes - writeBufferBytes;
        long rowCacheBytes = Math.min(
                Math.max(cacheBytes / 4, (cacheBytes - PREFERRED_BLOCK_CACHE_BYTES) * 2 / 3), MAX_ROW_CACHE_BYTES);
        long spareBytes = (cacheBytes - rowCacheBytes - PREFERRED_BLOCK_CACHE_BYTES) / 4;
        long keyFilterBytes = spareBytes < MIN_KEY_FILTER_BYTES ? 0 : spareBytes;
        long blockBytes = cacheBytes - rowCacheBytes - keyFilterBytes;
        return new StoreOptions(
                rowCacheBytes,
                Math.max(Math.min(blockBytes, MIN_BLOCK_CACHE_BYTES), blockBytes - LOOKUP_SHARE_BYTES),
                writeBufferBytes,
                BACKGROUND_THREAD_COUNT,
                writeBufferBytes / 4,
                writeBufferBytes / 4,
                writeBufferBytes,
                keyFilterBytes,
                blockBytes / 2);
    }

    /**
     * Limits the block cache to what the indexes and filters of a full file system need. The page cache holds data blocks
     * without the page faults that a growing block cache takes on request threads (journal/memory-budget.md).
     */
    public StoreOptions limitBlockCache(long fileSystemBytes) {
        return new StoreOptions(
                rowCacheBytes,
                Math.min(
                        blockCacheBytes,
                        Math.max(PREFERRED_BLOCK_CACHE_BYTES, fileSystemBytes / 100 * MAX_INDEX_PERCENT)),
                writeBufferBytes,
                backgroundThreadCount,
                memtableBytes,
                fileBytes,
                baseLevelBytes,
                keyFilterBytes,
                lookupCacheBytes);
    }

    /** Returns the heap that the keys of unflushed writes may use while there are {@link Lookup}s. */
    public long getUnflushedKeyBytes() {
        return writeBufferBytes / 3;
    }

    public StoreOptions withRowCacheBytes(long newRowCacheBytes) {
        return new StoreOptions(
                newRowCacheBytes,
                blockCacheBytes,
                writeBufferBytes,
                backgroundThreadCount,
                memtableBytes,
                fileBytes,
                baseLevelBytes,
                keyFilterBytes,
                lookupCacheBytes);
    }

    /** For scale models: divides the memtables, files and levels. RocksDB raises a memtable to at least 64 KiB. */
    public StoreOptions divideTreeSizes(int divisor) {
        return new StoreOptions(
                rowCacheBytes,
                blockCacheBytes,
                writeBufferBytes / divisor,
                backgroundThreadCount,
                memtableBytes / divisor,
                fileBytes / divisor,
                baseLevelBytes / divisor,
                keyFilterBytes,
                lookupCacheBytes);
    }
}
