package io.quorate.cluster;

import io.quorate.base.ByteSize;
import io.quorate.platform.NativeMemory;

/**
 * The resident memory that one node of the standard profile may use, and its division (journal/memory-budget.md). The
 * launcher and the node derive it from the same inputs.
 */
public record NodeMemory(long budgetBytes) {
    public static final long MIN_BUDGET_BYTES = 1L << 30;

    private static final long MAX_HEAP_BYTES = 1L << 30;

    /** Compiled code, class data, thread stacks, the collector's tables and network buffers. */
    private static final long JVM_OVERHEAD_BYTES = 320L << 20;

    private static final long MIN_WORKER_BYTES = 128L << 20;
    private static final long MAX_WORKER_BYTES = 512L << 20;

    private static final int ALLOCATOR_SLACK_PERCENT = 20;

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

    /** Returns the configured budget, or a part of the node's share of this machine or control group. */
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

    /** Leaves half of {@code shareBytes} to the page cache, or a quarter if the heap needs the rest. */
    static NodeMemory forShare(long shareBytes) {
        return new NodeMemory(
                Math.max(shareBytes / 2, Math.clamp(shareBytes / 4 * 3, MIN_BUDGET_BYTES, 2 * MAX_HEAP_BYTES)));
    }

    public long getHeapBytes() {
        return Math.min(budgetBytes / 2, MAX_HEAP_BYTES);
    }

    /** Returns the part for the worker process, which exists only during the build of a large table. */
    public long getWorkerBytes() {
        return Math.clamp(budgetBytes / 12, MIN_WORKER_BYTES, MAX_WORKER_BYTES);
    }

    /** Returns the part that the C library's allocator may hold without using it. */
    public long getAllocatorSlackBytes() {
        return getNativeBytes() * ALLOCATOR_SLACK_PERCENT / 100;
    }

    /** Returns the part for the memtables and the caches. */
    public long getStoreBytes() {
        return getNativeBytes() - getAllocatorSlackBytes();
    }

    private long getNativeBytes() {
        return budgetBytes - getHeapBytes() - JVM_OVERHEAD_BYTES;
    }
}
