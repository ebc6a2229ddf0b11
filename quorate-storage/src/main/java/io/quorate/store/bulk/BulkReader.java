package io.quorate.store.bulk;

import io.quorate.store.entry.EncodedCursor;
import io.quorate.store.sst.FileReference;
import java.util.ArrayList;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.WriteTracker;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.FlushedFiles;
import io.quorate.store.sst.TableFileException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/**
 * Turns ranges of a live keyspace, at the snapshot of a read view, into inputs whose table files are read directly, at
 * less than half the cost of a RocksDB iterator (journal/table-files.md). A keyspace has at most one open reader.
 * Thread-safe unless a method says otherwise.
 */
public final class BulkReader implements AutoCloseable {
    private record FileList(long treeVersion, FlushedFiles files) {}

    /** While {@code memtables} is open, no compaction deletes one of {@code files}. */
    private record Sources(EntryCursor memtables, List<byte[]> deletedKeys, FlushedFiles files) {}

    private final Keyspace keyspace;
    private final RecentDeletions deletions;
    private @Nullable FileList fileList;

    /** For the apply thread, between batches. Reads use a RocksDB iterator until earlier deletions are flushed. */
    public BulkReader(Store store, Keyspace keyspace) {
        this(store, keyspace, WriteTracker.NONE);
    }

    /** The reader is the write tracker of {@code keyspace}, and passes each write on to {@code nextTracker}. */
    public BulkReader(Store store, Keyspace keyspace, WriteTracker nextTracker) {
        this.keyspace = keyspace;
        deletions = new RecentDeletions(store.getApplier(), nextTracker);
        keyspace.setWriteTracker(deletions);
        if (!keyspace.hasUnflushedDeletions()) {
            deletions.confirmInitialFlush();
        }
    }

    public Keyspace getKeyspace() {
        return keyspace;
    }

    /** Returns the number of puts and deletions since this reader was opened. Apply thread only. */
    public long getChangeCount() {
        return deletions.getChangeCount();
    }

    /** Records the end of a flush that began after this reader was opened. */
    public synchronized void confirmInitialFlush() {
        deletions.confirmInitialFlush();
    }

    /** Releases the memory for deletions that are flushed. Call it regularly with {@link Store#getFlushedIndex}. */
    public synchronized void recordFlushedIndex(long flushedIndex) {
        deletions.removeFlushedKeys(flushedIndex);
    }

    /**
     * Copies the unflushed changes of {@code range}, and adds its table files to {@code links}. {@code view} must have
     * been opened after this reader. Returns null if only a RocksDB iterator can read the range, or if its changes
     * exceed {@code maxChangeBytes}.
     */
    public @Nullable RangeInput linkRange(ReadView view, KeyRange range, FileLinks links, int maxChangeBytes)
            throws IOException {
        Sources sources = keyspace.isShared() ? null : openSources(view, range);
        if (sources == null) {
            return null;
        }
        try (EntryCursor memtables = sources.memtables()) {
            byte[] entries = EncodedCursor.encodeEntries(memtables, maxChangeBytes);
            byte[] tombstones = entries == null
                    ? null
                    : EncodedCursor.encodeEntries(
                            new TombstoneCursor(sources.deletedKeys().stream()
                                    .filter(key -> view.get(keyspace, key) == null)
                                    .toList()),
                            maxChangeBytes - entries.length);
            if (entries == null || tombstones == null) {
                return null;
            }
            long maxSequence = view.getSnapshot().getSequenceNumber();
            List<List<FileReference>> levels = new ArrayList<>();
            for (List<FileReference> level : sources.files().selectFiles(range, maxSequence)) {
                levels.add(new ArrayList<>());
                for (FileReference file : level) {
                    levels.getLast().add(links.createLink(file));
                }
            }
            return new RangeInput(List.of(entries, tombstones), levels, maxSequence);
        }
    }

    /** Marks the store as damaged and throws, if RocksDB confirms {@code failure} of a read of this keyspace. Blocks. */
    public void confirmDamage(IOException failure, FileLinks links) {
        if (failure instanceof TableFileException fileFailure) {
            // A defect of the direct reader must not quarantine every node, so RocksDB confirms the damage. Its
            // iterator could not, because it caches the footer and the index of a file.
            keyspace.verifyFile(links.getOriginalPath(fileFailure.getPath()));
        } else if (failure.getCause() instanceof RocksDBException cause) {
            throw keyspace.recordReadFailure(cause);
        }
    }

    /** Returns null if deletions are missing, or if a flush or compaction ended during the call. */
    private synchronized @Nullable Sources openSources(ReadView view, KeyRange range) {
        List<byte[]> deletedKeys = deletions.listKeys(range);
        if (deletedKeys == null) {
            return null;
        }
        long treeVersion = keyspace.getTreeVersion();
        if (fileList == null || fileList.treeVersion() != treeVersion) {
            fileList = new FileList(treeVersion, new FlushedFiles(keyspace.getRocksDb(), keyspace.getHandle()));
        }
        KeyspaceCursor memtables = new KeyspaceCursor(KeyspaceView.of(view, keyspace), range, ReadTier.MEMTABLE_TIER);
        if (keyspace.getTreeVersion() != treeVersion) {
            memtables.close();
            return null;
        }
        return new Sources(memtables, deletedKeys, fileList.files());
    }

    /** Reads of views that were opened earlier stay valid. */
    @Override
    public void close() {
        keyspace.setWriteTracker(WriteTracker.NONE);
    }
}
