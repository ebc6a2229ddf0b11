package io.quorate.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Iterates over a key range of a read view, and may outlive the view. One thread at a time may use it. */
public final class Cursor implements AutoCloseable {
    private enum State {
        BEFORE_FIRST,
        POSITIONED,
        EXHAUSTED,
        CLOSED
    }

    private final StoreVersion version;
    private final Keyspace keyspace;
    private final boolean descending;
    private final List<Slice> bounds = new ArrayList<>(2);
    private final ReadOptions readOptions;
    private final RocksIterator iterator;
    private State state;

    Cursor(
            StoreVersion version,
            Keyspace keyspace,
            byte @Nullable [] start,
            byte @Nullable [] end,
            boolean descending) {
        version.retain();
        this.version = version;
        this.keyspace = keyspace;
        this.descending = descending;
        readOptions = new ReadOptions().setSnapshot(version.snapshot);
        if (start != null) {
            readOptions.setIterateLowerBound(createBound(start));
        }
        if (end != null) {
            readOptions.setIterateUpperBound(createBound(end));
        }
        iterator = keyspace.getRocksDb().newIterator(keyspace.getHandle(), readOptions);
        boolean emptyRange = start != null && end != null && Arrays.compareUnsigned(start, end) >= 0;
        state = emptyRange ? State.EXHAUSTED : State.BEFORE_FIRST;
    }

    private Slice createBound(byte[] key) {
        bounds.add(new Slice(key));
        return bounds.getLast();
    }

    /** Moves to the first or the next entry, and returns whether there is one. */
    public boolean next() {
        if (state == State.EXHAUSTED) {
            return false;
        }
        moveIterator();
        state = iterator.isValid() ? State.POSITIONED : State.EXHAUSTED;
        if (state == State.EXHAUSTED) {
            checkStatus();
        }
        return state == State.POSITIONED;
    }

    public byte[] getKey() {
        checkPositioned();
        return iterator.key();
    }

    public byte[] getValue() {
        checkPositioned();
        return iterator.value();
    }

    private void moveIterator() {
        if (state == State.BEFORE_FIRST) {
            if (descending) {
                iterator.seekToLast();
            } else {
                iterator.seekToFirst();
            }
            return;
        }
        checkPositioned();
        if (descending) {
            iterator.prev();
        } else {
            iterator.next();
        }
    }

    private void checkPositioned() {
        if (state != State.POSITIONED) {
            throw new IllegalStateException("the cursor over " + keyspace + " has no entry: state=" + state);
        }
    }

    /** An iterator is also invalid after a read error, which must not pass for the end of the range. */
    private void checkStatus() {
        try {
            iterator.status();
        } catch (RocksDBException e) {
            throw keyspace.recordReadFailure(e);
        }
    }

    @Override
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            iterator.close();
            readOptions.close();
            bounds.forEach(Slice::close);
            version.release();
        }
    }
}
