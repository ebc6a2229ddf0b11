package io.quorate.replication.budget;

import org.jspecify.annotations.Nullable;

/**
 * A node's measurement of its storage.
 *
 * @param separateLogSpace null if the log is on the file system of the tables
 * @param minLogBytes the log that is kept although no member needs it, while space allows
 * @param maxLogBytes the limit of the log that is kept for other members
 */
public record DiskUsage(
        FileSystemSpace tableSpace,
        @Nullable FileSystemSpace separateLogSpace,

        RetainedLog log,
        long minLogBytes,
        long maxLogBytes) {
    /** The free space, in reserves, that the log of readers leaves beyond what the log of absent members does. */
    private static final int READER_RESERVE_COUNT = 2;

    /** See {@link FileSystemSpace#compactionBytes}. */
    public DiskUsage withCompactionBytes(long byteCount) {
        return new DiskUsage(
                new FileSystemSpace(tableSpace.freeBytes(), tableSpace.reserveBytes(), byteCount),
                separateLogSpace,
                log,
                minLogBytes,
                maxLogBytes);
    }

    public FileSystemSpace getLogSpace() {
        return separateLogSpace == null ? tableSpace : separateLogSpace;
    }

    /**
     * Returns the size up to which the log is kept for readers. It ends well before the free space limits a build, a
     * compaction or a write, so the log shrinks ahead of them.
     */
    public long getReaderLogBytes() {
        FileSystemSpace space = getLogSpace();
        long spareBytes =
                space.getBytesAbove(FileSystemSpace.Threshold.RETENTION) - READER_RESERVE_COUNT * space.reserveBytes();
        return Math.clamp(log.getSizeBytes() + spareBytes, 0, maxLogBytes);
    }

    /** Returns the file system that has less space above {@code threshold}. */
    public FileSystemSpace findFullest(FileSystemSpace.Threshold threshold) {
        return getLogSpace().getBytesAbove(threshold) < tableSpace.getBytesAbove(threshold)
                ? getLogSpace()
                : tableSpace;
    }

    /** Returns the space for table files above {@code threshold}, once the log that is kept for peers is released. */
    public long getTableBytesAbove(FileSystemSpace.Threshold threshold) {
        long releasableBytes = separateLogSpace == null ? Math.max(0, log.getSizeBytes() - minLogBytes) : 0;
        return tableSpace.getBytesAbove(threshold) + releasableBytes;
    }
}
