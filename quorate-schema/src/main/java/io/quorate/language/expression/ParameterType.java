package io.quorate.language.expression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.NumericText;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The type that MySQL derives for a placeholder from its context, and to which it converts a bound string. */
public enum ParameterType {
    STRING,
    /** An operand of a bit operator that MySQL applies to the bytes of a string. */
    BIT_STRING,
    SIGNED,
    UNSIGNED,
    /** Unlike {@link #UNSIGNED}, this type does not widen for a fraction or an exponent. */
    YEAR_OR_BIT,
    DECIMAL,
    DOUBLE,
    DATE,
    DATETIME,
    TIME;

    private static final int MAX_SAFE_LONG_DIGITS = 18;
    private static final Pattern INTEGER = Pattern.compile("\\s*+[-+]?\\d++\\s*+");
    private static final Pattern DATE_WITHOUT_TIME = Pattern.compile("\\s*+(\\d{1,8}|\\d++\\D++\\d++\\D++\\d++)\\s*+");
    private static final Pattern TIME_OF_DAY = Pattern.compile("-?\\d{1,3}(:\\d\\d?(:\\d\\d?(\\.\\d{1,6})?)?)?");

    /** Returns the type of a placeholder beside an operand of {@code type}. */
    public static ParameterType of(ColumnType type) {
        if (type.kind().isBitOrYear() || type.equals(ColumnType.COMPUTED_YEAR)) {
            return YEAR_OR_BIT;
        }
        return switch (type.kind().getFamily()) {
            case INTEGER -> type.unsigned() ? UNSIGNED : SIGNED;
            case DECIMAL -> DECIMAL;
            case FLOAT, DOUBLE -> DOUBLE;
            case DATE -> DATE;
            case DATETIME, TIMESTAMP -> DATETIME;
            case TIME -> TIME;
            case ENUM, TEXT, BINARY, JSON -> STRING;
        };
    }

    public boolean isTemporal() {
        return this == DATE || this == DATETIME || this == TIME;
    }

    public boolean isNumeric() {
        return this != STRING && this != BIT_STRING && !isTemporal();
    }

    public ColumnType getColumnType() {
        return switch (this) {
            case SIGNED -> ColumnType.BIGINT;
            case UNSIGNED, YEAR_OR_BIT -> ColumnType.BIGINT_UNSIGNED;
            case DECIMAL -> ColumnType.ofDecimal(ColumnType.MAX_DECIMAL_PRECISION, ColumnType.MAX_DECIMAL_SCALE);
            case DOUBLE -> ColumnType.DOUBLE;
            case DATE -> ColumnType.DATE;
            case DATETIME -> ColumnType.of(TypeKind.DATETIME, 0, ColumnType.MAX_TEMPORAL_SCALE);
            case TIME -> ColumnType.of(TypeKind.TIME, 0, ColumnType.MAX_TEMPORAL_SCALE);
            case STRING, BIT_STRING -> throw new IllegalStateException("a string has no fixed type: type=" + this);
        };
    }

    /** Returns this type, or the wider one that {@code value}, a result of {@link #parseValue}, requires. */
    ParameterType widenFor(Object value) {
        return switch (value) {
            case BigDecimal _ -> DECIMAL;
            case Double _ -> DOUBLE;
            case LocalDateTime _ -> DATETIME;
            default -> this;
        };
    }

    /** Returns the value of {@code bytes} in this type or a wider one, or null unless all of them are such a value. */
    @Nullable
    Object parseValue(byte[] bytes, ZoneId zone) {
        if (this == SIGNED || this == UNSIGNED) {
            long integer = parseDigits(bytes);
            if (integer >= 0) {
                return integer;
            }
        }
        String text = new String(bytes, ISO_8859_1);
        return switch (this) {
            case DATE, DATETIME -> parseDate(text, zone);
            case TIME -> parseTime(text);
            default -> parseNumber(text);
        };
    }

    /** Reads the usual form of a key without allocation. Returns -1 for every other form. */
    private static long parseDigits(byte[] bytes) {
        if (bytes.length == 0 || bytes.length > MAX_SAFE_LONG_DIGITS) {
            return -1;
        }
        long value = 0;
        for (byte digit : bytes) {
            if (digit < '0' || digit > '9') {
                return -1;
            }
            value = 10 * value + (digit - '0');
        }
        return value;
    }

    private @Nullable Number parseNumber(String text) {
        NumericText number = NumericText.parse(text);
        if (number.status() != NumericText.Status.COMPLETE) {
            return null;
        }
        BigDecimal value = number.value();
        if (this != DECIMAL && this != DOUBLE && INTEGER.matcher(text).matches()) {
            // MySQL reads a negative integer as a decimal, even for a signed type.
            BigInteger integer = value.toBigInteger();
            if (integer.signum() >= 0 && integer.bitLength() <= (this == SIGNED ? Long.SIZE - 1 : Long.SIZE)) {
                return Numbers.narrowInteger(integer);
            }
        } else if (this == YEAR_OR_BIT) {
            return null;
        }
        if (this != DOUBLE && Types.countDigitGroups(value) <= Types.MAX_DIGIT_GROUP_COUNT) {
            return value;
        }
        double approximation = NumericText.toDouble(value, text);
        return Double.isFinite(approximation) ? approximation : null;
    }

    private @Nullable Object parseDate(String text, ZoneId zone) {
        LocalDateTime parsed = Temporals.toDateTime(Text.of(text), zone);
        LocalDateTime rounded = parsed == null ? null : Temporals.roundDateTime(parsed, ColumnType.MAX_TEMPORAL_SCALE);
        if (rounded == null || rounded.getYear() > Temporals.MAX_YEAR) {
            return null;
        }
        return this == DATE && DATE_WITHOUT_TIME.matcher(text).matches() ? rounded.toLocalDate() : rounded;
    }

    private static @Nullable Duration parseTime(String text) {
        Duration time = TIME_OF_DAY.matcher(text).matches() ? Temporals.parseTime(text) : null;
        return time == null || time.abs().compareTo(Temporals.MAX_TIME) > 0 ? null : time;
    }
}
