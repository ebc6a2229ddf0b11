package io.quorate.schema.collation;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Collation;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Encodes strings as keys whose unsigned byte order is the order of a collation. Thread-safe.
 *
 * <p>Two strings have equal keys exactly if the collation finds them equal. No key is a prefix of another and none
 * starts with 0x00 or 0xFF, so keys can be concatenated, 0x00 can stand for NULL and 0xFF can end a range.
 */
public abstract sealed class CollationKeys permits BytewiseKeys, WeightedKeys {
    private static final Map<Collation, CollationKeys> INSTANCES = new ConcurrentHashMap<>();

    CollationKeys() {}

    /** Returns the encoder of {@code collation}, loading its weights on first use. */
    public static CollationKeys of(Collation collation) {
        Collation ordering = getOrdering(collation);
        CollationKeys keys = INSTANCES.get(ordering);
        return keys != null ? keys : INSTANCES.computeIfAbsent(ordering, CollationKeys::createKeys);
    }

    /** Returns whether both collations give the same key to every string that is valid in both. */
    public static boolean haveSameKeys(Collation first, Collation second) {
        return getOrdering(first) == getOrdering(second);
    }

    private static Collation getOrdering(Collation collation) {
        return switch (collation) {
            case UTF8MB3_GENERAL_CI, ASCII_GENERAL_CI -> Collation.UTF8MB4_GENERAL_CI;
            case UTF8MB3_UNICODE_CI -> Collation.UTF8MB4_UNICODE_CI;
            case UTF8MB3_BIN, ASCII_BIN -> Collation.UTF8MB4_BIN;
            case UTF8MB4_0900_BIN -> Collation.BINARY;
            default -> collation;
        };
    }

    private static CollationKeys createKeys(Collation ordering) {
        return switch (ordering) {
            case BINARY -> new BytewiseKeys();
            case UTF8MB4_BIN -> new WeightedKeys(WeightTable.CODE_POINTS, ordering.isPadSpace());
            default -> new WeightedKeys(WeightTable.loadResource(ordering), ordering.isPadSpace());
        };
    }

    /** Appends the key of a string, which is UTF-8 unless the collation is {@link Collation#BINARY}. */
    public abstract void appendKey(byte[] string, int offset, int length, ByteWriter output);

    /**
     * Appends the key of the first {@code maxWeightCount} weights of a string. A longer string can get the key of a
     * shorter one, but the order of two strings is never reversed.
     */
    public abstract void appendTruncatedKey(
            byte[] string, int offset, int length, int maxWeightCount, ByteWriter output);

    /** Returns the number of weights of {@code string}, with those of trailing spaces. It allocates nothing. */
    public abstract long countWeights(byte[] string);

    /** Returns the offset just after the key that starts at {@code offset}, whose bytes are XORed with {@code mask}. */
    public abstract int skipKey(byte[] key, int offset, int mask);

    public final byte[] getKey(byte[] string) {
        ByteWriter output = new ByteWriter(string.length + 1);
        appendKey(string, 0, string.length, output);
        return output.length() == output.array().length ? output.array() : output.toByteArray();
    }

    /** Returns whether the strings are equal, with trailing spaces significant even under PAD SPACE. */
    public final boolean isEqualWithoutPadding(byte[] left, byte[] right) {
        return compare(appendPeriod(left), appendPeriod(right)) == 0;
    }

    /** Returns a key that two strings share exactly if {@link #isEqualWithoutPadding}. It has a byte or more for each weight. */
    public final byte[] getKeyWithoutPadding(byte[] string) {
        return getKey(appendPeriod(string));
    }

    private static byte[] appendPeriod(byte[] string) {
        byte[] extended = Arrays.copyOf(string, string.length + 1);
        extended[string.length] = '.';
        return extended;
    }

    public final int compare(byte[] left, byte[] right) {
        return Arrays.equals(left, right) ? 0 : Arrays.compareUnsigned(getKey(left), getKey(right));
    }
}
