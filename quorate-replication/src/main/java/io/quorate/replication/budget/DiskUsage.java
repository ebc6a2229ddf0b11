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
