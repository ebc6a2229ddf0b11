package io.quorate.log;

import io.quorate.replication.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads consecutive durable entries of one segment, through a file handle that lasts for one call. */
final class ChunkReader {
    /** {@code nextOffset} is that of a frame at or before the one with the entry that follows {@code entries}. */
    record Chunk(List<LogEntry> entries, long nextOffset) {}

    /** The entries from {@code fromIndex} to {@code toIndex} of {@code segment}, which start at or after {@code offset}. */
    record Range(Segment segment, long offset, long fromIndex, long toIndex) {}

    /** Learns where the frames of a segment start. */
    interface FrameListener {
        void onFrame(long firstIndex, long offset);
    }

    private ChunkReader() {}

    /** Returns the index of the segment that holds the entry at {@code logIndex}, or -1 if it has been trimmed. */
    static int findSegment(List<Segment> segments, long logIndex) {
        int segmentIndex = segments.size() - 1;
        while (segmentIndex >= 0 && segments.get(segmentIndex).getFirstIndex() > logIndex) {
            segmentIndex--;
        }
        return segmentIndex;
    }

    /** Returns {@code lastIndex}, unless the next segment supersedes that entry of the one at {@code segmentIndex}. */
    static long limitToSegment(List<Segment> segments, int segmentIndex, long lastIndex) {
        return segmentIndex + 1 < segments.size()
                ? Math.min(lastIndex, segments.get(segmentIndex + 1).getFirstIndex() - 1)
                : lastIndex;
    }

    /** Stops after the frame that brings the entries to {@code maxBytes}, or before one above {@code maxFrameBytes}. A file that is reused fails the salt check. */
    static Chunk readChunk(FileOpener opener, Range range, int maxBytes, int maxFrameBytes, FrameListener listener)
            throws IOException {
        Segment segment = range.segment();
        List<LogEntry> chunk = new ArrayList<>();
        long byteCount = 0;
        long offset = range.offset();
        try (SegmentReader reader = new SegmentReader(opener, segment.getPath())) {
            while (range.fromIndex() + chunk.size() <= range.toIndex() && (chunk.isEmpty() || byteCount < maxBytes)) {
                if (reader.readBodySize(offset) > maxFrameBytes) {
                    break;
                }
                SegmentReader.StoredFrame stored = reader.readFrame(offset, segment.getSalt());
                if (stored == null) {
                    throw new IOException("invalid log frame: path=%s, offset=%d".formatted(segment.getPath(), offset));
                }
                if (stored.frame() instanceof Frame.Entries(List<LogEntry> entries) && !entries.isEmpty()) {
                    listener.onFrame(entries.getFirst().index(), offset);
                    for (LogEntry entry : entries) {
                        if (entry.index() == range.fromIndex() + chunk.size() && entry.index() <= range.toIndex()) {
                            chunk.add(entry);
                            byteCount += EntryLists.measureBytes(entry);
                        }
                    }
                    if (entries.getLast().index() > range.toIndex()) {
                        break;
                    }
                }
                offset = stored.endOffset();
            }
        }
        return new Chunk(chunk, offset);
    }
}
