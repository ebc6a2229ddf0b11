package io.quorate.schema.codec;

import io.quorate.schema.ByteWriter;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one column type in a key. Thread-safe. */
final class KeyPart {
    private final ColumnType type;
    private final @Nullable CollationKeys collationKeys;
    private final boolean isFloatingPoint;

    KeyPart(ColumnType type) {
        this.type = type;
        collationKeys =
                type.kind().isString() || type.kind() == TypeKind.JSON ? CollationKeys.of(type.collation()) : null;
        isFloatingPoint = type.kind().isFloatingPoint();
    }

    static KeyPart[] listParts(TableDefinition table, IndexDefinition index) {
        return table.getIndexColumns(index).stream()
                .map(column -> new KeyPart(column.type()))
                .toArray(KeyPart[]::new);
    }

    void appendValue(@Nullable Object value, ByteWriter output) {
        if (value != null && collationKeys != null) {
            byte[] string = value instanceof Text text ? text.bytes() : ((Binary) value).bytes();
            collationKeys.appendKey(string, 0, string.length, output);
        } else if (isFloatingPoint && value instanceof Number number && number.doubleValue() == 0) {
            Fields.writeLong(0, output);
        } else {
            ValueCodec.writeValue(type, value, output);
        }
    }

    /** Appends the key form of the field from {@code start} to {@code end}. */
    void appendField(byte[] row, int start, int end, ByteWriter output) {
        if (collationKeys != null && row[start] != Fields.NULL) {
            int stringOffset = Fields.getStringOffset(row, start);
            collationKeys.appendKey(row, stringOffset, end - stringOffset, output);
        } else if (isFloatingPoint
                && Fields.isLong(row, start)
                && Fields.readLong(row, start) == ValueCodec.NEGATIVE_ZERO) {
            Fields.writeLong(0, output);
        } else {
            output.writeBytes(row, start, end - start);
        }
    }

    @Nullable
    Object readValue(byte[] key, int offset) {
        return ValueCodec.readValue(type, key, offset);
    }

    /** Returns the offset just after the part that starts at {@code offset}. */
    int skipPart(byte[] key, int offset) {
        return collationKeys == null || key[offset] == Fields.NULL
                ? Fields.skipField(key, offset)
                : collationKeys.skipKey(key, offset);
    }
}
