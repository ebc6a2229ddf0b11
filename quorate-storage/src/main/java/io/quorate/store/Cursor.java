package io.quorate.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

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
    private final KeyspaceIterator iterator;
    private final @Nullable Runnable skipLimitAction;
    private State state;

    Cursor(
            StoreVersion version,
            Keyspace keyspace,
            byte @Nullable [] start,
            byte @Nullable [] end,
            boolean descending,
            boolean fillsCache,
            @Nullable Runnable skipLimitAction) {
        version.retain();
        this.version = version;
        this.keyspace = keyspace;
        this.descending = descending;
        this.skipLimitAction = skipLimitAction;
        ReadOptions options = new ReadOptions().setSnapshot(version.snapshot).setFillCache(fillsCache);
        if (skipLimitAction != null) {
            options.setMaxSkippableInternalKeys(RangeSearch.MAX_SKIPPED_ENTRY_COUNT);
        }
        iterator = new KeyspaceIterator(keyspace, options, start, end);
        boolean emptyRange = start != null && end != null && Arrays.compareUnsigned(start, end) >= 0;
        state = emptyRange ? State.EXHAUSTED : State.BEFORE_FIRST;
    }

    /** Moves to the first or the next entry, and returns whether there is one. */
    public boolean next() {
        if (state == State.EXHAUSTED) {
            return false;
        }
        moveIterator();
        try {
            state = iterator.hasEntry() ? State.POSITIONED : State.EXHAUSTED;
        } catch (RocksDBException e) {
            state = State.EXHAUSTED;
            if (skipLimitAction != null
                    && e.getStatus() != null
                    && e.getStatus().getCode() == Status.Code.Incomplete) {
                skipLimitAction.run();
            }
            throw keyspace.recordReadFailure(e);
        }
        return state == State.POSITIONED;
    }

    public byte[] getKey() {
        checkPositioned();
        return iterator.getKey();
    }

    public byte[] getValue() {
        checkPositioned();
        return iterator.getValue();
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
            iterator.moveToPrevious();
        } else {
            iterator.moveToNext();
        }
    }

    private void checkPositioned() {
        if (state != State.POSITIONED) {
            throw new IllegalStateException("the cursor over " + keyspace + " has no entry: state=" + state);
        }
    }

    @Override
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            iterator.close();
            version.release();
        }
    }
}
