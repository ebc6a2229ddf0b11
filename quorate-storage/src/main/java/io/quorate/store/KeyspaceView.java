package io.quorate.store;

import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.Snapshot;

/**
 * A keyspace at one applied index, for bulk reads. It is valid while its read view is open. */
public record KeyspaceView(Keyspace keyspace, Snapshot snapshot) {
    public static KeyspaceView of(ReadView view, Keyspace keyspace) {
        return new KeyspaceView(keyspace, view.getSnapshot());
    }

    /** Opens an iterator that keeps its reads out of the block cache. */
    public KeyspaceIterator openIterator(KeyRange range, ReadTier tier) {
        ReadOptions options =
                new ReadOptions().setSnapshot(snapshot).setFillCache(false).setReadTier(tier);
        return new KeyspaceIterator(keyspace, options, range.start(), range.end());
    }

    /** Returns the approximate size of the stored entries from {@code start} to {@code end}, superseded ones included. */
    public long estimateBytes(byte[] start, byte[] end) {
        return keyspace.estimateBytes(start, end);
    }

    public EntryCursor openCursor(KeyRange range) {
        return new KeyspaceCursor(this, range, ReadTier.READ_ALL_TIER);
    }
}
