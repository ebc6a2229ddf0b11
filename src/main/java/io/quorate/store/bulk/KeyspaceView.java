package io.quorate.store.bulk;

import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A keyspace at one applied index, for bulk reads. It is valid while its read view is open. */
public record KeyspaceView(RocksDB database, ColumnFamilyHandle handle, Snapshot snapshot) {
    public static KeyspaceView of(ReadView view, Keyspace keyspace) {
        return new KeyspaceView(keyspace.getRocksDb(), keyspace.getHandle(), view.getSnapshot());
    }

    /** Returns options that keep bulk reads out of the block cache. The caller closes them. */
    ReadOptions createReadOptions() {
        return new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    }

    /** Returns the approximate size of the stored entries from {@code start} to {@code end}, superseded ones included. */
    public long estimateBytes(byte[] start, byte[] end) {
        try (Slice startSlice = new Slice(start);
                Slice endSlice = new Slice(end)) {
            return database.getApproximateSizes(
                            handle, List.of(new Range(startSlice, endSlice)), INCLUDE_FILES, INCLUDE_MEMTABLES)[0];
        }
    }

    public EntryCursor openCursor(KeyRange range) {
        return new KeyspaceCursor(this, range, ReadTier.READ_ALL_TIER);
    }
}
