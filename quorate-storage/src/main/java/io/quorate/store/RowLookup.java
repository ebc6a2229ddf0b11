package io.quorate.store;

import org.jspecify.annotations.Nullable;

/** The lookup of one key. */
public final class RowLookup extends Lookup {
    private byte @Nullable [] row;

    RowLookup() {}

    /** Returns the value, or null if the key is absent. The state must be {@code COMPLETE}. */
    public byte @Nullable [] getRow() {
        checkComplete();
        return row;
    }

    void setRow(byte @Nullable [] result) {
        row = result;
        markComplete();
    }
}
