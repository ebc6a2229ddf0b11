package io.quorate.platform;

/**
 * Keeps the asynchronous reads of all threads within half of the device's queue. A full queue would block the event
 * loops in {@code io_submit}, and the log's fsyncs would wait behind it (journal/disk-stalls.md). Thread-safe.
 */
public final class ReadDepthLimit {
    private static final int DEFAULT_QUEUE_CAPACITY = 256;

    /** Each reader may always have this many, so only its own completions need to wake it. */
    static final int MIN_READER_DEPTH = 2;

    public static final ReadDepthLimit PROCESS = new ReadDepthLimit(DEFAULT_QUEUE_CAPACITY);

    private int maxDepth;
    private int totalDepth;
    private int busyReaderCount;

    ReadDepthLimit(int queueCapacity) {
        setQueueCapacity(queueCapacity);
    }

    public synchronized void setQueueCapacity(int requestCount) {
        maxDepth = Math.max(MIN_READER_DEPTH, requestCount / 2);
    }

    /** Returns how many of {@code requestedCount} more reads a reader with {@code readerDepth} in flight may submit. */
    synchronized int acquireReads(int readerDepth, int requestedCount) {
        int readerCount = readerDepth == 0 ? busyReaderCount + 1 : busyReaderCount;
        int sharedCount = Math.min(maxDepth / readerCount - readerDepth, maxDepth - totalDepth);
        int grantedCount = Math.clamp(Math.max(sharedCount, MIN_READER_DEPTH - readerDepth), 0, requestedCount);
        if (grantedCount > 0) {
            totalDepth += grantedCount;
            busyReaderCount = readerCount;
        }
        return grantedCount;
    }

    /** Returns {@code releasedCount} reads of a reader that then has {@code remainingDepth} in flight. */
    synchronized void releaseReads(int releasedCount, int remainingDepth) {
        totalDepth -= releasedCount;
        if (releasedCount > 0 && remainingDepth == 0) {
            busyReaderCount--;
        }
    }
}
