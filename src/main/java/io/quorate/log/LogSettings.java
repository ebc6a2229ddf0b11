package io.quorate.log;

/**
 * Sizes of the log on disk and in memory.
 *
 * @param segmentBytes the prewritten size of a segment file; a segment is larger only if one frame is
 * @param retentionBytes the total segment size above which the oldest segments should be trimmed
 * @param cacheBytes the payload size of the most recent durable entries that stay in memory
 */
public record LogSettings(int segmentBytes, long retentionBytes, int cacheBytes) {}
