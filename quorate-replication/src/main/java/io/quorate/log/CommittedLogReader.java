package io.quorate.log;

import io.quorate.replication.LogEntry;
import io.quorate.replication.MalformedDataException;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed entries of a node's log in order, on the caller's thread. It uses neither the replication thread
 * nor its caches, and keeps no file open between calls, so a slow reader delays nothing and holds no disk space. One
 * thread at a time may use it.
 */
public final class CommittedLogReader {
    /** The log no longer has the next entry, because it was trimmed or replaced by a snapshot. */
    public static final class EntryTrimmedException extends IOException {
        private static final long serialVersionUID = 1;

        EntryTrimmedException(long index, long baseIndex) {
            super("cannot read log index=%d: the log is trimmed through index=%d"
                    .formatted(index, Math.max(index, baseIndex)));
        }
    }

    /** The next entry, or one that the reader must pass, exceeds the caller's limit. The position is unchanged. */
    public static final class EntryTooLargeException extends IOException {
        private static final long serialVersionUID = 1;

        EntryTooLargeException(long index, int maxEntryBytes) {
            super("cannot read log index=%d within max_entry_bytes=%d".formatted(index, maxEntryBytes));
        }
    }

    private final LogFiles files;
    private final LongSupplier readableIndex;
    private long nextIndex;
    private @Nullable Segment currentSegment;
    private long currentOffset;

    /** The files must hold the committed entries up to {@code readableIndex}, unless they are trimmed. */
    CommittedLogReader(LogFiles files, LongSupplier readableIndex, long firstIndex) {
        this.files = files;
        this.readableIndex = readableIndex;
        nextIndex = firstIndex;
    }

    /** Returns the last index that is trimmed from the log. */
    public long getBaseIndex() {
        return files.getBaseIndex();
    }

    public long getNextIndex() {
        return nextIndex;
    }

    /**
     * Returns the next entries up to {@code lastIndex}, about {@code maxBytes} of them. The list is empty until the next
     * one is both committed and on this node's disk. Blocks.
     *
     * @throws EntryTrimmedException if the log no longer has the next entry
     * @throws IOException if a file is unreadable or damaged; the position is then unchanged
     */
    public List<LogEntry> readEntries(long lastIndex, int maxBytes) throws IOException {
        return readEntries(lastIndex, maxBytes, Integer.MAX_VALUE);
    }

    /** Like {@link #readEntries(long, int)}, but throws {@link EntryTooLargeException} instead of loading a larger entry. */
    public List<LogEntry> readEntries(long lastIndex, int maxBytes, int maxEntryBytes) throws IOException {
        // Read before the segments, which therefore reflect every truncation at or below this index.
        long toIndex = Math.min(lastIndex, readableIndex.getAsLong());
        List<Segment> segments = files.getChain().getSegments();
        checkRetained();
        if (nextIndex > toIndex) {
            return List.of();
        }
        int segmentIndex = ChunkReader.findSegment(segments, nextIndex);
        if (segmentIndex < 0) {
            throw new EntryTrimmedException(nextIndex, files.getBaseIndex());
        }
        Segment segment = segments.get(segmentIndex);
        ChunkReader.Chunk chunk = readChunk(
                new ChunkReader.Range(
                        segment,
                        segment.equals(currentSegment) ? currentOffset : segment.findOffset(nextIndex),
                        nextIndex,
                        ChunkReader.limitToSegment(segments, segmentIndex, toIndex)),
                maxBytes,
                maxEntryBytes);
        if (chunk.entries().isEmpty()) {
            throw new EntryTooLargeException(nextIndex, maxEntryBytes);
        }
        currentSegment = segment;
        currentOffset = chunk.nextOffset();
        nextIndex += chunk.entries().size();
        return chunk.entries();
    }

    /** The oldest segment can still have entries up to the base, which nothing shows to be the committed ones. */
    private void checkRetained() throws EntryTrimmedException {
        long baseIndex = files.getBaseIndex();
        if (nextIndex <= baseIndex) {
            throw new EntryTrimmedException(nextIndex, baseIndex);
        }
    }

    private ChunkReader.Chunk readChunk(ChunkReader.Range range, int maxBytes, int maxEntryBytes) throws IOException {
        try {
            return ChunkReader.readChunk(files.getSegmentOpener(), range, maxBytes, maxEntryBytes, (_, _) -> {});
        } catch (IOException | MalformedDataException e) {
            // A segment leaves the chain before its file is reused or deleted.
            if (!files.getChain().getSegments().contains(range.segment())) {
                throw new EntryTrimmedException(nextIndex, files.getBaseIndex());
            }
            throw new IOException("cannot read log index=%d: %s".formatted(nextIndex, e.getMessage()), e);
        }
    }
}
