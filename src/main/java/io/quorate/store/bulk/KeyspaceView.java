package io.quorate.store.bulk;

import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.FlushedFiles;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A keyspace at one applied index, for bulk reads. It is valid while its read view or checkpoint is open.
 *
 * @param snapshot null in a checkpoint, which never changes
 */
public record KeyspaceView(
        RocksDB database,
        ColumnFamilyHandle handle,
        @Nullable Snapshot snapshot) {
    public static KeyspaceView of(ReadView view, Keyspace keyspace) {
        return new KeyspaceView(keyspace.getRocksDb(), keyspace.getHandle(), view.getSnapshot());
    }

    /** Returns options that keep bulk reads out of the block cache. The caller closes them. */
    ReadOptions createReadOptions() {
        return new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    }

    public boolean hasKeyWithPrefix(byte[] prefix) throws IOException {
        try (ReadOptions options = createReadOptions();
                RocksIterator iterator = database.newIterator(handle, options)) {
            iterator.seek(prefix);
            return KeyspaceCursor.hasEntry(iterator) && Arrays.mismatch(iterator.key(), prefix) == prefix.length;
        }
    }

    /** Returns the greatest key below {@code key}, or null if there is none. */
    public byte @Nullable [] findPrecedingKey(byte[] key) throws IOException {
        try (Slice upperBound = new Slice(key);
                ReadOptions options = createReadOptions().setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(handle, options)) {
            iterator.seekToLast();
            return KeyspaceCursor.hasEntry(iterator) ? iterator.key() : null;
        }
    }

    /** Returns the files of the keyspace. They hold the contents of this view only if it is of a checkpoint. */
    public FlushedFiles listFlushedFiles() {
        return new FlushedFiles(database, handle);
    }

    public EntryCursor openCursor(KeyRange range) {
        return new KeyspaceCursor(this, range, ReadTier.READ_ALL_TIER);
    }
}
