package io.quorate.cluster.admin.check;

import java.util.Set;

/**
 * Where the comparison of a keyspace continues.
 *
 * @param tableId is 0 in a position that release 0.2.0 has saved or passed on
 * @param startKey the next key, in hexadecimal
 * @param firstLogIndex a log index that precedes every comparison of this scan
 * @param missedNodes the members that did not read some earlier range
 * @param restarted whether this keyspace replaces one that a rewrite deleted during its comparison
 */
public record ScanPosition(
        long keyspaceId,
        long tableId,
        String startKey,
        long firstLogIndex,
        Set<String> missedNodes,
        boolean restarted) {
    public static ScanPosition ofStart(long keyspaceId, long tableId, long logIndex) {
        return new ScanPosition(keyspaceId, tableId, "", logIndex, Set.of(), false);
    }

    public boolean isAtFirstRange() {
        return startKey.isEmpty();
    }

    public ScanPosition advanceTo(String nextKey, Set<String> allMissedNodes) {
        return new ScanPosition(keyspaceId, tableId, nextKey, firstLogIndex, allMissedNodes, restarted);
    }

    /** Returns the start of {@code newKeyspaceId}, which replaces this position's keyspace. */
    public ScanPosition restartIn(long newKeyspaceId) {
        return new ScanPosition(newKeyspaceId, tableId, "", firstLogIndex, Set.of(), true);
    }
}
