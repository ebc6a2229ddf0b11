package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.base.ByteWriter;
import io.quorate.base.SqlException;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The input and output forms of BIT and YEAR values, which are otherwise unsigned integers. */
public final class BitAndYearValues {
    private static final int MIN_YEAR = 1901;
    private static final int MAX_YEAR = 2155;
    private static final int YEAR_DIGITS = 4;

    private BitAndYearValues() {}

    /** Returns a BIT value as big-endian bytes, or a YEAR value as four digits. */
    public static byte[] toBytes(Number value, ColumnType type) {
        if (type.kind() == TypeKind.YEAR) {
            return (value.intValue() == 0 ? "0000" : value.toString()).getBytes(ISO_8859_1);
        }
        ByteWriter output = new ByteWriter(Long.BYTES);
        output.writeLowBytes(value.longValue(), Math.ceilDiv(type.length(), Byte.SIZE));
        return output.toByteArray();
    }

    /** Takes the 64 bits of an integer, or the bytes of a string. */
    static Number coerceBits(Object value, ColumnType type, CoercionErrors errors) {
        BigInteger bits = switch (value) {
            case Long number -> new BigInteger(Long.toUnsignedString(number));
            case BigInteger number -> number;
            // MySQL takes the bytes of such a literal, but the number in such a parameter.
            case Text text
            when NumericText.parse(text.toString()).status() != NumericText.Status.INVALID ->
                throw SqlException.unsupported("a numeric string as a BIT value; use a number or a bit literal");
            case Text _, Binary _ -> new BigInteger(1, ValueFormat.toBytes(value, 0, ZoneOffset.UTC));
            default -> BigInteger.valueOf(requireSmallInteger(value, type));
        };
        if (bits.bitLength() <= type.length()) {
            return Numbers.narrowInteger(bits);
        }
        errors.reportTooLong();
        return Numbers.narrowInteger(type.getMaxValue().toBigInteger());
    }

    /** Reads 1 to 99 as 1970 to 2069. Zero is the year 2000 only as a string of other than four characters. */
    static Number coerceYear(Object value, ZoneId zone, CoercionErrors errors) {
        boolean isString = value instanceof Text || value instanceof Binary;
        String text = isString ? ValueFormat.format(value, 0, zone) : "";
        if (isString && NumericText.parse(text).status() == NumericText.Status.INVALID) {
            errors.reportIncorrectValue("integer", value);
            return 0L;
        }
        long number = value instanceof Long integer
                ? integer
                : requireSmallInteger(text.matches("\\d{1,9}") ? Long.valueOf(text) : value, ColumnType.YEAR);
        if (number == 0 && (!isString || text.length() == YEAR_DIGITS)) {
            return 0L;
        }
        long year = number >= 0 && number < 100 ? Temporals.addCentury((int) number) : number;
        if (year >= MIN_YEAR && year <= MAX_YEAR) {
            return year;
        }
        errors.reportOutOfRange();
        return 0L;
    }

    private static int requireSmallInteger(Object value, ColumnType type) {
        if (value instanceof Number number
                && number.intValue() >= 0
                && Numbers.toDecimal(number).compareTo(BigDecimal.valueOf(number.intValue())) == 0) {
            return number.intValue();
        }
        throw SqlException.unsupported(
                "converting %s to %s".formatted(ValueFormat.describeValue(value, 0), type.toSql()));
    }
}
