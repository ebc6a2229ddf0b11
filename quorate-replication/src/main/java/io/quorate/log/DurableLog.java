package io.quorate.log;

import io.quorate.replication.DurableState;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.LogStorage;
import io.quorate.replication.budget.RetainedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * The protocol's storage on real files. Its methods are confined to the replication thread and never wait for the disk:
 * changes go to the {@link LogWriter}, and reads of old entries to the {@link EntryLoader}.
 */
public final class DurableLog implements LogStorage, RetainedLog, AutoCloseable {
    private static final long MAX_UNSYNCED_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final LogFiles files;
    private final SegmentChain chain;
    private final Executor replicationExecutor;
    private final LogListener listener;
    private final TailCache cache;
    private final EntryLoader loader;
    private final LogWriter writer;
    private final CommitPositionFile commitPositionFile;
    private List<LogWriter.Change> pendingChanges = new ArrayList<>();
    private List<LogEntry> pendingEntries = new ArrayList<>();
    /** Counts truncations and resets, after which an earlier fsync says nothing about the entry at an index. */
    private long generation;

    private long appliedIndex = Long.MAX_VALUE;
    private long commitIndex;
    /** The files hold the same entries as the protocol's log up to this index. */
    private long durableIndex;
    // Invariant: readableIndex is the lower of commitIndex and durableIndex. An entry can be committed before this node
    // has written it, while the files still hold the uncommitted entry that it replaces.
    private volatile long readableIndex;

    private long appendedBytes;
    private long syncedBytes;

    /** Uses {@code files} until closed, and passes the nanoseconds of each fsync to {@code latencyRecorder}. */
    public DurableLog(
            LogFiles files, Executor replicationExecutor, LogListener listener, LongConsumer latencyRecorder) {
        this.files = files;
        this.replicationExecutor = replicationExecutor;
        this.listener = listener;
        chain = files.getChain();
        commitPositionFile = new CommitPositionFile(files.getDirectory());
        durableIndex = chain.getLastIndex();
        cache = new TailCache(files.getSettings().cacheBytes(), chain.getLastIndex());
        loader = new EntryLoader(files.getSegmentOpener(), chain::getSegments, replicationExecutor, listener);
        writer = new LogWriter(
                files, cause -> replicationExecutor.execute(() -> listener.onWriteFailed(cause)), latencyRecorder);
    }

    @Override
    public void appendEntry(LogEntry entry) {
        cache.appendEntry(entry);
        pendingEntries.add(entry);
        appendedBytes += EntryLists.measureBytes(entry);
    }

    @Override
    public List<LogEntry> readEntries(long fromIndex, int maxBytes) {
        return fromIndex >= cache.getFirstIndex()
                ? cache.readEntries(fromIndex, maxBytes)
                : loader.readEntries(fromIndex, cache.getFirstIndex() - 1, maxBytes);
    }

    @Override
    public void truncateAfter(long index) {
        if (index < cache.getLastIndex()) {
            generation++;
            setDurableIndex(Math.min(durableIndex, index));
            cache.truncateAfter(index);
            removeEntries(() -> chain.truncateAfter(index));
        }
    }

    @Override
    public void trimThrough(long index) {
        removeEntries(() -> files.trimThrough(index));
    }

    @Override
    public void resetLog(long baseIndex) {
        generation++;
        commitIndex = Math.min(commitIndex, baseIndex);
        setDurableIndex(0);
        cache.resetCache(baseIndex);
        removeEntries(() -> chain.resetLog(baseIndex));
    }

    @Override
    public void recordCommitPosition(LogPosition position) {
        commitPositionFile.recordPosition(position);
    }

    @Override
    public void saveState(DurableState state) {
        queuePendingEntries();
        pendingChanges.add(() -> files.saveState(state));
    }

    @Override
    public void requestSync(long sequence) {
        queuePendingEntries();
        long lastIndex = cache.getLastIndex();
        long requestGeneration = generation;
        long requestBytes = appendedBytes;
        Runnable completion = () -> {
            syncedBytes = requestBytes;
            if (requestGeneration == generation) {
                setDurableIndex(lastIndex);
                cache.evictThrough(lastIndex, appliedIndex);
            }
            listener.onSynced(sequence);
        };
        writer.submitRequest(new LogWriter.Request(pendingChanges, () -> replicationExecutor.execute(completion)));
        pendingChanges = new ArrayList<>();
    }

    /** Shows the entries up to {@code index}, which the protocol's log must hold, to the {@link CommittedLogReader}s. */
    public void setCommitIndex(long index) {
        commitIndex = index;
        readableIndex = Math.min(commitIndex, durableIndex);
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    private void setDurableIndex(long index) {
        durableIndex = index;
        readableIndex = Math.min(commitIndex, durableIndex);
    }

    /** Returns a reader whose first entry is the one at {@code firstIndex}. Thread-safe. */
    public CommittedLogReader createCommittedReader(long firstIndex) {
        return new CommittedLogReader(files, () -> readableIndex, firstIndex);
    }

    /** Keeps the large entries above {@code index} in memory. */
    public void setAppliedIndex(long index) {
        appliedIndex = index;
    }

    /** Returns whether the entries that await their fsync take so much memory that a primary must append no more. */
    public boolean isBacklogFull() {
        return appendedBytes - syncedBytes >= MAX_UNSYNCED_BYTES;
    }

    /** Returns the age of the running write with its fsync, or 0 if there is none or it waits for space. Thread-safe. */
    public long measureSyncAgeNanos() {
        return isDiskFull() ? 0 : writer.measureSyncAgeNanos();
    }

    /** Returns whether the log waits for free disk space. Thread-safe. */
    public boolean isDiskFull() {
        return files.getSpaceWaiter().isWaiting();
    }

    /** Thread-safe. */
    @Override
    public long getSizeBytes() {
        return chain.getSegments().stream().mapToLong(this::getSegmentBytes).sum();
    }

    /** Deletes the unused segment files, except one. Thread-safe; blocks. */
    public void deleteSpareSegments() {
        chain.getPool().deleteSpareFiles();
    }

    private long getSegmentBytes(Segment segment) {
        return Math.max(files.getSettings().segmentBytes(), segment.getFileBytes());
    }

    /** Thread-safe. */
    @Override
    public long findTrimIndex(long retainedBytes) {
        List<Segment> segments = chain.getSegments();
        long byteCount = 0;
        for (int segmentIndex = segments.size() - 1; segmentIndex > 0; segmentIndex--) {
            byteCount += getSegmentBytes(segments.get(segmentIndex));
            if (byteCount >= retainedBytes) {
                return segments.get(segmentIndex).getFirstIndex() - 1;
            }
        }
        return 0;
    }

    private void removeEntries(LogWriter.Change removal) {
        loader.discardChunks();
        queuePendingEntries();
        pendingChanges.add(removal);
    }

    private void queuePendingEntries() {
        if (!pendingEntries.isEmpty()) {
            List<LogEntry> entries = pendingEntries;
            pendingChanges.add(() -> chain.appendEntries(entries));
            pendingEntries = new ArrayList<>();
        }
    }

    /** Stops the background threads. Changes whose sync has not completed may be lost. */
    @Override
    public void close() {
        commitPositionFile.close();
        loader.close();
        writer.close();
    }
}
