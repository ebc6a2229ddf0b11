package io.quorate.base;

import java.util.Locale;

/** What a write does or waits for on the primary. It is in exactly one phase at a time. */
public enum WritePhase {
    /** Runs on a processor. */
    EXECUTION,

    /** Waits for a worker, an event loop, memory or a processor. */
    QUEUE,

    /** Waits for a row or table lock, or for the end of a hold. */
    LOCK,

    /** Is blocked in an attempt that reads from the disk. */
    DISK_READ,

    /** Waits for the next batch of log entries. */
    BATCH,

    /** Is neither committed nor in the primary's own files. The replicas receive and fsync it meanwhile. */
    FSYNC,

    /** Waits for the replicas, after the primary's fsync if it has an entry. */
    REPLICATION,

    /** Is committed, and waits for apply or for a build that slows its table's writes. */
    APPLY,

    /** Is stopped by the garbage collector, in any other phase. */
    COLLECTION;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
