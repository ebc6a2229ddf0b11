package io.quorate.schema.value;

import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * Parses a JSON number to the double that MySQL stores for it. MySQL accumulates the digits in a double and scales that by a
 * power of ten, so each step rounds (journal/bugs/bug-json-doubles-differ-on-replica.md).
 */
final class ApproximateDoubleParser {
    private static final int MAX_EXPONENT = 308;
    private static final double[] POWERS_OF_TEN = IntStream.rangeClosed(0, MAX_EXPONENT)
            .mapToDouble(exponent -> Double.parseDouble("1e" + exponent))
            .toArray();

    /** Further digits of the fraction are ignored. The first digit of the integer part does not count. */
    private static final int MAX_DIGIT_COUNT = 17;

    private static final long MAX_EXACT_INTEGER = (1L << 53) - 1;
    private static final long MAX_UNSIGNED = -1L;

    private final String text;
    private int position;
    private int digitCount;
    private long integer;
    private double significand;
    private boolean isInexact;

    private ApproximateDoubleParser(String text) {
        this.text = text;
    }

    /** {@code text} must be a valid JSON number. The result is infinite if it is too large. */
    static double parseNumber(String text) {
        return new ApproximateDoubleParser(text).readNumber();
    }

    private double readNumber() {
        boolean isNegative = skipCharacter('-');
        readIntegerPart(isNegative ? Long.MIN_VALUE : MAX_UNSIGNED);
        long exponent = skipCharacter('.') ? -readFraction() : 0;
        convertToDouble();
        if (position < text.length()) {
            exponent += (long)
                    Math.clamp(Double.parseDouble(text.substring(position + 1)), Integer.MIN_VALUE, Integer.MAX_VALUE);
        }
        double magnitude = exponent < -MAX_EXPONENT
                ? scaleValue(scaleValue(significand, -MAX_EXPONENT), exponent + MAX_EXPONENT)
                : scaleValue(significand, exponent);
        return isNegative ? -magnitude : magnitude;
    }

    /** {@code limit} is the unsigned value up to which the digits are accumulated exactly. */
    private void readIntegerPart(long limit) {
        integer = readDigit();
        while (hasDigit()) {
            int digit = readDigit();
            if (!isInexact && Long.compareUnsigned(integer, Long.divideUnsigned(limit - digit, 10)) <= 0) {
                integer = integer * 10 + digit;
                digitCount++;
            } else {
                convertToDouble();
                significand = significand * 10 + digit;
            }
        }
    }

    /** Returns the number of digits that have become part of the significand. */
    private int readFraction() {
        int scale = 0;
        while (!isInexact && hasDigit() && Long.compareUnsigned(integer, MAX_EXACT_INTEGER) <= 0) {
            integer = integer * 10 + readDigit();
            scale++;
            digitCount += integer == 0 ? 0 : 1;
        }
        convertToDouble();
        while (hasDigit()) {
            int digit = readDigit();
            if (digitCount < MAX_DIGIT_COUNT) {
                significand = significand * 10 + digit;
                scale++;
                digitCount++;
            }
        }
        return scale;
    }

    private void convertToDouble() {
        if (!isInexact) {
            significand =
                    integer >= 0 ? (double) integer : new BigInteger(Long.toUnsignedString(integer)).doubleValue();
            isInexact = true;
        }
    }

    private static double scaleValue(double value, long exponent) {
        if (exponent < -MAX_EXPONENT || value == 0) {
            return 0;
        }
        if (exponent > MAX_EXPONENT) {
            return Double.POSITIVE_INFINITY;
        }
        return exponent < 0 ? value / POWERS_OF_TEN[(int) -exponent] : value * POWERS_OF_TEN[(int) exponent];
    }

    private boolean skipCharacter(char expected) {
        boolean isNext = position < text.length() && text.charAt(position) == expected;
        position += isNext ? 1 : 0;
        return isNext;
    }

    private boolean hasDigit() {
        return position < text.length() && Character.isDigit(text.charAt(position));
    }

    private int readDigit() {
        return text.charAt(position++) - '0';
    }
}
