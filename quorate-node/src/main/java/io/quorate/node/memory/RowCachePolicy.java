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

    /** Leaves room for the growth between two samples within the budget's tolerance of 15%. */
    private static final int MAX_PERCENT_WITH_WORKER = 110;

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

    /** Returns whether the node and its worker hold too much even with the smallest row cache. */
    boolean lacksMemoryForWorker(MemoryUsage usage) {
        long releasableBytes = Math.max(0, usage.rowCacheBytes() - MIN_LIMIT_BYTES);
        return usage.residentBytes() - releasableBytes > budgetBytes / 100 * MAX_PERCENT_WITH_WORKER;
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
