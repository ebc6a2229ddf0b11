package io.quorate.language.expression;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.ColumnType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted comparison keys on the right of IN. */
public final class KeySet {
    private final @Nullable Object[] keys;

    private KeySet(@Nullable Object[] keys) {
        this.keys = keys;
    }

    /** Sorts and retains {@code keys}. */
    public static KeySet of(@Nullable Object[] keys) {
        Arrays.sort(keys, SortKeys::compareKeys);
        return new KeySet(keys);
    }

    /** Returns the test whether {@code key} is in the {@code KeySet} that {@code set} evaluates to. */
    public static Expression bindMembership(Expression key, Expression set) {
        Expression cachedSet = set.cacheIfConstant();
        return Expression.deriveFrom(List.of(key, set), ColumnType.BIGINT, (row, context) -> {
            Object value = key.evaluate(row, context);
            return ((KeySet) requireNonNull(cachedSet.evaluate(row, context))).testMembership(value);
        });
    }

    private @Nullable Long testMembership(@Nullable Object key) {
        if (key != null && Arrays.binarySearch(keys, key, SortKeys::compareKeys) >= 0) {
            return Conversions.TRUE;
        }
        return keys.length > 0 && (key == null || keys[0] == null) ? null : Conversions.FALSE;
    }
}
