package io.quorate.store.check;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the digest of as much of a key range as one scan reads. Keys are hexadecimal, which keeps their order.
 *
 * @param endKey exclusive; null for the end of the keyspace
 * @param exhaustive whether every entry is looked up in the table's other keyspaces
 * @param detailed whether the digest lists the keys' hashes
 * @param auditId names the check whose {@link TableAudit} the range continues, or is {@link #NO_AUDIT}
 * @param lookupBuckets unless {@code exhaustive}, the audit's buckets whose entries are looked up; null for a sample of
 *     all entries, as below group version 4
 */
public record RangeQuery(
        long tableId,
        int indexNumber,
        String startKey,
        @Nullable String endKey,
        boolean exhaustive,
        boolean detailed,
        long auditId,
        @Nullable Set<Integer> lookupBuckets) {
    public static final long NO_AUDIT = 0;

    public RangeQuery(
            long tableId,
            int indexNumber,
            String startKey,
            @Nullable String endKey,
            boolean exhaustive,
            boolean detailed) {
        this(tableId, indexNumber, startKey, endKey, exhaustive, detailed, NO_AUDIT, null);
    }

    /** Returns the query that explains a difference below {@code newEndKey}. */
    public RangeQuery withDetails(@Nullable String newEndKey) {
        return new RangeQuery(tableId, indexNumber, startKey, newEndKey, true, true, auditId, null);
    }
}
