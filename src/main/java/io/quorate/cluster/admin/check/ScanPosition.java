package io.quorate.cluster.admin.check;

import java.util.Set;

/**
 * Where the comparison of a keyspace continues.
 *
 * @param startKey the next key, in hexadecimal
 * @param firstLogIndex a log index that precedes every comparison of this scan
 * @param missedNodes the members that did not read some earlier range
 */
public record ScanPosition(long keyspaceId, String startKey, long firstLogIndex, Set<String> missedNodes) {}
