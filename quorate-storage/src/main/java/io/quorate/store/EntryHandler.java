package io.quorate.store;

import io.quorate.base.ByteReader;

/** Applies the entries of one payload kind and keeps its state in metadata records. Runs on the apply thread. */
public interface EntryHandler {
    /** Reads the handler's state from the store: at registration, and after a snapshot is installed. */
    void loadState();

    /** Stops using the store's keyspaces, before a snapshot replaces them. */
    default void unloadState() {}

    /** Applies the payload after its header. Except for blocking, the effect depends only on replicated state. */
    ApplyResult applyEntry(long index, ByteReader body, Batch batch);
}
