package io.quorate.log;

/**
 * Sizes of the log on disk and in memory.
 *
 * @param segmentBytes the prewritten size of a segment file; a segment is larger only if one frame is
 * @param retentionBytes the least default budget for the log that absent members need, and the least disk reserve
 * @param replayBytes the log size after which the tables should be flushed, which bounds the duration of a restart
 * @param cacheBytes the payload size of the most recent durable entries that stay in memory
 */
public record LogSettings(int segmentBytes, long retentionBytes, long replayBytes, int cacheBytes) {
    public static final LogSettings SMALL = new LogSettings(4 << 20, 128 << 20, 32 << 20, 1 << 20);
    public static final LogSettings STANDARD = new LogSettings(16 << 20, 1 << 30, 96 << 20, 2 << 20);

    /** Returns false for the small profile, whose nodes share a disk with many others. */
    public boolean scalesWithDisk() {
        return retentionBytes >= STANDARD.retentionBytes;
    }
}
