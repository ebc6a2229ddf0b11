package io.quorate.store;

import io.quorate.base.ByteWriter;

/** Receives each secondary index entry that a row change adds or deletes. Runs on the apply thread. */
@FunctionalInterface
public interface IndexChangeListener {
    /** {@code key} is valid during the call, and its last {@code primaryKeyLength} bytes are the row's primary key. */
    void recordChange(long keyspaceId, ByteWriter key, int primaryKeyLength, boolean isAdded);
}
