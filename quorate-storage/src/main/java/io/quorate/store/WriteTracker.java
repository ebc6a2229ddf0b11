package io.quorate.store;

/** Observes the changes that batches make to one keyspace, on the apply thread. */
public interface WriteTracker {
    WriteTracker NONE = new WriteTracker() {};

    default void recordPut(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {}

    default void recordDeletion(byte[] array, int keyOffset, int keyLength) {}
}
