package io.quorate.store.check;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.sst.Xxh3;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows of a table with its secondary indexes without lookups, over sequential scans at any number of log
 * indexes (journal/sequential-check.md). Not thread-safe.
 *
 * <p>Invariant: the buckets hold the hashes of the entries that the rows below the primary key's frontier require, minus
 * those of the stored entries below the frontiers of their indexes. Both refer to the last scan or applied change.
 */
final class TableAudit {
    private static final int BUCKET_BITS = 10;

    private final List<Long> keyspaceIds;
    /** By index number, the lowest key that has not been scanned, or null once all have been. */
    private final byte[] @Nullable [] frontiers;

    private final long[] buckets = new long[1 << BUCKET_BITS];

    TableAudit(TableDefinition table) {
        keyspaceIds = listKeyspaceIds(table);
        frontiers = new byte[keyspaceIds.size()][0];
    }

    static List<Long> listKeyspaceIds(TableDefinition table) {
        return table.indexes().stream().map(IndexDefinition::keyspaceId).toList();
    }

    /** The odd factor keeps the equal keys of two indexes from cancelling each other. */
    static long hashKey(int indexNumber, byte[] array, int keyLength) {
        return Xxh3.hashBytes(array, 0, keyLength) * (2L * indexNumber + 1);
    }

    static int getBucket(long hash) {
        return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
    }

    List<Long> getKeyspaceIds() {
        return keyspaceIds;
    }

    /** Returns whether a scan from {@code startKey} would leave no gap. */
    boolean canContinueAt(int indexNumber, byte[] startKey) {
        byte[] frontier = frontiers[indexNumber];
        return frontier == null || Arrays.compareUnsigned(startKey, frontier) <= 0;
    }

    boolean isScanned(int indexNumber, byte[] array, int from, int to) {
        byte[] frontier = frontiers[indexNumber];
        return frontier == null || Arrays.compareUnsigned(array, from, to, frontier, 0, frontier.length) < 0;
    }

    /** {@code sign} is 1 for an entry that a row requires, and -1 for a stored one. */
    void addHash(int sign, long hash) {
        buckets[getBucket(hash)] += sign * hash;
    }

    /** Records that the keys below {@code endKey}, or all keys if it is null, have been added. */
    void advanceFrontier(int indexNumber, byte @Nullable [] endKey) {
        if (endKey == null || !canContinueAt(indexNumber, endKey)) {
            frontiers[indexNumber] = endKey;
        }
    }

    /** Follows a write that has added or deleted {@code key}, and changed its row accordingly. */
    void applyChange(int indexNumber, byte[] key, int primaryKeyLength, boolean isAdded) {
        boolean isRowScanned = isScanned(0, key, key.length - primaryKeyLength, key.length);
        if (isRowScanned != isScanned(indexNumber, key, 0, key.length)) {
            addHash(isRowScanned == isAdded ? 1 : -1, hashKey(indexNumber, key, key.length));
        }
    }

    /** Returns null until every index has been scanned. */
    @Nullable
    AuditResult findResult() {
        if (IntStream.range(0, frontiers.length).anyMatch(indexNumber -> frontiers[indexNumber] != null)) {
            return null;
        }
        return new AuditResult(
                Set.copyOf(keyspaceIds),
                IntStream.range(0, buckets.length)
                        .filter(bucket -> buckets[bucket] != 0)
                        .boxed()
                        .collect(Collectors.toSet()));
    }
}
