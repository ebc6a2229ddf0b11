package io.quorate.replication.budget;

/**
 * The free space of one file system.
 *
 * @param reserveBytes the space that is kept for flushes, compactions and the log entries of deletions
 * @param compactionBytes the space that running compactions hold, and return when they end
 */
public record FileSystemSpace(long freeBytes, long reserveBytes, long compactionBytes) {
    private static final long MAX_RESERVE_BYTES = 16L << 30;

    /** Covers a flush of 256 MiB and, almost twice, a compaction of ten files of 64 MiB (journal/disk-budget.md). */
    private static final long BOUNDED_COMPACTION_RESERVE_BYTES = 1536L << 20;

    /** The uses of space in the order in which they end, each with the free space, in reserves, at which it does. */
    public enum Threshold {
        RETENTION(2),
        BUILD_PROGRESS(1.5),
        BUILD_FILES(1.25),
        GROWTH(1),
        REPLICATION(0.5),
        DELETIONS(0.25);

        private final double reserveFactor;

        Threshold(double reserveFactor) {
            this.reserveFactor = reserveFactor;
        }
    }

    public FileSystemSpace(long freeBytes, long reserveBytes) {
        this(freeBytes, reserveBytes, 0);
    }

    /**
     * Derives the reserve; docs/operations/disk-space.md has examples.
     *
     * @param level0CompactionBytes the input of the largest compaction of level 0, whose size no option bounds
     */
    public static FileSystemSpace of(
            long freeBytes, long totalBytes, long minReserveBytes, long level0CompactionBytes) {
        // A compaction may use three quarters of the reserve, and level 0 grows between two measurements.
        long requiredBytes = Math.max(BOUNDED_COMPACTION_RESERVE_BYTES, level0CompactionBytes * 3 / 2);
        long compactionBytes =
                Math.clamp(Math.min(totalBytes / 16, requiredBytes), minReserveBytes, 4 * minReserveBytes);
        long reserveBytes = Math.clamp(totalBytes / 200, compactionBytes, MAX_RESERVE_BYTES);
        return new FileSystemSpace(freeBytes, Math.min(totalBytes / 3, reserveBytes));
    }

    /** Returns the distance from a threshold within which the threshold counts as almost reached. */
    long getMarginBytes() {
        return reserveBytes / 4;
    }

    /**
     * Returns a negative number below {@code threshold}. A compaction may use a quarter of the reserve without stopping
     * growth or deleting a build.
     */
    public long getBytesAbove(Threshold threshold) {
        boolean hasCredit = threshold == Threshold.GROWTH || threshold == Threshold.BUILD_FILES;
        long creditBytes = hasCredit ? Math.min(compactionBytes, getMarginBytes()) : 0;
        return freeBytes + creditBytes - (long) (threshold.reserveFactor * reserveBytes);
    }

    public boolean isBelow(Threshold threshold) {
        return getBytesAbove(threshold) < 0;
    }
}
