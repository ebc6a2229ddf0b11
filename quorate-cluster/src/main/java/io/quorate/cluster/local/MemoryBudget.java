package io.quorate.cluster.local;

import io.quorate.base.OperationException;
import io.quorate.cluster.MemoryProfile;
import io.quorate.platform.AvailableMemory;
import io.quorate.platform.NativeMemory;

/** Decides how many nodes fit in {@code availableBytes} of memory, and in which profile. */
public record MemoryBudget(long availableBytes) {
    private static final long MEBIBYTE = 1 << 20;
    private static final long STANDARD_NODE_BYTES = 2048 * MEBIBYTE;
    /** An idle node with headroom for a light load. */
    private static final long SMALL_NODE_BYTES = 160 * MEBIBYTE;

    /** Returns the memory that is available now, within the limit of the enclosing container. */
    public static MemoryBudget measureMachine() {
        return new MemoryBudget(Math.min(NativeMemory.getMachineBytes(), new AvailableMemory().measureBytes()));
    }

    /** One group has the standard profile if its nodes can start in it, so that it behaves like a production group. */
    public MemoryProfile selectProfile(int groupCount) {
        long standardBytes = STANDARD_NODE_BYTES * groupCount * LocalTopology.NODES_PER_GROUP;
        long requiredBytes = groupCount == 1 ? standardBytes / 2 : standardBytes * 2;
        return requiredBytes <= availableBytes ? MemoryProfile.STANDARD : MemoryProfile.SMALL;
    }

    /** Refuses {@code nodeCount} more nodes if they would not fit even in the small profile. */
    public void requireCapacity(long nodeCount) {
        if (nodeCount * SMALL_NODE_BYTES > availableBytes) {
            throw OperationException.ofRefusal(
                    "cannot start %d nodes: required_memory=%d MiB, available_memory=%d MiB; at most %d groups fit on this machine"
                            .formatted(
                                    nodeCount,
                                    nodeCount * SMALL_NODE_BYTES / MEBIBYTE,
                                    availableBytes / MEBIBYTE,
                                    availableBytes / SMALL_NODE_BYTES / LocalTopology.NODES_PER_GROUP));
        }
    }
}
