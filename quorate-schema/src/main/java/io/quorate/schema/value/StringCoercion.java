package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteWriter;
import io.quorate.base.SqlException;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.Utf8;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Coercion to the text and binary types. */
final class StringCoercion {

    private static final int MAX_REPORTED_BYTES = 6;

    private StringCoercion() {}

    static Text coerceText(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        Text text = toText(value, type, zone);
        if (value instanceof Binary && type.collation().getCharacterSet() == CharacterSet.ASCII && !text.isAscii()) {
            // MySQL refuses such a literal, but stores the bytes of such a parameter.
            throw SqlException.unsupported("a binary string with non-ASCII bytes in an ascii column");
        }
        long maxLength = type.kind().isLargeObject() ? type.getMaxByteLength() : type.length();
        Text fitted = text.bytes().length <= maxLength && text.isAscii()
                ? text
                : fitText(text.bytes(), type, maxLength, errors);
        return type.kind() == TypeKind.CHAR ? fitted.stripTrailingSpaces() : fitted;
    }

    static Text toText(Object value, ColumnType type, ZoneId zone) {
        return switch (value) {
            case Text text -> text;
            case Binary binary -> type.collation().getCharacterSet().decodeText(binary.bytes());
            default -> new Text(formatValue(value, type, zone));
        };
    }

    private static byte[] formatValue(Object value, ColumnType type, ZoneId zone) {
        if (!(value instanceof Double || value instanceof Float)) {
            return ValueFormat.toBytes(
                    value instanceof LongProduct product ? product.truncateFraction() : value,
                    ValueFormat.UNKNOWN_SCALE,
                    zone);
        }
        int maxDoubleLength = type.kind().isLargeObject() ? ValueFormat.MAX_COMPUTED_DOUBLE_LENGTH : Integer.MAX_VALUE;
        byte[] bytes = ValueFormat.formatFloatingPoint(
                        (Number) value, value instanceof Float ? ValueFormat.MAX_FLOAT_LENGTH : maxDoubleLength)
                .getBytes(UTF_8);
        if (!type.kind().isLargeObject() && bytes.length > type.length()) {
            throw SqlException.unsupported("rounding a floating-point number to fit " + type.toSql());
        }
        return bytes;
    }

    /** Checks the repertoire, and the length in characters or, for a TEXT type, in bytes of the character set. */
    private static Text fitText(byte[] bytes, ColumnType type, long maxLength, CoercionErrors errors) {
        CharacterSet characterSet = type.collation().getCharacterSet();
        boolean countsUtf8Bytes = type.kind().isLargeObject() && characterSet.getMaxBytesPerCharacter() > 1;
        ByteWriter output = new ByteWriter(bytes.length);
        int firstInvalidOffset = -1;
        int position = 0;
        long length = 0;
        while (position < bytes.length && length < maxLength) {
            int codePoint = Utf8.decodeCodePoint(bytes, position, bytes.length);
            int size = Utf8.getEncodedLength(codePoint);
            boolean isValid = codePoint != Utf8.MALFORMED && characterSet.containsCodePoint(codePoint);
            if (!isValid && firstInvalidOffset < 0) {
                firstInvalidOffset = position;
            }
            length += countsUtf8Bytes && isValid ? size : 1;
            if (codePoint == Utf8.MALFORMED || length > maxLength) {
                break;
            }
            if (isValid) {
                output.writeBytes(bytes, position, size);
            } else {
                output.writeByte('?');
            }
            position += size;
        }
        if (firstInvalidOffset >= 0) {
            errors.reportIncorrectValue(
                    "string", Text.of(ValueFormat.escapeBytes(bytes, firstInvalidOffset, MAX_REPORTED_BYTES)));
        } else if (IntStream.range(position, bytes.length).anyMatch(i -> !isWhitespace(bytes[i]))) {
            errors.reportTooLong();
        }
        return new Text(output.toByteArray());
    }

    static boolean isWhitespace(int character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    static Binary coerceBinary(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        byte[] bytes = formatValue(value, type, zone);
        boolean isTooLong = bytes.length > type.getMaxByteLength();
        if (isTooLong) {
            errors.reportTooLong();
        }
        return new Binary(
                isTooLong || type.kind() == TypeKind.BINARY
                        ? Arrays.copyOf(bytes, (int) type.getMaxByteLength())
                        : bytes);
    }
}
