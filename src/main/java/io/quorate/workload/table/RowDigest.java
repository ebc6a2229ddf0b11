package io.quorate.workload.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The count and an order-independent checksum of rows or index entries. */
record RowDigest(long count, long checksum) {
    static final RowDigest EMPTY = new RowDigest(0, 0);
    private static final Hasher64 TEXT_HASHER = Hashing.komihash5_0();

    /** Returns the digest with one more row, which consists of the values at {@code positions}. */
    RowDigest addRow(@Nullable Object[] values, int[] positions) {
        long hash = 0;
        for (int position : positions) {
            hash = ValueGenerator.mixBits(hash + hashValue(values[position]));
        }
        return new RowDigest(count + 1, checksum + hash);
    }

    private static long hashValue(@Nullable Object value) {
        return switch (value) {
            case null -> Long.MIN_VALUE;
            case Long number -> number;
            case String text -> TEXT_HASHER.hashCharsToLong(text);
            case LocalDateTime time -> time.toInstant(ZoneOffset.UTC).toEpochMilli();
            default -> TEXT_HASHER.hashCharsToLong(value.toString());
        };
    }
}
