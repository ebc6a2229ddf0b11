package io.quorate.migration.shadow;

import io.quorate.migration.sort.MergeLimits;

/**
 * The sizes that bound the memory of a build and the work that a restart repeats.
 *
 * @param minTaskBytes the least data for which a key range is divided between tasks
 * @param maxFileBytes the size at which a task starts another table file
 * @param sortBufferBytes the index entries that one worker sorts in memory
 * @param mergeFanIn the most sorted runs that one task reads
 * @param maxDrainEntries the largest delta that the apply thread copies instead of a catch-up round
 * @param maxSnapshotVerificationBytes the largest table that is verified on a snapshot, which a restart discards,
 *     instead of a checkpoint, which costs a flush
 * @param maxConflicts the capacity of the conflict set
 */
record BuildLimits(
        long minTaskBytes,
        long maxFileBytes,
        long sortBufferBytes,
        int mergeFanIn,
        long maxDrainEntries,
        long maxSnapshotVerificationBytes,
        int maxConflicts) {
    private static final long MIB = 1 << 20;
    private static final int TARGET_TASK_COUNT = 32;

    static BuildLimits createDefault(int workerCount) {
        long sortBufferBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 12 / workerCount, MIB / 2, 24 * MIB);
        return new BuildLimits(MIB, 64 * MIB, sortBufferBytes, 2048, 8192, 32 * MIB, 10_000);
    }

    /** A merge reuses the memory of the sort buffers, whose arrays take up to twice the size of their entries. */
    MergeLimits getMergeLimits(long taskBytes) {
        return new MergeLimits(2 * sortBufferBytes, mergeFanIn, taskBytes);
    }

    /** Returns the size of the key ranges for a keyspace of {@code totalBytes}. */
    long getTaskBytes(long totalBytes) {
        return Math.clamp(totalBytes / TARGET_TASK_COUNT, minTaskBytes, Math.max(minTaskBytes, maxFileBytes / 2));
    }
}
