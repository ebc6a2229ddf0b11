package io.quorate.log;

import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.replication.MalformedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the retained segments and the end of the log in a directory, without changing it. */
final class LogScan {
    private record FoundSegment(Segment segment, Frame.Header header, long firstFrameOffset) {}

    private final FileOpener opener;
    private final Set<Path> unusedFiles;
    private final List<Path> tornFiles = new ArrayList<>();
    private final List<Segment> segments = new ArrayList<>();
    private final List<LogEntry> controlEntries = new ArrayList<>();
    private long highestSequence;
    private long lastIndex;
    private long endOffset;
    private long syncedOffset;
    private boolean appendable;
    private @Nullable String damage;

    /**
     * Reads every header, and those of the last {@code maxScannedCount} segments that hold entries above {@code
     * appliedIndex}. Older segments are validated when apply or a peer needs them.
     */
    LogScan(FileOpener opener, Path directory, long baseIndex, long appliedIndex, int maxScannedCount)
            throws IOException {
        this.opener = opener;
        unusedFiles = new LinkedHashSet<>(SegmentPool.listFiles(directory));
        lastIndex = baseIndex;
        List<FoundSegment> chain = findChain(baseIndex);
        tornFiles.forEach(unusedFiles::remove);
        for (int segmentIndex = 0; segmentIndex < chain.size() && damage == null; segmentIndex++) {
            FoundSegment found = chain.get(segmentIndex);
            segments.add(found.segment());
            unusedFiles.remove(found.segment().getPath());
            long nextFirstIndex = segmentIndex + 1 < chain.size()
                    ? chain.get(segmentIndex + 1).header().firstIndex()
                    : Long.MAX_VALUE;
            if (nextFirstIndex > appliedIndex + 1 && chain.size() - segmentIndex <= maxScannedCount) {
                scanSegment(found, nextFirstIndex);
            }
            if (chain.size() - segmentIndex > Segment.MAX_MAPPED_COUNT) {
                found.segment().clearOffsets();
            }
        }
        controlEntries.removeIf(entry -> entry.index() <= baseIndex);
    }

    /** Returns the segments that hold the entries above {@code baseIndex}, oldest first. */
    private List<FoundSegment> findChain(long baseIndex) throws IOException {
        Map<Long, FoundSegment> segmentsBySequence = new HashMap<>();
        for (Path path : unusedFiles) {
            try (SegmentReader reader = new SegmentReader(opener, path)) {
                SegmentReader.StoredFrame stored = reader.readFirstFrame();
                if (stored != null && stored.frame() instanceof Frame.Header header) {
                    Segment segment = new Segment(path, stored.salt(), header);
                    segmentsBySequence.put(header.sequence(), new FoundSegment(segment, header, stored.endOffset()));
                    highestSequence = Math.max(highestSequence, header.sequence());
                } else if (reader.readSalt(0) != 0) {
                    tornFiles.add(path);
                }
            }
        }
        List<FoundSegment> chain = new ArrayList<>();
        for (long sequence = highestSequence; ; ) {
            FoundSegment found = segmentsBySequence.remove(sequence);
            if (found == null) {
                damage = "segment sequence=%d is missing or has an invalid header".formatted(sequence);
                return List.of();
            }
            chain.addFirst(found);
            if (found.header().firstIndex() <= baseIndex + 1) {
                return chain;
            }
            sequence = found.header().previousSequence();
        }
    }

    private void scanSegment(FoundSegment found, long nextFirstIndex) throws IOException {
        Segment segment = found.segment();
        controlEntries.clear();
        controlEntries.addAll(found.header().controlEntries());
        lastIndex = segment.getFirstIndex() - 1;
        endOffset = found.firstFrameOffset();
        syncedOffset = 0;
        try (SegmentReader reader = new SegmentReader(opener, segment.getPath())) {
            while (lastIndex + 1 < nextFirstIndex) {
                SegmentReader.StoredFrame stored = reader.readFrame(endOffset, segment.getSalt());
                if (stored == null && nextFirstIndex == Long.MAX_VALUE) {
                    classifyTail(segment, reader);
                    return;
                }
                if (stored == null || !(stored.frame() instanceof Frame.Entries(List<LogEntry> entries))) {
                    damage = "entries after index=%d are missing: path=%s, offset=%d"
                            .formatted(lastIndex, segment.getPath(), endOffset);
                    return;
                }
                segment.recordFrame(lastIndex + 1, endOffset);
                acceptEntries(entries, nextFirstIndex);
                endOffset = stored.endOffset();
                syncedOffset = stored.syncedOffset();
            }
        }
    }

    private void acceptEntries(List<LogEntry> entries, long nextFirstIndex) {
        for (LogEntry entry : entries) {
            if (lastIndex + 1 == nextFirstIndex) {
                return;
            }
            if (entry.index() != ++lastIndex) {
                throw new MalformedDataException("cannot decode log segment: entry index=%d, expected index=%d"
                        .formatted(entry.index(), lastIndex));
            }
            if (entry.kind() != EntryKind.DATA) {
                controlEntries.add(entry);
            }
        }
    }

    /** An invalid frame is damage if a later frame states that it was fsynced, and a torn tail otherwise. */
    private void classifyTail(Segment segment, SegmentReader reader) throws IOException {
        long highestSyncedOffset = reader.findHighestSyncedOffset(endOffset, segment.getSalt());
        if (highestSyncedOffset > endOffset) {
            damage = "invalid frame at offset=%d, below fsynced offset=%d: path=%s"
                    .formatted(endOffset, highestSyncedOffset, segment.getPath());
        }
        // Writing over a torn tail could make one of its frames part of the log again.
        appendable = highestSyncedOffset < 0
                && !reader.hasUnreadableBlocks()
                && reader.readSalt(endOffset) != segment.getSalt()
                && segment.getPath().toFile().length() >= endOffset;
    }

    List<Segment> getSegments() {
        return segments;
    }

    Set<Path> getUnusedFiles() {
        return unusedFiles;
    }

    /** Returns the files with an invalid header. They must not be reused: a second torn write could complete it. */
    List<Path> getTornFiles() {
        return tornFiles;
    }

    List<LogEntry> getControlEntries() {
        return controlEntries;
    }

    long getHighestSequence() {
        return highestSequence;
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** Returns the offset after the last valid frame of the last segment. */
    long getEndOffset() {
        return endOffset;
    }

    /** Returns the offset up to which the last segment is known to have been fsynced. */
    long getSyncedOffset() {
        return syncedOffset;
    }

    /** Returns whether the last segment can be continued at {@link #getEndOffset}. */
    boolean isAppendable() {
        return appendable;
    }

    long getChangeCounter() {
        return segments.isEmpty() ? 0 : segments.getLast().getChangeCounter(endOffset);
    }

    /** Describes the loss of fsynced data, if any was found. The log then ends before the loss. */
    @Nullable
    String getDamage() {
        return damage;
    }
}
