package io.quorate.log;

import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The retained segments. Files are only appended to: truncation starts a segment that supersedes the removed entries,
 * which takes effect atomically when its header is durable.
 *
 * <p>One thread changes the chain; any thread may call {@link #getSegments}.
 */
final class SegmentChain implements Closeable {
    private static final int MAX_FRAME_PAYLOAD_BYTES = SegmentWriter.BUFFER_BYTES / 2;
    private static final int END_FRAME_BYTES = FrameCodec.getEncodedSize(new Frame.End());

    private final FileOpener opener;
    private final int segmentBytes;
    private final SegmentPool pool;
    private final SpaceWaiter spaceWaiter;
    private final InodeWriter inodeWriter;
    private final SecureRandom random = new SecureRandom();
    private final SegmentWriter.Buffers buffers = SegmentWriter.Buffers.allocate();
    private final List<LogEntry> controlEntries;
    private volatile List<Segment> segments;
    private SegmentWriter writer;
    private long highestSequence;
    private long lastIndex;

    /** Removes whatever follows the end of the log that {@code scan} found, and makes the rest durable. */
    SegmentChain(FileOpener opener, Path directory, int segmentBytes, LogScan scan, SpaceWaiter spaceWaiter)
            throws IOException {
        this.opener = opener;
        this.segmentBytes = segmentBytes;
        this.spaceWaiter = spaceWaiter;
        inodeWriter = InodeWriter.selectForDirectory(directory);
        // The state file may be new, and the last segment may have grown just before a crash.
        inodeWriter.writeInodes();
        pool = new SegmentPool(
                opener, directory, segmentBytes, SegmentAllocation.selectForDirectory(directory), inodeWriter);
        segments = List.copyOf(scan.getSegments());
        controlEntries = new ArrayList<>(scan.getControlEntries());
        highestSequence = scan.getHighestSequence();
        lastIndex = scan.getLastIndex();
        if (!segments.isEmpty()) {
            rewriteBlocks(segments.getLast().getPath(), scan.getSyncedOffset(), scan.getEndOffset());
        }
        if (scan.isAppendable()) {
            writer = new SegmentWriter(
                    opener, segments.getLast(), scan.getEndOffset(), buffers, spaceWaiter, inodeWriter);
        } else {
            pool.prewriteFile(0);
            writer = createSegment();
        }
        scan.getTornFiles().forEach(SegmentPool::deleteFile);
        scan.getUnusedFiles().forEach(pool::releaseFile);
        pool.prepareFile(0);
    }

    /**
     * Makes the bytes that a scan has read durable. After a failed fsync, the page cache can hold clean pages that the disk
     * lacks, and another fsync alone would not write them.
     */
    private void rewriteBlocks(Path path, long startOffset, long endOffset) throws IOException {
        ByteBuffer blocks = buffers.blocks().duplicate();
        try (FileChannel channel = opener.openFile(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            // A truncated file can end inside the padding of its last frame.
            long limit = Math.min(endOffset, channel.size());
            for (long offset = DirectIo.getBlockStart(startOffset); offset < limit; offset += blocks.capacity()) {
                int requiredBytes = (int) Math.min(blocks.capacity(), limit - offset);
                blocks.clear().limit(DirectIo.alignUp(requiredBytes, DirectIo.BLOCK_BYTES));
                if (channel.read(blocks, offset) < requiredBytes) {
                    throw new EOFException(
                            "cannot read %s: offset=%d, bytes=%d".formatted(path, offset, requiredBytes));
                }
                blocks.put(new byte[blocks.remaining()]);
                DirectIo.writeFully(channel, blocks.flip(), offset);
            }
            channel.force(false);
        }
    }

    /** Returns the retained segments, oldest first. */
    List<Segment> getSegments() {
        return segments;
    }

    SegmentPool getPool() {
        return pool;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getChangeCounter() {
        return writer.getSegment().getChangeCounter(writer.getOffset());
    }

    void appendEntries(List<LogEntry> entries) throws IOException {
        for (int start = 0; start < entries.size(); ) {
            List<LogEntry> frameEntries = EntryLists.slice(entries, start, MAX_FRAME_PAYLOAD_BYTES);
            appendFrame(frameEntries);
            start += frameEntries.size();
        }
    }

    private void appendFrame(List<LogEntry> entries) throws IOException {
        Frame frame = new Frame.Entries(entries);
        int encodedSize = FrameCodec.getEncodedSize(frame);
        boolean hasEntries = lastIndex >= writer.getSegment().getFirstIndex();
        if (hasEntries && writer.getOffset() + encodedSize + END_FRAME_BYTES > segmentBytes) {
            startSegment(segments);
        }
        writer.getSegment().recordFrame(lastIndex + 1, writer.getOffset());
        writer.appendFrame(frame, encodedSize);
        lastIndex += entries.size();
        for (LogEntry entry : entries) {
            if (entry.kind() != EntryKind.DATA) {
                controlEntries.add(entry);
            }
        }
    }

    void syncEntries() throws IOException {
        writer.syncFrames();
    }

    void truncateAfter(long index) throws IOException {
        lastIndex = index;
        controlEntries.removeIf(entry -> entry.index() > index);
        startSegment(segments.stream()
                .filter(segment -> segment.getFirstIndex() <= index)
                .toList());
    }

    void resetLog(long baseIndex) throws IOException {
        lastIndex = baseIndex;
        controlEntries.clear();
        startSegment(List.of());
    }

    /** Releases the segments with no entry above {@code index}. The durable log base must be at least {@code index}. */
    void trimThrough(long index) {
        controlEntries.removeIf(entry -> entry.index() <= index);
        List<Segment> previous = segments;
        int trimmedCount = 0;
        while (trimmedCount + 1 < previous.size()
                && previous.get(trimmedCount + 1).getFirstIndex() <= index + 1) {
            trimmedCount++;
        }
        segments = List.copyOf(previous.subList(trimmedCount, previous.size()));
        previous.subList(0, trimmedCount).forEach(segment -> pool.releaseFile(segment.getPath()));
    }

    private void startSegment(List<Segment> retainedPrefix) throws IOException {
        List<Segment> superseded = segments.subList(retainedPrefix.size(), segments.size());
        try (SegmentWriter previous = writer) {
            previous.syncFrames();
            segments = retainedPrefix;
            pool.setBytesPerSync(previous.getMeanBytesPerSync());
            writer = createSegment();
            previous.appendFrame(new Frame.End(), END_FRAME_BYTES);
            previous.syncFrames();
            previous.getSegment().measureFile();
        }
        if (segments.size() > Segment.MAX_MAPPED_COUNT) {
            segments.get(segments.size() - 1 - Segment.MAX_MAPPED_COUNT).clearOffsets();
        }
        superseded.forEach(segment -> pool.releaseFile(segment.getPath()));
    }

    private SegmentWriter createSegment() throws IOException {
        long previousSequence = segments.isEmpty() ? 0 : segments.getLast().getSequence();
        Frame.Header header = new Frame.Header(++highestSequence, previousSequence, lastIndex + 1, controlEntries);
        Segment segment = new Segment(pool.takeFile(spaceWaiter), random.nextLong(), header);
        SegmentWriter segmentWriter = new SegmentWriter(opener, segment, 0, buffers, spaceWaiter, inodeWriter);
        segmentWriter.appendFrame(header, FrameCodec.getEncodedSize(header));
        segmentWriter.syncFrames();
        segments = Stream.concat(segments.stream(), Stream.of(segment)).toList();
        return segmentWriter;
    }

    @Override
    public void close() throws IOException {
        pool.close();
        writer.close();
    }
}
