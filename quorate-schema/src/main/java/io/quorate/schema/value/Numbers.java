package io.quorate.schema.value;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Conversions between the Java classes of numeric values. */
public final class Numbers {
    public static final BigInteger MAX_UNSIGNED_LONG =
            BigInteger.ONE.shiftLeft(Long.SIZE).subtract(BigInteger.ONE);

    private Numbers() {}

    /** Returns the integer that the 64 {@code bits} stand for as an unsigned number. */
    public static Number fromUnsigned(long bits) {
        return bits >= 0 ? Long.valueOf(bits) : BigInteger.valueOf(bits).and(MAX_UNSIGNED_LONG);
    }

    /** Returns {@code number} as a decimal; for a floating-point number, the shortest that identifies its double. */
    public static BigDecimal toDecimal(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case Long integer -> BigDecimal.valueOf(integer);
            case BigInteger integer -> new BigDecimal(integer);
            default -> BigDecimal.valueOf(number.doubleValue());
        };
    }

    /** Returns the negation of a non-negative literal. */
    public static Number negateNumber(Number number) {
        return switch (number) {
            case Long integer -> (Number) (-integer);
            case Double real -> (Number) (-real);
            default -> toDecimal(number).negate();
        };
    }

    /** Returns {@code value} as a {@code Long} if it is in that range. */
    public static Number narrowInteger(BigInteger value) {
        return value.bitLength() < Long.SIZE ? Long.valueOf(value.longValue()) : value;
    }
}
