package io.quorate.sql.plan;

import io.quorate.language.expression.EvaluationContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows by key, in flat arrays: a probe for an integer reads no object until it has found a row. Rows with equal keys
 * keep their order.
 */
final class RowHashTable {
    /** The array elements of one entry, with the room that doubling leaves unused. */
    static final int ENTRY_BYTES = 56;

    private static final int INITIAL_CAPACITY = 16;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int END = -1;

    /** For each entry, its integer key or the hash code of its other key, and then the next entry of its bucket. */
    private long[] entries = new long[2 * INITIAL_CAPACITY];

    /** Null for an integer key. */
    private @Nullable Object[] keys = new @Nullable Object[INITIAL_CAPACITY];

    private @Nullable Object[][] rows = new @Nullable Object[INITIAL_CAPACITY][];
    private int[] buckets = {};
    private boolean hasOnlyIntegers = true;
    private int size;

    void addRow(Object key, @Nullable Object[] row) {
        if (size == rows.length) {
            entries = Arrays.copyOf(entries, 4 * size);
            keys = Arrays.copyOf(keys, 2 * size);
            rows = Arrays.copyOf(rows, 2 * size);
        }
        entries[2 * size] = computeCode(key);
        keys[size] = key instanceof Long ? null : key;
        hasOnlyIntegers &= key instanceof Long;
        rows[size++] = row;
    }

    /** Follows the last {@link #addRow}. */
    void linkEntries() {
        buckets = new int[2 * rows.length];
        Arrays.fill(buckets, END);
        for (int entry = size - 1; entry >= 0; entry--) {
            int bucket = findBucket(entries[2 * entry]);
            entries[2 * entry + 1] = buckets[bucket];
            buckets[bucket] = entry;
        }
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Passes the rows with {@code key} to {@code consumer} until it returns false, and returns whether it never did. */
    boolean visitRows(Object key, EvaluationContext context, Predicate<@Nullable Object[]> consumer) {
        long code = computeCode(key);
        Object objectKey = key instanceof Long ? null : key;
        boolean comparesObjects = objectKey != null || !hasOnlyIntegers;
        for (int entry = buckets[findBucket(code)]; entry != END; entry = (int) entries[2 * entry + 1]) {
            if (entries[2 * entry] != code || (comparesObjects && !Objects.equals(objectKey, keys[entry]))) {
                context.recordEvaluations(1);
            } else if (!consumer.test(rows[entry])) {
                return false;
            }
        }
        return true;
    }

    private static long computeCode(Object key) {
        if (key instanceof List<?> values) {
            // The hash code of a list is equal for many tuples of small integers.
            long code = 0;
            for (Object value : values) {
                code = (code + computeCode(value)) * HASH_MULTIPLIER;
            }
            return code;
        }
        return key instanceof Long integer ? integer : key.hashCode();
    }

    private int findBucket(long code) {
        return (int) ((code * HASH_MULTIPLIER) >>> (Long.SIZE - Integer.numberOfTrailingZeros(buckets.length)));
    }
}
