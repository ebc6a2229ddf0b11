package io.quorate.cluster;

import io.quorate.base.ByteSize;
import io.quorate.platform.NativeMemory;

/**
 * The resident memory that one node of the standard profile may use, and its division (journal/memory-budget.md). The
 * launcher and the node derive it from the same inputs.
 *
 * @param baseBytes the part of the budget that has a fixed division. The rest is left to the page cache while the table
 *     files fit in it, and otherwise to the row cache.
 */
public record NodeMemory(long budgetBytes, long baseBytes) {
    public static final long MIN_BUDGET_BYTES = 1L << 30;

    /** The limits of statements and transactions have their full size from this heap on. */
    private static final long FULL_HEAP_BYTES = 1L << 30;

    private static final long MAX_HEAP_BYTES = 4L << 30;
    private static final int LARGE_BUDGET_BYTES_PER_HEAP_BYTE = 8;

    /** Compiled code, class data, thread stacks, the collector's tables and network buffers. */
    private static final long JVM_OVERHEAD_BYTES = 320L << 20;

    private static final long MIN_WORKER_BYTES = 128L << 20;
    private static final long MAX_WORKER_BYTES = 512L << 20;

    private static final int ALLOCATOR_SLACK_PERCENT = 20;

    public NodeMemory(long budgetBytes) {
        this(budgetBytes, budgetBytes);
    }

    /** Throws an {@code IllegalArgumentException} that names the value and the expected one. */
    public static ByteSize parseBudget(String text, MemoryProfile profile) {
        if (profile == MemoryProfile.SMALL) {
            throw new IllegalArgumentException(
                    "'" + text + "', expected none, because memory_profile 'small' has fixed sizes");
        }
        ByteSize size = ByteSize.parse(text);
        if (size.byteCount() < MIN_BUDGET_BYTES) {
            throw new IllegalArgumentException("'" + text + "', expected at least " + new ByteSize(MIN_BUDGET_BYTES));
        }
        return size;
    }

    /** Returns the configured budget, or the node's share of this machine or control group. */
    public static NodeMemory forNode(NodeConfig node, ClusterConfig cluster) {
        ByteSize configured = cluster.nodeMemory();
        if (configured != null) {
            return new NodeMemory(configured.byteCount());
        }
        long hostNodeCount = cluster.listNodes().stream()
                .map(NodeConfig::peerAddress)
                .filter(node.peerAddress()::hasSameHost)
                .count();
        return forShare(NativeMemory.getMachineBytes() / Math.max(1, hostNodeCount));
    }

    /** The base is half of {@code shareBytes}, or three quarters if the heap needs that. */
    static NodeMemory forShare(long shareBytes) {
        return new NodeMemory(
                Math.max(shareBytes, MIN_BUDGET_BYTES),
                Math.max(shareBytes / 2, Math.clamp(shareBytes / 4 * 3, MIN_BUDGET_BYTES, 2 * FULL_HEAP_BYTES)));
    }

    public long getHeapBytes() {
        return Math.min(
                baseBytes / 2,
                Math.clamp(budgetBytes / LARGE_BUDGET_BYTES_PER_HEAP_BYTE, FULL_HEAP_BYTES, MAX_HEAP_BYTES));
    }

    /**
     * A collection pauses a node for about the same time at any size of the young generation, so a larger one makes the
     * pauses rarer. With a bare majority, each pause of any node delays all writes (journal/collection-pauses.md).
     */
    public long getYoungGenerationBytes() {
        return getHeapBytes() * 5 / 16;
    }

    /** The JVM touches all of this when it starts, so it has no more room for old objects than a heap of 1 GiB has. */
    public long getInitialHeapBytes() {
        return getYoungGenerationBytes() + Math.min(getHeapBytes(), FULL_HEAP_BYTES) * 5 / 16;
    }

    /** Returns the part for the worker process, which exists only during the build of a large table. */
    public long getWorkerBytes() {
        return Math.clamp(baseBytes / 12, MIN_WORKER_BYTES, MAX_WORKER_BYTES);
    }

    /** Returns the part that the C library's allocator may hold without using it. */
    public long getAllocatorSlackBytes() {
        return (baseBytes - Math.min(getHeapBytes(), FULL_HEAP_BYTES) - JVM_OVERHEAD_BYTES)
                * ALLOCATOR_SLACK_PERCENT
                / 100;
    }

    /** Returns the part for the memtables and the caches. */
    public long getStoreBytes() {
        return getNativeBytes() - getAllocatorSlackBytes();
    }

    private long getNativeBytes() {
        return baseBytes - getHeapBytes() - JVM_OVERHEAD_BYTES;
    }
}
