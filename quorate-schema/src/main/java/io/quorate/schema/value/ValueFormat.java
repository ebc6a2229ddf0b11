package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Formats values as MySQL does in the text protocol and in conversions to strings. */
public final class ValueFormat {
    /** As a {@code scale}: six fractional digits if the value has a fraction of a second, otherwise none. */
    public static final int UNKNOWN_SCALE = -1;

    private static final int FLOAT_DIGIT_COUNT = 6;
    private static final int MAX_PLAIN_EXPONENT = 15;
    private static final int MAX_DESCRIPTION_LENGTH = 128;

    static final int MAX_FLOAT_LENGTH = 12;
    static final int MAX_COMPUTED_DOUBLE_LENGTH = 22;
    private static final int MAX_COLUMN_DOUBLE_LENGTH = 24;

    private ValueFormat() {}

    /** Returns the bytes of a string value, or the formatted form of any other. The result must not be modified. */
    public static byte[] toBytes(Object value, int scale, ZoneId zone) {
        return switch (value) {
            case Text text -> text.bytes();
            case Binary binary -> binary.bytes();
            case EnumValue enumValue -> enumValue.label().bytes();
            default -> format(value, scale, zone).getBytes(ISO_8859_1);
        };
    }

    /**
     * Converts {@code value} to a string operand. MySQL formats a floating-point number more briefly here than in a
     * result.
     */
    public static Text toText(Object value, int scale, ZoneId zone, boolean isColumnValue) {
        return switch (value) {
            case Float number -> Text.of(formatFloatingPoint(number, MAX_FLOAT_LENGTH));
            case Double number ->
                Text.of(formatFloatingPoint(
                        number, isColumnValue ? MAX_COLUMN_DOUBLE_LENGTH : MAX_COMPUTED_DOUBLE_LENGTH));
            default -> new Text(toBytes(value, scale, zone));
        };
    }

    /**
     * Returns {@code value} as a string.
     *
     * @param scale the fractional digits of a temporal value; a decimal has its own
     * @param zone the time zone in which a TIMESTAMP is shown
     */
    public static String format(Object value, int scale, ZoneId zone) {
        return switch (value) {
            case Long number -> number.toString();
            case BigDecimal number -> number.toPlainString();
            case LocalDateTime dateTime -> formatDateTime(dateTime, scale);
            case Instant instant -> formatDateTime(LocalDateTime.ofInstant(instant, zone), scale);
            case Duration time -> formatTime(time, scale);
            case Double number -> formatDouble(number);
            case Float number -> formatFloatingPoint(number, Integer.MAX_VALUE);
            case Binary binary -> new String(binary.bytes(), UTF_8);
            case EnumValue enumValue -> enumValue.label().toString();
            default -> value.toString();
        };
    }

    /** Returns a bounded, printable form of {@code value} for an error message. */
    public static String describeValue(@Nullable Object value, int scale) {
        String description = switch (value) {
            case null -> "NULL";
            case Binary binary -> escapeBytes(binary.bytes(), 0, MAX_DESCRIPTION_LENGTH);
            default -> format(value, scale, ZoneOffset.UTC);
        };
        return description.length() > MAX_DESCRIPTION_LENGTH
                ? description.substring(0, MAX_DESCRIPTION_LENGTH) + "..."
                : description;
    }

    static String escapeBytes(byte[] bytes, int offset, int maxCount) {
        StringBuilder output = new StringBuilder();
        for (int i = offset; i < Math.min(bytes.length, offset + maxCount); i++) {
            output.append(
                    bytes[i] >= ' ' && bytes[i] <= '~' ? Character.toString(bytes[i]) : "\\x%02X".formatted(bytes[i]));
        }
        return bytes.length > offset + maxCount ? output + "..." : output.toString();
    }

    public static String formatDouble(double value) {
        return formatFloatingPoint(value, Integer.MAX_VALUE);
    }

    /**
     * Formats a {@code Float} with six digits, or a {@code Double} with as many as identify it and fit
     * {@code maxLength}.
     */
    static String formatFloatingPoint(Number number, int maxLength) {
        double value = number.doubleValue();
        if (value == 0) {
            return Double.compare(value, 0) < 0 ? "-0" : "0";
        }
        BigDecimal digits = (number instanceof Float
                        ? roundDigits(value, FLOAT_DIGIT_COUNT)
                        : findShortestDigits(value))
                .stripTrailingZeros();
        int exponent = getExponent(digits);
        if (exponent >= -MAX_PLAIN_EXPONENT && (exponent < MAX_PLAIN_EXPONENT || digits.scale() > 0)) {
            String plain = digits.toPlainString();
            if (plain.length() <= maxLength) {
                return plain;
            }
        }
        String scientific = formatScientific(digits);
        int excessLength = scientific.length() - maxLength;
        return excessLength <= 0 ? scientific : formatScientific(roundDigits(value, digits.precision() - excessLength));
    }

    /** Returns as many digits of {@code value} as fit in {@code maxLength} characters, which is at least {@link #MAX_FLOAT_LENGTH}. */
    public static String formatToFit(double value, int maxLength) {
        String text = formatFloatingPoint(value, maxLength);
        BigDecimal digits = new BigDecimal(text);
        int integerLength = Math.max(getExponent(digits), 0) + (value < 0 ? 2 : 1);
        // Without an exponent, at least as many digits of such a number fit.
        boolean prefersPlain = text.contains("e") && getExponent(digits) >= -3 && integerLength <= maxLength;
        return prefersPlain && formatFloatingPoint(value, Integer.MAX_VALUE).length() > maxLength
                ? new BigDecimal(value)
                        .setScale(Math.max(maxLength - integerLength - 1, 0), RoundingMode.HALF_EVEN)
                        .stripTrailingZeros()
                        .toPlainString()
                : text;
    }

    /** Java prints at least two digits, although one can identify a subnormal number. */
    private static BigDecimal findShortestDigits(double value) {
        return Math.abs(value) < Double.MIN_NORMAL
                        && ConversionVersion.getCurrentOrStatementVersion() != ConversionVersion.V1
                        && roundDigits(value, 1).doubleValue() == value
                ? roundDigits(value, 1)
                : BigDecimal.valueOf(value);
    }

    private static BigDecimal roundDigits(double value, int digitCount) {
        return new BigDecimal(value).round(new MathContext(digitCount, RoundingMode.HALF_EVEN));
    }

    private static int getExponent(BigDecimal value) {
        return value.precision() - value.scale() - 1;
    }

    private static String formatScientific(BigDecimal value) {
        return value.scaleByPowerOfTen(-getExponent(value)).stripTrailingZeros().toPlainString() + "e"
                + getExponent(value);
    }

    private static String formatDateTime(LocalDateTime dateTime, int scale) {
        StringBuilder output =
                new StringBuilder(26).append(dateTime.toLocalDate()).append(' ');
        return appendClockTime(output, dateTime.toLocalTime().toNanoOfDay(), scale)
                .toString();
    }

    private static String formatTime(Duration time, int scale) {
        return appendClockTime(
                        new StringBuilder(time.isNegative() ? "-" : ""),
                        time.abs().toNanos(),
                        scale)
                .toString();
    }

    private static StringBuilder appendClockTime(StringBuilder output, long nanos, int scale) {
        long seconds = nanos / 1_000_000_000;
        long micros = nanos / 1_000 % 1_000_000;
        appendTwoDigits(output, seconds / 3600).append(':');
        appendTwoDigits(output, seconds / 60 % 60).append(':');
        appendTwoDigits(output, seconds % 60);
        int digitCount = scale == UNKNOWN_SCALE && micros != 0
                ? ColumnType.MAX_TEMPORAL_SCALE
                : Math.min(scale, ColumnType.MAX_TEMPORAL_SCALE);
        return digitCount > 0
                ? output.append('.').append(Long.toString(1_000_000 + micros), 1, 1 + digitCount)
                : output;
    }

    private static StringBuilder appendTwoDigits(StringBuilder output, long value) {
        return output.append(value < 10 ? "0" : "").append(value);
    }
}
