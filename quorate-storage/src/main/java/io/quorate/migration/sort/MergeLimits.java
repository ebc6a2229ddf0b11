package io.quorate.migration.sort;

import java.util.List;

/**
 * The limits of one merge task.
 *
 * @param memoryBytes the memory for the current frame and entry of each run
 * @param maxFanIn the most runs that the task reads
 * @param taskBytes the size of the task's input
 * @param maxTaskBytes the size up to which a task that reads many runs grows; it overrides a larger {@code taskBytes}
 */
public record MergeLimits(long memoryBytes, int maxFanIn, long taskBytes, long maxTaskBytes) {
    /** A task also reads the index of each run, and about one frame outside its range. */
    private static final int MIN_BYTES_PER_RUN = 6 * RunWriter.FRAME_BYTES;

    /** Returns how many of {@code runs} one task may read. */
    int getFanIn(List<SortedRun> runs) {
        long frameBytes = runs.stream().mapToLong(SortedRun::maxFrameBytes).reduce(RunWriter.FRAME_BYTES, Math::max);
        // A frame exceeds FRAME_BYTES by a part of its last entry.
        long entryBytes = frameBytes - RunWriter.FRAME_BYTES;
        return Math.clamp(memoryBytes / (frameBytes + entryBytes), 2, maxFanIn);
    }

    /** Returns the size of a task that reads {@code runCount} runs. */
    long getTaskBytes(int runCount) {
        return Math.min(Math.max((long) runCount * MIN_BYTES_PER_RUN, taskBytes), maxTaskBytes);
    }
}
