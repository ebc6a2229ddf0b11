package io.quorate.store;

import io.quorate.base.RowMemory;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/** Reads a key range through a RocksDB iterator, without allocating for each entry. */
public final class KeyspaceCursor extends EntryCursor {
    private final KeyspaceIterator iterator;
    private boolean started;

    public KeyspaceCursor(KeyspaceView view, KeyRange range, ReadTier tier) {
        iterator = view.openIterator(range, tier);
        iterator.seekToFirst();
    }

    public static boolean hasEntry(KeyspaceIterator iterator) throws IOException {
        try {
            return iterator.hasEntry();
        } catch (RocksDBException e) {
            throw new IOException("cannot scan a keyspace: " + e.getMessage(), e);
        }
    }

    @Override
    public boolean advance() throws IOException {
        if (started) {
            iterator.moveToNext();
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
        keyLength = iterator.copyKey(array);
        int valueOffset = Math.min(keyLength, array.length);
        int length = keyLength + iterator.copyValue(array, valueOffset);
        entry.reset();
        if (length > array.length) {
            RowMemory.reserveRow(length);
            entry.trimIfLarge();
        }
        entry.reserve(length);
        return length <= array.length;
    }

    @Override
    public void close() {
        iterator.close();
    }
}
