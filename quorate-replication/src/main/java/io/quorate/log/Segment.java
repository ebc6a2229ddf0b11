package io.quorate.log;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** One use of a segment file, with a sparse map from log index to frame offset. Thread-safe. */
final class Segment {
    /** The newest segments keep their maps, and so do as many recently read ones. */
    static final int MAX_MAPPED_COUNT = 16;

    private static final int OFFSET_INTERVAL_BYTES = 128 << 10;

    private final Path path;
    private final long sequence;
    private final long salt;
    private final long firstIndex;
    private final TreeMap<Long, Long> offsetsByIndex = new TreeMap<>();
    private long highestRecordedOffset;
    private volatile long fileBytes;

    Segment(Path path, long salt, Frame.Header header) {
        this.path = path;
        this.salt = salt;
        this.sequence = header.sequence();
        this.firstIndex = header.firstIndex();
        measureFile();
    }

    /** Call it once the file has its final size. */
    void measureFile() {
        fileBytes = path.toFile().length();
    }

    long getFileBytes() {
        return fileBytes;
    }

    Path getPath() {
        return path;
    }

    long getSequence() {
        return sequence;
    }

    long getSalt() {
        return salt;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    /** Returns a number that grows with every byte written to the log, for the disk witness. */
    long getChangeCounter(long offset) {
        return (sequence << Integer.SIZE) + offset;
    }

    synchronized void recordFrame(long frameFirstIndex, long offset) {
        if (offset >= highestRecordedOffset + OFFSET_INTERVAL_BYTES) {
            offsetsByIndex.put(frameFirstIndex, offset);
            highestRecordedOffset = offset;
        }
    }

    /** Frees the map, which the next sequential read fills again. */
    synchronized void clearOffsets() {
        offsetsByIndex.clear();
        highestRecordedOffset = 0;
    }

    /** Returns the offset of a frame at or before the one that holds {@code index}. */
    synchronized long findOffset(long index) {
        Map.Entry<Long, Long> entry = offsetsByIndex.floorEntry(index);
        return entry == null ? 0 : entry.getValue();
    }
}
