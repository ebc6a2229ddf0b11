package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.Utf8;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Converts the common values of one changed column from field to field, without decoding them. Its results equal those
 * of {@link io.quorate.schema.value.ColumnConversion}, to which it leaves every other value and every error.
 * No value that it converts is a {@link ValueChange}.
 */
sealed interface FieldConversion {
    int MAX_LONG_DIGITS = 18;

    /**
     * Appends the converted form of the field at {@code offset}, which is not NULL, or appends nothing and returns
     * false.
     */
    boolean tryConvert(byte[] row, int offset, ByteWriter output);

    static Optional<FieldConversion> findFor(ColumnType source, ColumnType target) {
        TypeKind from = source.kind();
        TypeKind to = target.kind();
        if (from.isBitOrYear() || to.isBitOrYear()) {
            return Optional.empty();
        }
        boolean isUnpaddedString = to.isString() && to != TypeKind.BINARY;
        int addedScale = target.scale() - source.scale();
        if (from.isExactNumeric() && to.isExactNumeric() && addedScale >= 0 && addedScale <= MAX_LONG_DIGITS) {
            long factor = Math.powExact(10L, addedScale);
            return Optional.of(
                    new Rescale(factor, target.getMinUnscaledValue() / factor, target.getMaxUnscaledValue() / factor));
        }
        if (from.isString() && isUnpaddedString) {
            // Only ASCII has the same bytes as text and as a binary string in every character set.
            CharacterSet repertoire =
                    from.isText() == to.isText() ? target.collation().getCharacterSet() : CharacterSet.ASCII;
            boolean fitsRepertoire = repertoire.containsAll(source.collation().getCharacterSet());
            return Optional.of(
                    new CopyString(getMaxLength(target), fitsRepertoire ? null : repertoire, to == TypeKind.CHAR));
        }
        if (from.isInteger() && isUnpaddedString) {
            return Optional.of(new FormatInteger(getMaxLength(target)));
        }
        if (from.isString() && to.isInteger()) {
            return Optional.of(new ParseInteger(target.getMaxUnscaledValue()));
        }
        return from == TypeKind.ENUM && to == TypeKind.ENUM
                ? Optional.of(MapEnumIndex.of(source, target))
                : Optional.empty();
    }

    /** Returns a size in bytes up to which every string fits {@code type}. */
    private static long getMaxLength(ColumnType type) {
        return type.kind().isLargeObject() ? type.getMaxByteLength() : type.length();
    }

    /** Multiplies an unscaled value from {@code minimum} to {@code maximum}. */
    record Rescale(long factor, long minimum, long maximum) implements FieldConversion {
        @Override
        public boolean tryConvert(byte[] row, int offset, ByteWriter output) {
            if (!Fields.isLong(row, offset)) {
                return false;
            }
            long value = Fields.readLong(row, offset);
            if (value < minimum || value > maximum) {
                return false;
            }
            Fields.writeLong(value * factor, output);
            return true;
        }
    }

    /** Copies a string that fits unchanged; a null {@code repertoire} needs no check. */
    record CopyString(long maxLength, @Nullable CharacterSet repertoire, boolean removesTrailingSpaces)
            implements FieldConversion {
        @Override
        public boolean tryConvert(byte[] row, int offset, ByteWriter output) {
            int start = Fields.getStringOffset(row, offset);
            int end = Fields.skipField(row, offset);
            if (end - start > maxLength
                    || (removesTrailingSpaces && end > start && row[end - 1] == ' ')
                    || (repertoire != null
                            && !Utf8.isAscii(row, start, end)
                            && !containsCharacters(repertoire, row, start, end))) {
                return false;
            }
            output.writeBytes(row, offset, end - offset);
            return true;
        }

        private static boolean containsCharacters(CharacterSet repertoire, byte[] text, int start, int end) {
            for (int position = start; position < end; ) {
                int codePoint = Utf8.decodeCodePoint(text, position, end);
                if (codePoint == Utf8.MALFORMED || !repertoire.containsCodePoint(codePoint)) {
                    return false;
                }
                position += Utf8.getEncodedLength(codePoint);
            }
            return true;
        }
    }

    /** Writes the digits of a non-negative integer. */
    record FormatInteger(long maxLength) implements FieldConversion {
        @Override
        public boolean tryConvert(byte[] row, int offset, ByteWriter output) {
            long value = Fields.isLong(row, offset) ? Fields.readLong(row, offset) : -1;
            int digitCount = 1;
            for (long rest = value / 10; rest > 0; rest /= 10) {
                digitCount++;
            }
            if (value < 0 || digitCount > maxLength) {
                return false;
            }
            Fields.writeStringLength(digitCount, output);
            int start = output.reserve(digitCount);
            for (int position = start + digitCount - 1; position >= start; position--) {
                output.array()[position] = (byte) ('0' + value % 10);
                value /= 10;
            }
            return true;
        }
    }

    /** Reads a string that has only digits, and no leading zero. */
    record ParseInteger(long maximum) implements FieldConversion {
        @Override
        public boolean tryConvert(byte[] row, int offset, ByteWriter output) {
            int start = Fields.getStringOffset(row, offset);
            int end = Fields.skipField(row, offset);
            if (start == end || end - start > MAX_LONG_DIGITS || (row[start] == '0' && end - start > 1)) {
                return false;
            }
            long value = 0;
            for (int position = start; position < end; position++) {
                if (row[position] < '0' || row[position] > '9') {
                    return false;
                }
                value = value * 10 + (row[position] - '0');
            }
            if (value > maximum) {
                return false;
            }
            Fields.writeLong(value, output);
            return true;
        }
    }

    /** Replaces the index of a label with that of the identical label of the target; 0 stands for none. */
    record MapEnumIndex(List<Integer> targetIndexes) implements FieldConversion {
        static MapEnumIndex of(ColumnType source, ColumnType target) {
            Map<String, Integer> indexesByLabel = new HashMap<>();
            target.enumValues().forEach(label -> indexesByLabel.put(label, indexesByLabel.size() + 1));
            return new MapEnumIndex(source.enumValues().stream()
                    .map(label -> indexesByLabel.getOrDefault(label, 0))
                    .toList());
        }

        @Override
        public boolean tryConvert(byte[] row, int offset, ByteWriter output) {
            int index = (int) Fields.readLong(row, offset);
            int targetIndex = index == 0 ? 0 : targetIndexes.get(index - 1);
            if (targetIndex == 0) {
                return false;
            }
            Fields.writeLong(targetIndex, output);
            return true;
        }
    }
}
