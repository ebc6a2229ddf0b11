package io.quorate.schema;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The type of a column or an expression.
 *
 * @param length characters of CHAR and VARCHAR, bytes of BINARY and VARBINARY, precision of DECIMAL, bits of BIT, 1 for
 *     TINYINT(1), the digits of a computed integer if they are known, otherwise 0
 * @param scale fractional digits of DECIMAL, TIME, DATETIME and TIMESTAMP, otherwise 0
 * @param collation {@link Collation#BINARY} except for text, ENUM, SET and JSON
 */
public record ColumnType(
        TypeKind kind, int length, int scale, boolean unsigned, Collation collation, List<String> enumValues) {
    public static final int MAX_DECIMAL_PRECISION = 65;
    public static final int MAX_DECIMAL_SCALE = 30;
    public static final int MAX_TEMPORAL_SCALE = 6;

    public static final ColumnType BOOLEAN = of(TypeKind.TINYINT, 1, 0);
    public static final ColumnType INT = of(TypeKind.INT);
    /** The result type of the NULL literal. No other byte string is unsigned. */
    public static final ColumnType NULL = of(TypeKind.VARBINARY, 0, 0).withUnsigned(true);

    public static final ColumnType BIGINT = of(TypeKind.BIGINT);
    public static final ColumnType BIGINT_UNSIGNED = BIGINT.withUnsigned(true);
    public static final ColumnType YEAR = of(TypeKind.YEAR).withUnsigned(true);
    /** The result type of the function YEAR. No other SMALLINT has a length. */
    public static final ColumnType COMPUTED_YEAR = of(TypeKind.SMALLINT, 4, 0).withUnsigned(true);

    public static final ColumnType DOUBLE = of(TypeKind.DOUBLE);
    public static final ColumnType DATE = of(TypeKind.DATE);
    public static final ColumnType JSON = of(TypeKind.JSON);

    public ColumnType {
        enumValues = List.copyOf(enumValues);
    }

    public static ColumnType of(TypeKind kind) {
        return of(kind, 0, 0);
    }

    /** Returns a signed type with the default collation of {@code kind}. */
    public static ColumnType of(TypeKind kind, int length, int scale) {
        Collation collation = switch (kind.getFamily()) {
            case TEXT, ENUM -> Collation.DEFAULT;
            case JSON -> Collation.UTF8MB4_BIN;
            default -> Collation.BINARY;
        };
        return new ColumnType(kind, length, scale, false, collation, List.of());
    }

    /** Returns the type of a computed integer. Its digits decide the types that are derived from it, not its range. */
    public static ColumnType ofComputedInteger(int digitCount, boolean unsigned) {
        return of(TypeKind.BIGINT, Math.clamp(digitCount, 1, MAX_DECIMAL_PRECISION), 0)
                .withUnsigned(unsigned);
    }

    public static ColumnType ofDecimal(int precision, int scale) {
        return of(TypeKind.DECIMAL, precision, scale);
    }

    public static ColumnType ofVarchar(int length, Collation collation) {
        return of(TypeKind.VARCHAR, length, 0).withCollation(collation);
    }

    public static ColumnType ofEnum(List<String> values, Collation collation) {
        return new ColumnType(TypeKind.ENUM, 0, 0, false, collation, values);
    }

    public ColumnType withUnsigned(boolean newUnsigned) {
        return new ColumnType(kind, length, scale, newUnsigned, collation, enumValues);
    }

    public ColumnType withCollation(Collation newCollation) {
        return new ColumnType(kind, length, scale, unsigned, newCollation, enumValues);
    }

    /** Returns whether a definition of this type names a character set and a collation. */
    public boolean hasCollation() {
        return kind.isText() || kind.isEnumOrSet();
    }

    /** Returns the size of an ENUM or SET value in MySQL. */
    public int getLabelByteCount() {
        int labelCount = enumValues.size();
        if (kind != TypeKind.SET) {
            return labelCount < 256 ? 1 : 2;
        }
        return labelCount > Integer.SIZE ? Long.BYTES : Math.ceilDiv(labelCount, Byte.SIZE);
    }

    /** Returns the largest size of a string or JSON value, in bytes of the type's character set. */
    public long getMaxByteLength() {
        return kind.isLargeObject()
                ? (1L << (Byte.SIZE * kind.getByteWidth())) - 1
                : (long) length * collation.getCharacterSet().getMaxBytesPerCharacter();
    }

    /** Returns the number of characters of the longest value of an ENUM or SET type. */
    public int getMaxLabelLength() {
        IntStream lengths = enumValues.stream().mapToInt(label -> label.codePointCount(0, label.length()));
        return kind == TypeKind.SET
                ? lengths.sum() + enumValues.size() - 1
                : lengths.max().orElseThrow();
    }

    /** Returns the smallest unscaled value of an integer or DECIMAL type, limited to the range of {@code long}. */
    public long getMinUnscaledValue() {
        if (unsigned) {
            return 0;
        }
        long maximum = getMaxUnscaledValue();
        return kind.isInteger() || maximum == Long.MAX_VALUE ? -maximum - 1 : -maximum;
    }

    /** Returns the largest unscaled value of an integer or DECIMAL type, limited to the range of {@code long}. */
    public long getMaxUnscaledValue() {
        if (kind == TypeKind.DECIMAL) {
            return length > 18 ? Long.MAX_VALUE : Math.powExact(10L, length) - 1;
        }
        return countMagnitudeBits() >= Long.SIZE - 1 ? Long.MAX_VALUE : (1L << countMagnitudeBits()) - 1;
    }

    /** Returns the maximum of an integer type, whose bits are read as unsigned. */
    public long getMaxUnsignedValue() {
        return kind == TypeKind.BIGINT && unsigned ? -1 : getMaxUnscaledValue();
    }

    /** Returns the smallest value of an integer or DECIMAL type. */
    public BigDecimal getMinValue() {
        return unsigned || kind.isInteger()
                ? BigDecimal.valueOf(getMinUnscaledValue(), scale)
                : getMaxValue().negate();
    }

    /** Returns the largest value of an integer or DECIMAL type. */
    public BigDecimal getMaxValue() {
        BigInteger limit =
                kind.isInteger() ? BigInteger.ONE.shiftLeft(countMagnitudeBits()) : BigInteger.TEN.pow(length);
        return new BigDecimal(limit.subtract(BigInteger.ONE), scale);
    }

    private int countMagnitudeBits() {
        return kind == TypeKind.BIT ? length : Byte.SIZE * kind.getByteWidth() - (unsigned ? 0 : 1);
    }

    /** Returns the number of decimal digits of a numeric type. */
    public int getPrecision() {
        return switch (kind) {
            case TINYINT -> 3;
            case SMALLINT -> length > 0 ? length : 5;
            case MEDIUMINT -> unsigned ? 8 : 7;
            case INT -> 10;
            case BIGINT -> length > 0 ? length : unsigned ? 20 : 19;
            case YEAR -> 4;
            case FLOAT -> 12;
            case DOUBLE -> 22;
            default -> length;
        };
    }

    /** Returns the type as SHOW COLUMNS prints it. */
    public String toSql() {
        String parameters = switch (kind) {
            case TINYINT -> length == 1 ? "(1)" : "";
            case DECIMAL -> "(" + length + "," + scale + ")";
            case BIT, CHAR, VARCHAR, BINARY, VARBINARY -> "(" + length + ")";
            case TIME, DATETIME, TIMESTAMP -> scale == 0 ? "" : "(" + scale + ")";
            case ENUM, SET -> enumValues.stream().map(SqlQuoting::quoteString).collect(joining(",", "(", ")"));
            default -> "";
        };
        return kind.getSqlName() + parameters + (unsigned && !kind.isBitOrYear() ? " unsigned" : "");
    }
}
