package io.quorate.schema.value;

import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.ConversionVersion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The number that a string starts with, as MySQL reads it. */
public record NumericText(BigDecimal value, Status status) {
    /** How much of the string is a number. */
    public enum Status {
        /** All of it, apart from surrounding white space. */
        COMPLETE,
        /** Other characters follow the number. */
        TRUNCATED,
        /** It does not start with a number, and the value is 0. */
        INVALID
    }

    private static final Pattern NUMBER =
            Pattern.compile("\\s*+([-+]?)(?=\\.?\\d)0*+(\\d*+)(?:\\.(\\d*+))?(?:[eE]([-+]?\\d++))?\\s*+");

    private static final Pattern NEGATIVE_NUMBER = Pattern.compile("\\s*+-\\.?\\d");

    private static final Pattern LEADING_LINE_BREAK = Pattern.compile("[ \\t]*+\\s");

    // Both limits are far beyond the range and precision of every type. They bound the cost of arithmetic on the value.
    private static final int MAX_DIGITS = 800;
    private static final int MAX_SCALE = 1_200;

    /** Returns {@code value}, which was parsed from {@code text}, as a double that keeps the sign of a zero. */
    public static double toDouble(BigDecimal value, String text) {
        return value.signum() == 0 && NEGATIVE_NUMBER.matcher(text).lookingAt() ? -0.0 : value.doubleValue();
    }

    /** Like {@link #parse}, for an integer, before which MySQL skips only spaces and tabs. */
    public static NumericText parseForInteger(String text) {
        return LEADING_LINE_BREAK.matcher(text).lookingAt()
                        && ConversionVersion.getCurrentOrStatementVersion().isAtLeast(ConversionVersion.V3)
                ? new NumericText(BigDecimal.ZERO, Status.INVALID)
                : parse(text);
    }

    /** Returns whether {@code text} has only white space. */
    public static boolean isBlank(String text) {
        return ConversionVersion.getCurrentOrStatementVersion().isAtLeast(ConversionVersion.V3)
                ? text.chars().allMatch(StringCoercion::isWhitespace)
                : text.isBlank();
    }

    public static NumericText parse(String text) {
        Matcher matcher = NUMBER.matcher(text);
        if (!matcher.lookingAt()) {
            return new NumericText(BigDecimal.ZERO, Status.INVALID);
        }
        String digits = matcher.group(2) + requireNonNullElse(matcher.group(3), "");
        int digitCount = Math.min(digits.length(), MAX_DIGITS);
        double exponent = Double.parseDouble(requireNonNullElse(matcher.group(4), "0"));
        int scale = (int) Math.clamp(digitCount - matcher.group(2).length() - exponent, -MAX_SCALE, MAX_SCALE);
        BigDecimal value =
                new BigDecimal(new BigInteger(matcher.group(1) + "0" + digits.substring(0, digitCount)), scale);
        return new NumericText(
                value.setScale(Math.max(scale, 0)),
                matcher.end() == text.length() ? Status.COMPLETE : Status.TRUNCATED);
    }
}
