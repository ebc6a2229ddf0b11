package io.quorate.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator that stays within a range of one keyspace, and hides its key prefix. Not thread-safe. */
public final class KeyspaceIterator implements AutoCloseable {
    private final Keyspace keyspace;
    private final ReadOptions options;
    private final @Nullable Slice lowerBound;
    private final @Nullable Slice upperBound;
    private final RocksIterator iterator;

    /** Takes over {@code options}. {@code start} is inclusive, {@code end} is exclusive, and null is unbounded. */
    public KeyspaceIterator(Keyspace keyspace, ReadOptions options, byte @Nullable [] start, byte @Nullable [] end) {
        this.keyspace = keyspace;
        this.options = options;
        byte[] storedStart = keyspace.toStoredKey(start == null ? new byte[0] : start);
        byte[] storedEnd = keyspace.toStoredEnd(end);
        lowerBound = storedStart.length == 0 ? null : new Slice(storedStart);
        upperBound = storedEnd == null ? null : new Slice(storedEnd);
        options.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
        iterator = keyspace.getRocksDb().newIterator(keyspace.getHandle(), options);
    }

    public void seekToFirst() {
        iterator.seekToFirst();
    }

    public void seekToLast() {
        iterator.seekToLast();
    }

    /** Moves to the first entry at or after {@code key}. */
    public void seekTo(byte[] key) {
        iterator.seek(keyspace.toStoredKey(key));
    }

    public void moveToNext() {
        iterator.next();
    }

    public void moveToPrevious() {
        iterator.prev();
    }

    /** Records and throws a read error, which must not pass for the end of the range. */
    public boolean hasEntry() throws RocksDBException {
        if (iterator.isValid()) {
            return true;
        }
        try {
            iterator.status();
        } catch (RocksDBException e) {
            var _ = keyspace.recordReadFailure(e);
            throw e;
        }
        return false;
    }

    public byte[] getKey() {
        byte[] storedKey = iterator.key();
        return keyspace.isShared()
                ? Arrays.copyOfRange(storedKey, keyspace.getPrefix().length, storedKey.length)
                : storedKey;
    }

    public byte[] getValue() {
        return iterator.value();
    }

    /** Copies as much of the key as fits to the start of {@code target}, and returns its whole length. */
    public int copyKey(byte[] target) {
        if (!keyspace.isShared()) {
            return iterator.key(target);
        }
        byte[] key = getKey();
        System.arraycopy(key, 0, target, 0, Math.min(key.length, target.length));
        return key.length;
    }

    /** Copies as much of the value as fits to {@code offset} of {@code target}, and returns its whole length. */
    public int copyValue(byte[] target, int offset) {
        return iterator.value(target, offset, target.length - offset);
    }

    @Override
    public void close() {
        try (lowerBound;
                upperBound;
                options) {
            iterator.close();
        }
    }
}
