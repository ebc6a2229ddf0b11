package io.quorate.store.bulk;

import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Reads a key range through a RocksDB iterator, without allocating for each entry. */
final class KeyspaceCursor extends EntryCursor {
    private final @Nullable Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private boolean started;

    KeyspaceCursor(KeyspaceView view, KeyRange range, ReadTier tier) {
        upperBound = range.end() == null ? null : new Slice(range.end());
        options = view.createReadOptions().setReadTier(tier).setIterateUpperBound(upperBound);
        iterator = view.database().newIterator(view.handle(), options);
        iterator.seek(range.start());
    }

    /** Returns whether {@code iterator} has an entry. A read error must not pass for the end of a range. */
    static boolean hasEntry(RocksIterator iterator) throws IOException {
        if (iterator.isValid()) {
            return true;
        }
        try {
            iterator.status();
            return false;
        } catch (RocksDBException e) {
            throw new IOException("cannot scan a keyspace: " + e.getMessage(), e);
        }
    }

    @Override
    public boolean advance() throws IOException {
        if (started) {
            iterator.next();
        }
        started = true;
        if (!hasEntry(iterator)) {
            return false;
        }
        if (!copyEntry()) {
            copyEntry();
        }
        return true;
    }

    /** Returns false if the buffer was too small, after growing it. */
    private boolean copyEntry() {
        byte[] array = entry.array();
        keyLength = iterator.key(array);
        int valueOffset = Math.min(keyLength, array.length);
        int length = keyLength + iterator.value(array, valueOffset, array.length - valueOffset);
        entry.reset();
        entry.reserve(length);
        return length <= array.length;
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        if (upperBound != null) {
            upperBound.close();
        }
    }
}
