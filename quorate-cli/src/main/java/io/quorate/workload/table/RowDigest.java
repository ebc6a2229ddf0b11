package io.quorate.workload.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The count and an order-independent checksum of rows or index entries. */
record RowDigest(long count, long checksum) {

    private static final Hasher64 TEXT_HASHER = Hashing.komihash5_0();

    /** Accumulates the digest of some columns of a result. */
    static final class Builder {
        private final int[] positions;
        private long count;
        private long checksum;

        Builder(List<ColumnModel> resultColumns, List<ColumnModel> digestedColumns) {
            this.positions =
                    digestedColumns.stream().mapToInt(resultColumns::indexOf).toArray();
        }

        void addRow(@Nullable Object[] values) {
            long hash = 0;
            for (int position : positions) {
                hash = ValueGenerator.mixBits(hash + hashValue(values[position]));
            }
            count++;
            checksum += hash;
        }

        RowDigest build() {
            return new RowDigest(count, checksum);
        }
    }

    RowDigest add(RowDigest other) {
        return new RowDigest(count + other.count, checksum + other.checksum);
    }

    static long hashValue(@Nullable Object value) {
        return switch (value) {
            case null -> Long.MIN_VALUE;
            case Long number -> number;
            case String text -> TEXT_HASHER.hashCharsToLong(text);
            case LocalDateTime time -> time.toInstant(ZoneOffset.UTC).toEpochMilli();
            default -> TEXT_HASHER.hashCharsToLong(value.toString());
        };
    }
}
