package io.quorate.language.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.TemporalScanner;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.HexFormat;

/** Converts the text of literals to values. */
final class Literals {
    private static final int MAX_LONG_DIGITS = 18;

    /** MySQL reads a longer number as DOUBLE. */
    private static final int MAX_DECIMAL_LENGTH = 82;

    private Literals() {}

    static Object parseExactNumber(byte[] text, int start, int end) {
        if (end - start > MAX_LONG_DIGITS) {
            return parseLongNumber(new String(text, start, end - start, ISO_8859_1));
        }
        long digits = 0;
        int scale = -1;
        for (int i = start; i < end; i++) {
            if (text[i] == '.') {
                scale = end - i - 1;
            } else {
                digits = digits * 10 + text[i] - '0';
            }
        }
        return scale < 0 ? (Object) digits : BigDecimal.valueOf(digits, scale);
    }

    private static Object parseLongNumber(String text) {
        if (text.length() > MAX_DECIMAL_LENGTH) {
            return parseDouble(text);
        }
        BigDecimal number = new BigDecimal(text);
        int bitLength = number.unscaledValue().bitLength();
        if (text.contains(".") || bitLength > Long.SIZE) {
            return number;
        }
        return bitLength == Long.SIZE ? number.unscaledValue() : (Object) number.longValue();
    }

    static double parseDouble(String text) {
        double number = Double.parseDouble(text);
        if (Double.isInfinite(number)) {
            throw new SqlException(
                    ErrorCode.ILLEGAL_VALUE_FOR_TYPE,
                    "Illegal double '" + ValueFormat.describeValue(text, 0) + "' value found during parsing");
        }
        return number;
    }

    static boolean hasOnlyDigits(String digits, boolean hexadecimal) {
        return digits.chars()
                .allMatch(digit -> hexadecimal ? HexFormat.isHexDigit(digit) : digit == '0' || digit == '1');
    }

    /** Parses hexadecimal or binary digits, padded on the left to whole bytes. */
    static Binary parseDigits(String digits, boolean hexadecimal) {
        int bitsPerDigit = hexadecimal ? 4 : 1;
        byte[] bytes = new byte[Math.ceilDiv(digits.length() * bitsPerDigit, Byte.SIZE)];
        for (int i = 0; i < digits.length(); i++) {
            int bitOffset = (digits.length() - 1 - i) * bitsPerDigit;
            bytes[bytes.length - 1 - bitOffset / Byte.SIZE] |=
                    (byte) (HexFormat.fromHexDigit(digits.charAt(i)) << (bitOffset % Byte.SIZE));
        }
        return new Binary(bytes);
    }

    static byte[] removeEscapes(byte[] content, byte quote, boolean backslashEscapes) {
        ByteWriter output = new ByteWriter(content.length);
        int index = 0;
        while (index < content.length) {
            byte current = content[index++];
            if (current == '\\' && backslashEscapes) {
                appendEscapedByte(content[index++], output);
            } else {
                output.writeByte(current);
                index += current == quote ? 1 : 0;
            }
        }
        return output.toByteArray();
    }

    private static void appendEscapedByte(byte escaped, ByteWriter output) {
        if (escaped == '%' || escaped == '_') {
            output.writeByte('\\');
        }
        output.writeByte(
                switch (escaped) {
                    case '0' -> 0;
                    case 'b' -> '\b';
                    case 'n' -> '\n';
                    case 'r' -> '\r';
                    case 't' -> '\t';
                    case 'Z' -> 0x1A;
                    default -> escaped;
                });
    }

    static Node parseTemporal(TypeKind kind, String text) {
        if (kind == TypeKind.TIME) {
            return parseTime(text);
        }
        if (kind == TypeKind.DATETIME && Temporals.hasOffset(text)) {
            throw SqlException.unsupported("a TIMESTAMP literal with a time zone offset; use CAST");
        }
        LocalDateTime value = Temporals.parseDateTime(text);
        if (value == null || (kind == TypeKind.DATE) == Temporals.hasTimeAfterDate(text)) {
            throw createTemporalError(kind, text);
        }
        LocalDateTime rounded = Temporals.roundDateTime(value, ColumnType.MAX_TEMPORAL_SCALE);
        if (rounded.getYear() > Temporals.MAX_YEAR) {
            throw createTemporalError(kind, text);
        }
        return kind == TypeKind.DATE
                ? Node.Literal.of(value.toLocalDate())
                : createTemporalLiteral(rounded, kind, TemporalScanner.countFractionDigits(text));
    }

    private static Node parseTime(String text) {
        Duration value = Temporals.parseTime(text);
        if (value == null
                || TemporalScanner.hasDateBeforeTime(text)
                || (Temporals.roundTime(value, ColumnType.MAX_TEMPORAL_SCALE)
                                        .abs()
                                        .compareTo(Temporals.MAX_TIME)
                                > 0
                        && ConversionVersion.getCurrentOrStatementVersion().isAtLeast(ConversionVersion.V3))) {
            throw createTemporalError(TypeKind.TIME, text);
        }
        int pointIndex = text.indexOf('.');
        return createTemporalLiteral(
                Temporals.roundTime(value, ColumnType.MAX_TEMPORAL_SCALE),
                TypeKind.TIME,
                pointIndex < 0 ? 0 : text.stripTrailing().length() - 1 - pointIndex);
    }

    private static Node createTemporalLiteral(Object value, TypeKind kind, int fractionDigitCount) {
        return new Node.Literal(
                value, ColumnType.of(kind, 0, Math.min(fractionDigitCount, ColumnType.MAX_TEMPORAL_SCALE)));
    }

    private static SqlException createTemporalError(TypeKind kind, String text) {
        return new SqlException(ErrorCode.INCORRECT_VALUE, "Incorrect " + kind + " value: '" + text + "'");
    }
}
