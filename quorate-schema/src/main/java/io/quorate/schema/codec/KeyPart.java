package io.quorate.schema.codec;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteWriter;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.collation.Utf8;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of one column in the keys of one index. Thread-safe.
 *
 * <p>A descending part is a marker byte, which keeps it from starting with 0xFF, and the complement of the ascending
 * part.
 *
 * <p>A prefix part holds the leading characters of a string. Under the Unicode Collation Algorithm, equal strings such
 * as "ß" and "ss" can differ in those. There a non-unique index holds leading weights instead, so that equal strings
 * have equal keys. A unique index has to keep the characters, because they define what a duplicate is.
 */
public final class KeyPart {
    private enum Truncation {
        NONE,
        CHARACTERS,
        WEIGHTS
    }

    private static final int DESCENDING_MARKER = 0x01;
    private static final int COMPLEMENT_MASK = 0xFF;

    private final ColumnType type;
    private final @Nullable CollationKeys collationKeys;
    private final boolean isFloatingPoint;
    private final boolean descending;
    private final int prefixLength;
    private final Truncation truncation;
    private final boolean trimsPrefix;

    public KeyPart(ColumnType type, IndexPart part, boolean unique) {
        this.type = type;
        collationKeys =
                type.kind().isString() || type.kind() == TypeKind.JSON ? CollationKeys.of(type.collation()) : null;
        isFloatingPoint = type.kind().isFloatingPoint();
        descending = part.descending();
        prefixLength = part.prefixLength();
        // For InnoDB, prefixes of a CHAR that differ only in trailing spaces are duplicates under any collation.
        trimsPrefix =
                unique && type.kind() == TypeKind.CHAR && !type.collation().isPadSpace();
        boolean countsWeights = type.kind().isBinary() || (type.collation().usesUnicodeAlgorithm() && !unique);
        truncation = !part.isPrefix() ? Truncation.NONE : countsWeights ? Truncation.WEIGHTS : Truncation.CHARACTERS;
    }

    static Stream<KeyPart> streamParts(TableDefinition table, IndexDefinition index) {
        return index.parts().stream()
                .map(part -> new KeyPart(
                        table.findColumnById(part.columnId()).orElseThrow().type(), part, index.unique()));
    }

    /** Returns whether {@code other} cuts every string to the same prefix as this part. */
    public boolean hasSameTruncation(KeyPart other) {
        return truncation == other.truncation
                && prefixLength == other.prefixLength
                && (truncation != Truncation.CHARACTERS || trimsPrefix == other.trimsPrefix);
    }

    public ColumnType getType() {
        return type;
    }

    /** Returns whether the key form of every field is the field itself. */
    boolean copiesFields() {
        return collationKeys == null && !isFloatingPoint && !descending;
    }

    public boolean isDescending() {
        return descending;
    }

    /** Returns whether different values can have equal keys. */
    public boolean isPrefix() {
        return truncation != Truncation.NONE;
    }

    /** Returns whether equal values have equal keys, and the order of keys never contradicts that of values. */
    public boolean isMonotonic() {
        return truncation != Truncation.CHARACTERS
                || !(trimsPrefix || type.collation().usesUnicodeAlgorithm());
    }

    /** Returns {@code precedingParts} followed by the part for {@code value}. */
    public byte[] extendKey(byte[] precedingParts, @Nullable Object value) {
        ByteWriter output = new ByteWriter(precedingParts.length + 16);
        output.writeBytes(precedingParts);
        appendValue(value, output);
        return output.toByteArray();
    }

    /**
     * Returns {@code precedingParts} followed by each part that a string equal to {@code value} can have if this part
     * is not {@linkplain #isMonotonic monotonic}: one for each number of leading weights.
     */
    public Stream<byte[]> streamPossibleKeys(byte[] precedingParts, Text value) {
        CollationKeys keys = requireNonNull(collationKeys);
        byte[] string = value.bytes();
        // A weight takes at least one byte of the whole key.
        return IntStream.range(0, keys.getKey(string).length).mapToObj(weightCount -> {
            ByteWriter output = new ByteWriter();
            output.writeBytes(precedingParts);
            int partOffset = beginPart(output);
            keys.appendTruncatedKey(string, 0, string.length, weightCount, output);
            endPart(partOffset, output);
            return output.toByteArray();
        });
    }

    void appendValue(@Nullable Object value, ByteWriter output) {
        int partOffset = beginPart(output);
        if (value != null && collationKeys != null) {
            byte[] string = value instanceof Text text ? text.bytes() : ((Binary) value).bytes();
            appendString(collationKeys, string, 0, string.length, output);
        } else if (isFloatingPoint && value instanceof Number number && number.doubleValue() == 0) {
            Fields.writeLong(0, output);
        } else {
            ValueCodec.writeValue(type, value, output);
        }
        endPart(partOffset, output);
    }

    /** Appends the key form of the field from {@code start} to {@code end}. */
    void appendField(byte[] row, int start, int end, ByteWriter output) {
        int partOffset = beginPart(output);
        if (collationKeys != null && row[start] != Fields.NULL) {
            int stringOffset = Fields.getStringOffset(row, start);
            appendString(collationKeys, row, stringOffset, end - stringOffset, output);
        } else if (isFloatingPoint
                && Fields.isLong(row, start)
                && Fields.readLong(row, start) == ValueCodec.NEGATIVE_ZERO) {
            Fields.writeLong(0, output);
        } else {
            output.writeBytes(row, start, end - start);
        }
        endPart(partOffset, output);
    }

    private void appendString(CollationKeys keys, byte[] string, int offset, int length, ByteWriter output) {
        if (truncation == Truncation.NONE) {
            keys.appendKey(string, offset, length, output);
        } else if (truncation == Truncation.CHARACTERS) {
            int size = Utf8.getPrefixSize(string, offset, length, prefixLength);
            while (trimsPrefix && size > 0 && string[offset + size - 1] == ' ') {
                size--;
            }
            keys.appendKey(string, offset, size, output);
        } else {
            keys.appendTruncatedKey(string, offset, length, prefixLength, output);
        }
    }

    /** Returns the offset at which the ascending form starts. */
    private int beginPart(ByteWriter output) {
        if (descending) {
            output.writeByte(DESCENDING_MARKER);
        }
        return output.length();
    }

    private void endPart(int partOffset, ByteWriter output) {
        if (descending) {
            complementBytes(output.array(), partOffset, output.length());
        }
    }

    private static void complementBytes(byte[] bytes, int start, int end) {
        for (int i = start; i < end; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
    }

    boolean isNull(byte[] key, int offset) {
        return (descending ? ~key[offset + 1] : key[offset]) == Fields.NULL;
    }

    @Nullable
    Object readValue(byte[] key, int offset) {
        if (!descending) {
            return ValueCodec.readValue(type, key, offset);
        }
        byte[] field = Arrays.copyOfRange(key, offset + 1, skipPart(key, offset));
        complementBytes(field, 0, field.length);
        return ValueCodec.readValue(type, field, 0);
    }

    /** Returns the offset just after the part that starts at {@code offset}. */
    int skipPart(byte[] key, int offset) {
        if (collationKeys == null || isNull(key, offset)) {
            return descending ? Fields.skipComplementedField(key, offset + 1) : Fields.skipField(key, offset);
        }
        return descending
                ? collationKeys.skipKey(key, offset + 1, COMPLEMENT_MASK)
                : collationKeys.skipKey(key, offset, 0);
    }

    /** Appends the part of {@code source} from {@code start} to {@code end} of {@code key}, in this part's direction. */
    void appendPart(KeyPart source, byte[] key, int start, int end, ByteWriter output) {
        int partOffset = beginPart(output);
        int valueOffset = source.descending ? start + 1 : start;
        output.writeBytes(key, valueOffset, end - valueOffset);
        if (descending != source.descending) {
            complementBytes(output.array(), partOffset, output.length());
        }
    }
}
