package io.quorate.log;

import io.quorate.replication.LogEntry;
import io.quorate.replication.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Reads entries that have left the {@link TailCache} on a background thread, one chunk ahead of each consumer. Its
 * methods are confined to the replication thread.
 */
final class EntryLoader implements AutoCloseable {
    private static final int CHUNK_BYTES = 512 << 10;
    /** Two chunks for apply and for each of five lagging peers. */
    private static final int MAX_CHUNK_COUNT = 12;

    private final FileOpener opener;
    private final Supplier<List<Segment>> segments;
    private final Executor replicationExecutor;
    private final LogListener listener;
    private final ExecutorService readExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-reader").daemon().factory());
    private final List<List<LogEntry>> chunks = new ArrayList<>();
    private final Set<Long> loadingIndexes = new HashSet<>();
    private long generation;

    /** Confined to the reading thread; the least recently read segment is first. */
    private final SequencedSet<Segment> readSegments = new LinkedHashSet<>();

    EntryLoader(
            FileOpener opener, Supplier<List<Segment>> segments, Executor replicationExecutor, LogListener listener) {
        this.opener = opener;
        this.segments = segments;
        this.replicationExecutor = replicationExecutor;
        this.listener = listener;
    }

    /**
     * Returns loaded entries, or an empty list after starting to load them. Entries up to {@code durableIndex} are on
     * disk.
     */
    List<LogEntry> readEntries(long fromIndex, long durableIndex, int maxBytes) {
        int chunkIndex = findChunk(fromIndex);
        if (chunkIndex < 0) {
            startLoading(fromIndex, durableIndex);
            return List.of();
        }
        List<LogEntry> chunk = chunks.remove(chunkIndex);
        List<LogEntry> entries =
                EntryLists.slice(chunk, (int) (fromIndex - chunk.getFirst().index()), maxBytes);
        long indexAfterChunk = chunk.getLast().index() + 1;
        if (fromIndex + entries.size() < indexAfterChunk) {
            chunks.add(chunk);
        }
        // Large entries tend to follow each other, and reading ahead would double the memory of each consumer.
        if (chunk.getLast().payload().length <= CHUNK_BYTES
                && indexAfterChunk <= durableIndex
                && findChunk(indexAfterChunk) < 0) {
            startLoading(indexAfterChunk, durableIndex);
        }
        return entries;
    }

    /** Discards loaded chunks and the results of running reads, after entries were removed from the log. */
    void discardChunks() {
        generation++;
        chunks.clear();
    }

    private int findChunk(long index) {
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            List<LogEntry> chunk = chunks.get(chunkIndex);
            if (chunk.getFirst().index() <= index && index <= chunk.getLast().index()) {
                return chunkIndex;
            }
        }
        return -1;
    }

    private void startLoading(long fromIndex, long durableIndex) {
        if (!loadingIndexes.add(fromIndex)) {
            return;
        }
        List<Segment> retained = segments.get();
        int segmentIndex = ChunkReader.findSegment(retained, fromIndex);
        if (segmentIndex < 0) {
            throw new IllegalStateException("cannot read the log: index=" + fromIndex + " has been trimmed");
        }
        long toIndex = ChunkReader.limitToSegment(retained, segmentIndex, durableIndex);
        Read read = new Read(retained.get(segmentIndex), fromIndex, toIndex, generation);
        readExecutor.execute(() -> executeRead(read));
    }

    private record Read(Segment segment, long fromIndex, long toIndex, long generation) {}

    private void executeRead(Read read) {
        try {
            List<LogEntry> chunk = readChunk(read);
            completeRead(read, () -> {
                if (chunks.size() == MAX_CHUNK_COUNT) {
                    chunks.removeFirst();
                }
                chunks.add(chunk);
            });
        } catch (IOException | MalformedDataException e) {
            completeRead(read, () -> listener.onEntriesUnreadable(read.toIndex(), e));
        }
    }

    private void completeRead(Read read, Runnable result) {
        replicationExecutor.execute(() -> {
            loadingIndexes.remove(read.fromIndex());
            if (read.generation() == generation) {
                result.run();
            }
            listener.onEntriesLoaded();
        });
    }

    private List<LogEntry> readChunk(Read read) throws IOException {
        Segment segment = read.segment();
        readSegments.addLast(segment);
        if (readSegments.size() > Segment.MAX_MAPPED_COUNT) {
            readSegments.removeFirst().clearOffsets();
        }
        ChunkReader.Range range =
                new ChunkReader.Range(segment, segment.findOffset(read.fromIndex()), read.fromIndex(), read.toIndex());
        return ChunkReader.readChunk(opener, range, CHUNK_BYTES, Integer.MAX_VALUE, segment::recordFrame)
                .entries();
    }

    @Override
    public void close() {
        readExecutor.close();
    }
}
