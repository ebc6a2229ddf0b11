package io.quorate.store.check;

import org.jspecify.annotations.Nullable;

/**
 * Asks for the digest of as much of a key range as one scan reads. Keys are hexadecimal, which keeps their order.
 *
 * @param endKey exclusive; null for the end of the keyspace
 * @param exhaustive whether every entry is looked up in the table's other keyspaces, or a sample
 * @param detailed whether the digest lists the keys' hashes
 */
public record RangeQuery(
        long tableId,
        int indexNumber,
        String startKey,
        @Nullable String endKey,
        boolean exhaustive,
        boolean detailed) {
    /** Returns the query that explains a difference below {@code newEndKey}. */
    public RangeQuery withDetails(@Nullable String newEndKey) {
        return new RangeQuery(tableId, indexNumber, startKey, newEndKey, true, true);
    }
}
