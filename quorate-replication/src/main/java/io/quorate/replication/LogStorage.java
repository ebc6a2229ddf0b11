package io.quorate.replication;

import java.util.List;

/**
 * The protocol's view of the disk. No method blocks or calls back into the protocol.
 *
 * <p>A change is visible to {@link #readEntries} at once. Changes become durable <b>in call order</b>: after a crash,
 * the disk holds a prefix of them. A failed fsync stops the node.
 */
public interface LogStorage {
    /** Appends the entry that follows the last one. */
    void appendEntry(LogEntry entry);

    /**
     * Returns consecutive entries from {@code fromIndex}, durable or not, in a list that is never modified afterwards:
     * at least one, and no more once their payloads total {@code maxBytes}. If the first one is not in memory, returns
     * an empty list, loads it in the background and then calls {@code ReplicationProtocol.poll}.
     */
    List<LogEntry> readEntries(long fromIndex, int maxBytes);

    /** Removes the entries above {@code index}. None of them has been reported as committed in this process run. */
    void truncateAfter(long index);

    /** Permits the removal of the entries up to and including {@code index}. */
    void trimThrough(long index);

    /** Removes every entry. The next appended entry has index {@code baseIndex + 1}. */
    void resetLog(long baseIndex);

    /** Remembers the last committed position for the next start, outside the call order. A crash may lose it. */
    default void recordCommitPosition(LogPosition position) {}

    /** Replaces the saved state atomically. */
    void saveState(DurableState state);

    /**
     * Makes every earlier change durable, then updates the disk witness, then calls {@code
     * ReplicationProtocol.onSynced}. Of several pending requests, only the highest {@code sequence} needs an answer.
     */
    void requestSync(long sequence);
}
