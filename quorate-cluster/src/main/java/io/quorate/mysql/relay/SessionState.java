package io.quorate.mysql.relay;

import java.util.Map;

/**
 * What a node needs to continue a session that another node served. The router keeps it and does not interpret
 * {@code entries}.
 *
 * @param inTransaction whether the session has a transaction or table locks, which no other node can continue
 * @param holdsResources whether the session has named locks or open cursors
 * @param observedIndex an upper bound of the log indexes whose effects the session has seen
 * @param entries from a router, all entries; from a node, the changed ones, where an empty value is a removal
 */
public record SessionState(
        boolean inTransaction,
        boolean holdsResources,
        long lastInsertId,
        long observedIndex,
        Map<Long, byte[]> entries) {
    /** Returns whether no node has attached the session yet. Every attachment reports at least one entry. */
    public boolean isNewSession() {
        return entries.isEmpty();
    }
}
