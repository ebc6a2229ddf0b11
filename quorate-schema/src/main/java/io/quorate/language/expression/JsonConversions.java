package io.quorate.language.expression;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.json.JsonValue;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.NumericText;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** MySQL's conversions of text to JSON, and of JSON values to numbers, dates and times. */
public final class JsonConversions {
    /** Normalization holds each element of a container as objects of its own. */
    private static final long BUFFER_BYTES_PER_ELEMENT = 48;

    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d++");
    private static final Pattern DATE_TIME =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?)?");
    private static final Pattern TIME = Pattern.compile("\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?");

    /** MySQL's three parsers of numbers each treat an empty string, white space, a lone sign or point, and exponents differently. */
    private static final Pattern IRREGULAR_NUMBER = Pattern.compile("[-+.]*+\\z|\\s|[-+]?[\\d.]++[\\seE]");

    private JsonConversions() {}

    /** Converts an argument of {@code function} that must be a document; {@code argumentNumber} starts at 1. */
    public static Expression toDocument(Expression operand, String function, int argumentNumber) {
        String location = "argument %d to function %s".formatted(argumentNumber, function.toLowerCase(Locale.ROOT));
        return operand.getKind() == TypeKind.JSON
                ? operand
                : operand.mapValue(ColumnType.JSON, (value, context) -> parseDocument(value, location, context));
    }

    public static Text parseDocument(Object value, String location, EvaluationContext context) {
        if (value instanceof Binary) {
            throw createBinaryError();
        }
        if (!(value instanceof Text || value instanceof EnumValue)) {
            throw new SqlException(
                    ErrorCode.INVALID_JSON_ARGUMENT_TYPE,
                    "Invalid data type for JSON data in " + location + "; a JSON string or JSON type is required.");
        }
        String document = JsonText.decodeDocument(value);
        long elementCount =
                document.chars().filter(character -> character == ',').count();
        context.recordWork((int) elementCount);
        ValueAccounting.reserveForBuffer(document.length() + BUFFER_BYTES_PER_ELEMENT * elementCount, context);
        try {
            return JsonText.normalizeDocument(document, location);
        } catch (SqlException e) {
            throw e.getCode() == ErrorCode.INVALID_JSON_TEXT
                    ? new SqlException(ErrorCode.INVALID_JSON_ARGUMENT, e.getMessage(), e)
                    : e;
        }
    }

    public static SqlException createBinaryError() {
        return new SqlException(
                ErrorCode.INVALID_JSON_CHARACTER_SET,
                "Cannot create a JSON value from a string with CHARACTER SET 'binary'.");
    }

    /** Converts a JSON {@code operand} for a use as a number, date or time of {@code kind}, and returns any other as it is. */
    public static Expression toScalar(Expression operand, TypeKind kind) {
        if (operand.getKind() != TypeKind.JSON || !(kind.isNumeric() || kind.isTemporal())) {
            return operand;
        }
        return requireDirectValue(operand)
                .mapValue(
                        getScalarType(kind),
                        (value, context) -> readScalar(JsonValue.of((Text) value), kind, context::reportInvalidData))
                .withNullable(true);
    }

    static Expression toAssignedValue(Expression json, TypeKind kind) {
        if (kind.isBitOrYear()) {
            throw SqlException.unsupported("storing a JSON value in a " + kind + " column");
        }
        if (!kind.isTemporal()) {
            return toScalar(json, kind);
        }
        return requireDirectValue(json)
                .mapValue(
                        getScalarType(kind),
                        (value, context) -> readScalar(JsonValue.of((Text) value), kind, error -> {
                            context.reportInvalidData(error);
                            throw SqlException.unsupported(
                                    "storing a zero " + kind + " in place of an invalid JSON value");
                        }));
    }

    /** MySQL converts the result of some conditional functions as text, and not as JSON. */
    private static Expression requireDirectValue(Expression json) {
        if (json.evaluator() instanceof Evaluator.Converted) {
            throw SqlException.unsupported("a JSON result of COALESCE, IFNULL, IF or CASE as a number, date or time");
        }
        return json;
    }

    /** Returns the type of the results of {@link #readScalar}. */
    private static ColumnType getScalarType(TypeKind kind) {
        return switch (kind.getFamily()) {
            case INTEGER -> ColumnType.BIGINT;
            case DECIMAL -> ColumnType.ofDecimal(ColumnType.MAX_DECIMAL_PRECISION, ColumnType.MAX_DECIMAL_SCALE);
            case FLOAT, DOUBLE -> ColumnType.DOUBLE;
            default ->
                ColumnType.of(kind == TypeKind.TIME ? kind : TypeKind.DATETIME, 0, ColumnType.MAX_TEMPORAL_SCALE);
        };
    }

    /** Reads a number, date or time. If {@code errorHandler} returns, an invalid number gives its numeric prefix, and any other value null. */
    public static @Nullable Object readScalar(JsonValue value, TypeKind kind, Consumer<SqlException> errorHandler) {
        Runnable reportInvalid = () -> errorHandler.accept(new SqlException(
                ErrorCode.INVALID_JSON_VALUE_FOR_CAST,
                "Invalid JSON value for CAST to %s: %s".formatted(kind, ValueFormat.describeValue(value.toText(), 0))));
        if (kind.isNumeric()) {
            return readNumber(value, kind, reportInvalid);
        }
        if (value.getKind() != JsonValue.Kind.STRING) {
            reportInvalid.run();
            return null;
        }
        String text = value.toUnquotedText().toString();
        Object temporal = kind == TypeKind.TIME
                ? (TIME.matcher(text).matches() ? Temporals.parseTime(text) : null)
                : (DATE_TIME.matcher(text).matches() ? Temporals.parseDateTime(text) : null);
        if (temporal == null) {
            throw createUnsupportedError(value, kind);
        }
        return temporal;
    }

    private static Number readNumber(JsonValue value, TypeKind kind, Runnable reportInvalid) {
        String text = value.toUnquotedText().toString();
        boolean isString = value.getKind() == JsonValue.Kind.STRING;
        if (isString && IRREGULAR_NUMBER.matcher(text).lookingAt()) {
            throw createUnsupportedError(value, kind);
        }
        String digits = value.getKind() != JsonValue.Kind.BOOLEAN ? text : text.equals("true") ? "1" : "0";
        NumericText number = NumericText.parse(digits);
        if (number.status() != NumericText.Status.COMPLETE
                || (isString && kind.isInteger() && !INTEGER.matcher(digits).matches())) {
            reportInvalid.run();
        }
        // MySQL wraps or saturates a larger integer, depending on the operation.
        boolean fitsLong = number.value().toBigInteger().bitLength() < Long.SIZE;
        if (!fitsLong && (!kind.isFloatingPoint() || isString)) {
            throw createUnsupportedError(value, kind);
        }
        if (kind.isFloatingPoint()) {
            return NumericText.toDouble(number.value(), digits);
        }
        return kind.isInteger()
                ? (Number) number.value()
                        .setScale(0, isString ? RoundingMode.DOWN : RoundingMode.HALF_EVEN)
                        .longValue()
                : number.value();
    }

    private static SqlException createUnsupportedError(JsonValue value, TypeKind kind) {
        return SqlException.unsupported("converting the JSON value %s to %s; convert the result of ->> instead"
                .formatted(ValueFormat.describeValue(value.toText(), 0), kind));
    }
}
