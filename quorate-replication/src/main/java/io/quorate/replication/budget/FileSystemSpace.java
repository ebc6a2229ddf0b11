package io.quorate.replication.budget;

/**
 * The free space of one file system.
 *
 * @param reserveBytes the space that is kept for flushes, compactions and the log entries of deletions
 * @param compactionBytes the space that running compactions hold, and return when they end
 */
public record FileSystemSpace(long freeBytes, long reserveBytes, long compactionBytes) {
    private static final long MAX_RESERVE_BYTES = 16L << 30;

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

    /** docs/disk-space.md has examples of the reserve. */
    public static FileSystemSpace of(long freeBytes, long totalBytes, long minReserveBytes) {
        long compactionBytes = Math.clamp(totalBytes / 16, minReserveBytes, 4 * minReserveBytes);
        long reserveBytes = Math.clamp(totalBytes / 200, compactionBytes, MAX_RESERVE_BYTES);
        return new FileSystemSpace(freeBytes, Math.min(totalBytes / 3, reserveBytes));
    }

    /** Returns the distance from a threshold within which the threshold counts as almost reached. */
    long getMarginBytes() {
        return reserveBytes / 4;
    }

    /** Returns a negative number below {@code threshold}. A compaction may use a quarter of the reserve without stopping growth. */
    public long getBytesAbove(Threshold threshold) {
        long creditBytes = threshold == Threshold.GROWTH ? Math.min(compactionBytes, getMarginBytes()) : 0;
        return freeBytes + creditBytes - (long) (threshold.reserveFactor * reserveBytes);
    }

    public boolean isBelow(Threshold threshold) {
        return getBytesAbove(threshold) < 0;
    }
}
