package io.quorate.store;

/** Observes the changes that batches make to one keyspace, on the apply thread. */
public interface WriteTracker {
    WriteTracker NONE = new WriteTracker() {};

    default void recordPut() {}

    default void recordDeletion(byte[] array, int keyOffset, int keyLength) {}
}
