package io.quorate.log;

import io.quorate.replication.LogEntry;
import java.util.List;

/** The checksummed unit of a segment. */
sealed interface Frame {
    /**
     * The first frame. The segment supersedes the entries from {@code firstIndex} on in every older segment.
     *
     * @param sequence orders the segments of a log; file names do not, so that reusing a file changes no metadata
     * @param previousSequence the segment that holds the entry before {@code firstIndex}, or 0 if there is none
     * @param controlEntries the retained entries below {@code firstIndex} that are not DATA, so that a starting node
     *     need not read segments that it has applied
     */
    record Header(long sequence, long previousSequence, long firstIndex, List<LogEntry> controlEntries)
            implements Frame {}

    /** Consecutive entries. */
    record Entries(List<LogEntry> entries) implements Frame {}

    /** States that the header of a newer segment is durable, so the loss of that segment is detected. */
    record End() implements Frame {}
}
