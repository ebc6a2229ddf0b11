package io.quorate.mysql.relay;

import java.util.HashMap;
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
    /** Returns the state of a new session, with a mutable map for {@link #applyUpdate}. */
    public static SessionState createInitial() {
        return new SessionState(false, false, 0, 0, new HashMap<>());
    }

    /** Returns the state after a node's {@code update}. It modifies and takes over this state's entries. */
    public SessionState applyUpdate(SessionState update) {
        update.entries.forEach((key, value) -> entries.compute(key, (_, _) -> value.length == 0 ? null : value));
        return new SessionState(
                update.inTransaction,
                update.holdsResources,
                update.lastInsertId,
                Math.max(observedIndex, update.observedIndex),
                entries);
    }
}
