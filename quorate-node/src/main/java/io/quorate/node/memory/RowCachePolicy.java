package io.quorate.node.memory;

/**
 * Gives the row cache the memory that the rest of the node leaves free (journal/memory-budget.md). While the table files
 * fit in that memory, the row cache keeps its base size, and the page cache holds them. Not thread-safe.
 */
final class RowCachePolicy {
    static final long MIN_LIMIT_BYTES = 16L << 20;

    /** A lower limit drops rows, so small changes of the other parts must not move it. */
    private static final long STEP_BYTES = 16L << 20;

    /** The share of the budget that the node may hold from a growth of its heap until the next sample. */
    private static final int PEAK_PERCENT = 108;

    private final long budgetBytes;
    private final long baseBytes;
    private long allowedBytes;
    private boolean areFilesCached = true;

    RowCachePolicy(long budgetBytes, long baseBytes) {
        this.budgetBytes = budgetBytes;
        this.baseBytes = baseBytes;
    }

    /** Returns whether the node holds too much already, before any growth. */
    boolean isExceeded(MemoryUsage usage) {
        return usage.residentBytes() > budgetBytes || usage.availableBytes() < 0;
    }

    long updateLimit(MemoryUsage usage) {
        // The heap grows during a pause, in which nothing can shrink, so its maximum is reserved.
        long freeBytes = Math.min(
                        budgetBytes - usage.residentBytes(),
                        Math.min(budgetBytes / 100 * PEAK_PERCENT - usage.residentBytes(), usage.availableBytes())
                                - usage.unusedHeapBytes())
                - usage.unusedWorkerBytes();
        long maxBytes = usage.rowCacheBytes() + freeBytes;
        if (maxBytes < allowedBytes || maxBytes > allowedBytes + 2 * STEP_BYTES) {
            allowedBytes = maxBytes - STEP_BYTES;
        }
        long pageCacheBytes = allowedBytes - baseBytes;
        areFilesCached = usage.tableBytes() <= (areFilesCached ? pageCacheBytes : pageCacheBytes / 4 * 3);
        return Math.max(MIN_LIMIT_BYTES, areFilesCached ? baseBytes : allowedBytes);
    }
}
