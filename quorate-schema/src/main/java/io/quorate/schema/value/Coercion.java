package io.quorate.schema.value;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a value of any type to the representation of a column, as MySQL does on assignment.
 *
 * <p>A temporal value does not carry its number of fractional digits. To store one in a string column with a given
 * number, format it first.
 */
public final class Coercion {
    private static final Instant MIN_TIMESTAMP = Instant.ofEpochSecond(1);
    private static final Instant END_TIMESTAMP = Instant.ofEpochSecond(1L << 31);

    /** The strings without any time field that MySQL stores as 00:00:00 without a warning. */
    private static final Pattern EMPTY_TIME = Pattern.compile("\\s*+-?(\\.|[eE][-+]?\\d.*)?\\s*+");

    /**
     * Invalid times for some of which MySQL also stores 00:00:00: an exponent after a number, or a number above 32
     * bits.
     */
    private static final Pattern UNCHECKED_TIME =
            Pattern.compile("(?s)\\s*+-?([\\d.:\\s]++[eE][-+]?\\d.*|\\d{10,11}+(\\D.*)?)");

    private Coercion() {}

    /**
     * Converts {@code value} in strict mode.
     *
     * @throws SqlException if it does not fit; the message names {@code rowNumber} unless that is 0
     */
    public static @Nullable Object coerce(@Nullable Object value, Column column, ZoneId zone, long rowNumber) {
        return coerceIgnoringErrors(value, column, zone, rowNumber, error -> {
            throw error;
        });
    }

    /**
     * Converts {@code value} as INSERT IGNORE does: to the nearest value that fits, with a warning.
     *
     * @throws SqlException for invalid JSON, and where MySQL would store a zero date
     */
    public static @Nullable Object coerceIgnoringErrors(
            @Nullable Object value, Column column, ZoneId zone, long rowNumber, Consumer<SqlException> warnings) {
        CoercionErrors errors = new CoercionErrors(column, rowNumber, warnings);
        ColumnType type = column.type();
        if (value == null) {
            if (column.nullable()) {
                return null;
            }
            errors.reportNull();
            return getImplicitDefault(type);
        }
        return switch (type.kind().getFamily()) {
            case INTEGER, DECIMAL, FLOAT, DOUBLE -> NumberCoercion.coerceNumber(value, type, zone, errors);
            case TEXT -> StringCoercion.coerceText(value, type, zone, errors);
            case BINARY -> StringCoercion.coerceBinary(value, type, zone, errors);
            case ENUM -> LabelCoercion.coerceLabel(value, type, zone, errors);
            case DATE, DATETIME, TIMESTAMP -> coerceDateTime(value, type, zone, errors);
            case TIME -> coerceTime(value, type, zone, errors);
            case JSON -> coerceJson(value, errors);
        };
    }

    /**
     * Returns the value that MySQL gives a NOT NULL column of {@code type} that has no default.
     *
     * @throws SqlException if that is a zero date
     */
    public static Object getImplicitDefault(ColumnType type) {
        return switch (type.kind().getFamily()) {
            case INTEGER -> 0L;
            case DECIMAL -> BigDecimal.valueOf(0, type.scale());
            case FLOAT -> 0f;
            case DOUBLE -> 0d;
            case TEXT -> Text.EMPTY;
            case BINARY -> new Binary(new byte[type.kind() == TypeKind.BINARY ? type.length() : 0]);
            case ENUM -> EnumValue.of(type, type.kind() == TypeKind.SET ? 0 : 1);
            case TIME -> Duration.ZERO;
            case JSON -> Text.of("null");
            case DATE, DATETIME, TIMESTAMP -> throw SqlException.unsupported("the zero date 0000-00-00");
        };
    }

    private static Object coerceDateTime(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        LocalDateTime dateTime = Temporals.toDateTime(value, zone);
        // MySQL refuses such a literal, but drops the fraction of such a parameter.
        if (dateTime == null
                && value instanceof Number number
                && Temporals.toDateTime(Numbers.toDecimal(number).setScale(0, RoundingMode.DOWN), zone) != null) {
            throw SqlException.unsupported("reading the fractional number " + number + " as a date");
        }
        if (dateTime != null && Temporals.roundDateTime(dateTime, type.scale()).getYear() > Temporals.MAX_YEAR) {
            errors.reportError(ErrorCode.DATETIME_OVERFLOW, "Datetime field overflow");
        }
        Object result = dateTime == null
                ? null
                : fitDateTime(
                        dateTime, type, type.kind() == TypeKind.TIMESTAMP ? Temporals.resolveZone(value, zone) : zone);
        if (result == null) {
            errors.reportIncorrectValue(type.kind() == TypeKind.DATE ? "date" : "datetime", value);
            return getImplicitDefault(type);
        }
        return result;
    }

    private static @Nullable Object fitDateTime(LocalDateTime dateTime, ColumnType type, ZoneId zone) {
        LocalDateTime rounded = Temporals.roundDateTime(dateTime, type.scale());
        if (rounded.getYear() < 0 || rounded.getYear() > Temporals.MAX_YEAR) {
            return null;
        }
        if (type.kind() != TypeKind.TIMESTAMP) {
            return type.kind() == TypeKind.DATE ? rounded.toLocalDate() : rounded;
        }
        Instant instant = rounded.atZone(zone).toInstant();
        boolean existsInZone = !zone.getRules().getValidOffsets(rounded).isEmpty();
        return existsInZone && !instant.isBefore(MIN_TIMESTAMP) && instant.isBefore(END_TIMESTAMP) ? instant : null;
    }

    private static Duration coerceTime(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        Duration time = Temporals.toTime(value, zone);
        if (time == null) {
            return Temporals.roundTime(coerceInvalidTime(value, zone, errors), type.scale());
        }
        if (time.abs().compareTo(Temporals.MAX_TIME) <= 0) {
            return Temporals.roundTime(time, type.scale());
        }
        errors.reportIncorrectValue("time", value);

        return time.isNegative() ? Temporals.MAX_TIME.negated() : Temporals.MAX_TIME;
    }

    private static Duration coerceInvalidTime(Object value, ZoneId zone, CoercionErrors errors) {
        String text = ValueFormat.format(value, 0, zone);
        if (EMPTY_TIME.matcher(text).matches()) {
            return Duration.ZERO;
        }
        boolean hasOffset = Temporals.hasOffset(text);
        if (!(value instanceof Number)
                && ConversionVersion.getCurrentOrStatementVersion().isAtLeast(ConversionVersion.V3)) {
            Duration time = TemporalScanner.parseTimeAfterZeroDate(text);
            if (time != null) {
                return time;
            }
            TemporalScanner.Prefix<Duration> prefix = TemporalScanner.scanTime(text);
            hasOffset |= prefix != null && prefix.offset() != null;
        }
        if (!(value instanceof Number) && (UNCHECKED_TIME.matcher(text).matches() || hasOffset)) {
            throw SqlException.unsupported("reading " + ValueFormat.describeValue(value, 0) + " as a time");
        }
        errors.reportIncorrectValue("time", value);
        Temporals.refusePartialTime(value);
        return Duration.ZERO;
    }

    private static Text coerceJson(Object value, CoercionErrors errors) {
        String location = "value for " + errors.describeLocation();
        if (value instanceof Binary) {
            throw new SqlException(
                    ErrorCode.INVALID_JSON_CHARACTER_SET,
                    "Cannot create a JSON value from a string with CHARACTER SET 'binary' in " + location);
        }
        if (value instanceof Text || value instanceof EnumValue) {
            return JsonText.normalizeDocument(JsonText.decodeDocument(value), location);
        }
        throw new SqlException(
                ErrorCode.INVALID_JSON_TEXT, "Invalid JSON text: \"not a JSON text, may need CAST\" in " + location);
    }
}
