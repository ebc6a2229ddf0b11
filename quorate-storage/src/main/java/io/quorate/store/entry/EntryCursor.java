package io.quorate.store.entry;

import io.quorate.base.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** Iterates over entries in key order without allocation. A new cursor is positioned before its first entry. */
public abstract class EntryCursor implements Closeable {
    /** The key of the current entry, followed by its value. */
    protected ByteWriter entry = new ByteWriter();

    protected int keyLength;
    protected boolean tombstone;
    /** Whether {@code entry} lacks its value until {@link #loadValue}. Only for the input of a {@link LiveEntryCursor}. */
    protected boolean isValueOmitted;

    /** Moves to the next entry, and returns false if there is none. */
    public abstract boolean advance() throws IOException;

    /** Appends the omitted value to {@code entry}. */
    protected void loadValue() throws IOException {}

    /** Returns the key, at offset 0, followed by the value. The array is valid until the next {@link #advance()}. */
    public final byte[] getArray() {
        return entry.array();
    }

    public final int getKeyLength() {
        return keyLength;
    }

    public final int getValueLength() {
        return entry.length() - keyLength;
    }

    /** Returns whether the entry records a deletion. Only cursors over the versions in table files yield those. */
    public final boolean isTombstone() {
        return tombstone;
    }

    /** Makes the current entry of {@code source} the current entry of this cursor. */
    protected final void shareEntry(EntryCursor source) {
        // A reference store has a write barrier.
        if (entry != source.entry) {
            entry = source.entry;
        }
        keyLength = source.keyLength;
        tombstone = source.tombstone;
    }

    public final byte[] copyKey() {
        return Arrays.copyOf(entry.array(), keyLength);
    }

    public final byte[] copyValue() {
        return Arrays.copyOfRange(entry.array(), keyLength, entry.length());
    }

    public final int compareKey(byte[] otherKey, int otherLength) {
        return Arrays.compareUnsigned(entry.array(), 0, keyLength, otherKey, 0, otherLength);
    }

    /** Passes each entry after the current one to {@code sink}, and its value length to {@code entryListener}. */
    public final void copyRemainingTo(EntrySink sink, IntConsumer entryListener) throws IOException {
        while (advance()) {
            copyTo(sink);
            entryListener.accept(getValueLength());
        }
    }

    public final void copyTo(EntrySink sink) throws IOException {
        sink.addEntry(entry.array(), 0, keyLength, getValueLength());
    }
}
