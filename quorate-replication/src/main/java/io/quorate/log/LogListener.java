package io.quorate.log;

/** Receives the results of a {@link DurableLog}'s background work, on the replication thread. */
public interface LogListener {
    /** Completes {@link DurableLog#requestSync}. */
    void onSynced(long sequence);

    /** Entries that {@link DurableLog#readEntries} could not return are now in memory. */
    void onEntriesLoaded();

    /** A segment with entries up to {@code lastIndex} cannot be read. The node must trim them or stop. */
    void onEntriesUnreadable(long lastIndex, Exception cause);

    /** A write or an fsync failed. No later change becomes durable, and the node must stop. */
    void onWriteFailed(Exception cause);
}
