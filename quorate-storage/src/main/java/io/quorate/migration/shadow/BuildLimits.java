package io.quorate.migration.shadow;

import io.quorate.migration.sort.MergeLimits;
import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.NativeMemory;
import java.util.List;

/**
 * The sizes that bound the memory of a build, its pauses of apply, and the work that a restart repeats.
 *
 * @param minTaskBytes the least data for which a key range is divided between tasks
 * @param maxFileBytes the size at which a task starts another table file
 * @param sortBufferBytes the index entries that one worker sorts in memory
 * @param mergeFanIn the most sorted runs that one task reads
 * @param maxDrainEntries the most delta entries that the apply thread copies between two batches
 * @param maxTaskSuspects the most suspects that a task holds in memory and in the manifest
 * @param maxConflicts the number of conflicts at which the build waits for their resolution
 * @param maxCachedBytes the size of all tables and the shadow table above which the build bypasses the page cache
 */
record BuildLimits(
        long minTaskBytes,
        long maxFileBytes,
        long sortBufferBytes,
        int mergeFanIn,
        int maxDrainEntries,
        int maxTaskSuspects,
        int maxConflicts,
        long maxCachedBytes) {
    private static final long MIB = 1 << 20;

    // Ten tasks can be open at once, and a restart should repeat at most 1% of the work. The scan is three fifths
    // of that, and one merge at most a third.
    private static final int TARGET_TASK_COUNT = 600;
    private static final int MIN_MERGE_TASK_COUNT = 333;

    private static final int MAX_MERGE_TASK_GROWTH = 4;
    /** The bytes of sorted runs whose merge costs as much as one row of the operator's limit. */
    private static final int MERGED_BYTES_PER_LIMITED_ROW = 100;

    static BuildLimits createDefault(int workerCount) {
        long sortBufferBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 12 / workerCount, MIB / 2, 24 * MIB);
        return new BuildLimits(
                4 * MIB, 64 * MIB, sortBufferBytes, 2048, 512, 1000, 10_000, NativeMemory.getMachineBytes() / 2);
    }

    /** Returns the most unflushed changes, or backlog, that the input of a task holds in memory. */
    int getMaxChangeBytes() {
        return (int) (sortBufferBytes / 2);
    }

    /** A merge reuses the memory of the sort buffers, whose arrays take up to twice the size of their entries. */
    MergeLimits getMergeLimits(long taskBytes, long maxTaskBytes) {
        return new MergeLimits(
                2 * sortBufferBytes, mergeFanIn, taskBytes, Math.min(maxTaskBytes, MAX_MERGE_TASK_GROWTH * taskBytes));
    }

    /** Returns the size at which the open tasks of a merge are 1% of the work, or about a second each if that is more. */
    long getMaxMergeTaskBytes(List<SortedRun> runs, long maxRowsPerSecond) {
        long minBytes = MAX_MERGE_TASK_GROWTH * minTaskBytes;
        if (maxRowsPerSecond > 0 && maxRowsPerSecond < minBytes / MERGED_BYTES_PER_LIMITED_ROW) {
            minBytes = maxRowsPerSecond * MERGED_BYTES_PER_LIMITED_ROW;
        }
        return Math.max(minBytes, runs.stream().mapToLong(SortedRun::dataBytes).sum() / MIN_MERGE_TASK_COUNT);
    }

    /** Returns the size of the key ranges for a table of {@code totalBytes}. */
    long getTaskBytes(long totalBytes) {
        return Math.clamp(totalBytes / TARGET_TASK_COUNT, minTaskBytes, Math.max(minTaskBytes, maxFileBytes / 2));
    }
}
