package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values as keys of one index. Thread-safe.
 *
 * <p>The unsigned byte order of keys is the SQL order of their values, NULL lowest. Each column's part is
 * self-delimiting. The key of a secondary index is its columns followed by the primary key. Every value must already
 * have the representation of its column's type, but need not be within its range or length.
 */
public final class KeyCodec {
    private static final int INITIAL_CAPACITY = 48;

    private final KeyPart[] parts;
    private final int[] positions;

    public KeyCodec(TableDefinition table, IndexDefinition index) {
        List<IndexDefinition> indexes = index.isPrimary() ? List.of(index) : List.of(index, table.primaryKey());
        positions = indexes.stream()
                .flatMap(each -> each.columnIds().stream())
                .mapToInt(table::findColumnPositionById)
                .toArray();
        parts = indexes.stream()
                .flatMap(each -> KeyPart.streamParts(table, each))
                .toArray(KeyPart[]::new);
    }

    /** Returns the part at {@code partNumber} of a stored key. */
    public KeyPart getPart(int partNumber) {
        return parts[partNumber];
    }

    /**
     * Returns an exclusive upper bound of the keys that start with {@code prefix}, which consists of whole parts. No
     * part starts with 0xFF.
     */
    public static byte[] getPrefixEnd(byte[] prefix) {
        byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
        end[prefix.length] = (byte) 0xFF;
        return end;
    }

    /** Returns the stored key of {@code row}, whose values are indexed by column position. */
    public byte[] encodeKey(@Nullable Object[] row) {
        ByteWriter output = new ByteWriter(INITIAL_CAPACITY);
        for (int i = 0; i < parts.length; i++) {
            parts[i].appendValue(row[positions[i]], output);
        }
        return output.toByteArray();
    }

    /** Returns the length of the first {@code partCount} parts of a stored key. */
    public int getPrefixLength(byte[] key, int partCount) {
        int offset = 0;
        for (int i = 0; i < partCount; i++) {
            offset = parts[i].skipPart(key, offset);
        }
        return offset;
    }

    /** Returns whether a key holds the exact value of a column of {@code type}. */
    public static boolean isDecodable(ColumnType type) {
        return type.kind().isExactNumeric()
                || type.kind().isTemporal()
                || type.kind().isEnumOrSet();
    }

    /** Returns a row with the {@code selected} columns, all of which must be decodable parts of {@code key}. */
    public @Nullable Object[] decodeColumns(byte[] key, boolean[] selected) {
        @Nullable Object[] values = new @Nullable Object[selected.length];
        int offset = 0;
        for (int i = 0; i < parts.length; i++) {
            if (selected[positions[i]]) {
                values[positions[i]] = parts[i].readValue(key, offset);
            }
            offset = parts[i].skipPart(key, offset);
        }
        return values;
    }

    /** Returns the common prefix of the keys whose first columns equal {@code leadingValues}. */
    public byte[] encodePrefix(@Nullable Object... leadingValues) {
        ByteWriter output = new ByteWriter(INITIAL_CAPACITY);
        for (int i = 0; i < leadingValues.length; i++) {
            parts[i].appendValue(leadingValues[i], output);
        }
        return output.toByteArray();
    }

    /**
     * Returns the prefix in the index of {@code other} for the first {@code partCount} parts of {@code key}, or null if one
     * of them is NULL. The columns of the two indexes must have equal bytes for equal values.
     */
    public byte @Nullable [] convertPrefix(byte[] key, int partCount, KeyCodec other) {
        ByteWriter output = new ByteWriter(INITIAL_CAPACITY);
        int offset = 0;
        for (int i = 0; i < partCount; i++) {
            if (parts[i].isNull(key, offset)) {
                return null;
            }
            int end = parts[i].skipPart(key, offset);
            other.parts[i].appendPart(parts[i], key, offset, end, output);
            offset = end;
        }
        return output.toByteArray();
    }
}
