package io.quorate.replication.budget;

/** The sizes of a node's log. */
public interface RetainedLog {
    long getSizeBytes();

    /** Returns the index through which to trim so that about {@code retainedBytes} stay, or 0 if the log is smaller. */
    long findTrimIndex(long retainedBytes);
}
