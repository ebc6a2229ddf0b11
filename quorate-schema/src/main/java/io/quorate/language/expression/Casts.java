package io.quorate.language.expression;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.Utf8;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** CAST, CONVERT and COLLATE. */
public final class Casts {
    private Casts() {}

    public static Expression bindCast(Expression source, ColumnType type) {
        checkTargetType(type);
        Expression operand = JsonConversions.toScalar(source, type.kind());
        return switch (type.kind()) {
            case BIGINT -> bindIntegerCast(operand, type);
            case DECIMAL ->
                Conversions.castToDecimal(operand)
                        .mapValue(type, (value, context) -> fitDecimal((BigDecimal) value, type, context));
            case DOUBLE ->
                Conversions.toDouble(operand)
                        .mapValue(type, (value, _) -> value)
                        .mapEvaluator(Evaluator.Truncated::new);
            case FLOAT ->
                Conversions.toDouble(operand)
                        .mapValue(type, (value, _) ->
                                (float) ResultLimits.checkFinite(((Double) value).floatValue(), "CAST"))
                        .mapEvaluator(Evaluator.Truncated::new);
            case DATE ->
                Conversions.toDateTime(operand).mapValue(type, (value, _) -> ((LocalDateTime) value).toLocalDate());
            case DATETIME ->
                Conversions.toDateTime(operand)
                        .mapValue(
                                type,
                                (value, context) -> ResultLimits.checkDateRange(
                                        Temporals.roundDateTime((LocalDateTime) value, type.scale()), context));
            case TIME ->
                Conversions.toTime(operand).mapValue(type, (value, _) -> roundTime((Duration) value, type.scale()));
            case JSON -> bindJsonCast(operand);
            default -> bindStringCast(operand, type.length(), type.collation()).withCoercibility(Coercibility.IMPLICIT);
        };
    }

    /** MySQL keeps the sign of a negative time that rounds to zero, which a {@link Duration} cannot hold. */
    private static Duration roundTime(Duration time, int scale) {
        Duration rounded = Temporals.roundTime(time, scale);
        if (time.isNegative() && rounded.isZero()) {
            throw SqlException.unsupported("casting a negative time that rounds to zero");
        }
        return rounded;
    }

    public static Expression bindCollate(Expression operand, Collation collation) {
        if (Types.isStringLike(operand.type())) {
            operand.type().collation().getCharacterSet().checkCollation(collation);
        }
        return Conversions.toStringOf(operand, collation).withCoercibility(Coercibility.EXPLICIT);
    }

    /** Throws if the precision or scale of {@code type} is out of range. */
    public static void checkTargetType(ColumnType type) {
        boolean decimal = type.kind() == TypeKind.DECIMAL;
        if (decimal && type.scale() > type.length()) {
            throw new SqlException(ErrorCode.SCALE_EXCEEDS_PRECISION, "For decimal(M,D), M must be >= D");
        }
        if (decimal && type.scale() > ColumnType.MAX_DECIMAL_SCALE) {
            throw new SqlException(ErrorCode.SCALE_TOO_BIG, "Too big scale specified for CAST to " + type.toSql());
        }
        if (decimal ? type.length() > ColumnType.MAX_DECIMAL_PRECISION : type.scale() > ColumnType.MAX_TEMPORAL_SCALE) {
            throw new SqlException(
                    ErrorCode.PRECISION_TOO_BIG, "Too big precision specified for CAST to " + type.toSql());
        }
    }

    private static Expression bindIntegerCast(Expression operand, ColumnType type) {
        boolean saturates = operand.getKind() == TypeKind.DECIMAL;
        // A cast to UNSIGNED rounds every decimal, also one that other conversions truncate.
        // Unlike them, any cast also warns of the other characters in a TEXT or BLOB column.
        Expression source = (saturates && type.unsigned())
                        || (operand.isColumn() && operand.getKind().isLargeObject())
                ? operand.mapValue(operand.type(), (value, _) -> value)
                : operand;
        return Conversions.toInteger(source).mapValue(type, (value, _) -> {
            long bits = ((Number) value).longValue();
            return type.unsigned()
                    ? Numbers.fromUnsigned(bits)
                    : Long.valueOf(saturates && value instanceof BigInteger ? Long.MAX_VALUE : bits);
        });
    }

    private static @Nullable Object fitDecimal(BigDecimal value, ColumnType type, EvaluationContext context) {
        return Coercion.coerceIgnoringErrors(
                value, Column.of(0, "CAST", type, true), context.getTimeZone(), 1, context::reportInvalidData);
    }

    private static Expression bindJsonCast(Expression operand) {
        if (!operand.getKind().isText() && operand.getKind() != TypeKind.JSON && !operand.isNullLiteral()) {
            throw SqlException.unsupported("CAST of " + operand.getKind() + " to JSON");
        }
        return JsonConversions.toDocument(operand, "CAST_AS_JSON", 1).withCoercibility(Coercibility.IMPLICIT);
    }

    private static Expression bindStringCast(Expression operand, int length, Collation collation) {
        Conversions.refuseTemporalLiteral(operand, "CAST");
        Expression string = Conversions.toUncheckedString(operand, collation);
        ColumnType type = length < 0 ? string.type() : Types.createStringType(length, collation);
        boolean fromBytes = operand.getKind().isBinary();
        return string.mapValue(
                        type,
                        (value, context) -> value instanceof Binary binary
                                ? resizeBytes(binary, length, context)
                                : resizeText(
                                        convertCharacters(
                                                (Text) value, fromBytes, collation.getCharacterSet(), context),
                                        length,
                                        context))
                .withNullable(true);
    }

    private static @Nullable Object resizeBytes(Binary value, int length, EvaluationContext context) {
        if (length < 0) {
            return value;
        }
        if (value.bytes().length > length) {
            context.reportInvalidData(Conversions.createTruncationError("BINARY(" + length + ")", value));
        }
        return ResultLimits.checkResultLength(length, context)
                ? new Binary(Arrays.copyOf(value.bytes(), length))
                : null;
    }

    private static @Nullable Text convertCharacters(
            Text value, boolean fromBytes, CharacterSet characterSet, EvaluationContext context) {
        Text text = characterSet.decodeText(fromBytes ? value.bytes() : characterSet.encodeText(value));
        if (fromBytes && !Text.of(text.toString()).equals(text)) {
            context.reportInvalidData(new SqlException(
                    ErrorCode.INVALID_CHARACTER_STRING, "Invalid " + characterSet.getSqlName() + " character string"));
            return null;
        }
        return text;
    }

    private static @Nullable Object resizeText(@Nullable Text value, int length, EvaluationContext context) {
        if (value == null || length < 0 || value.countCharacters() <= length) {
            return value;
        }
        context.reportInvalidData(Conversions.createTruncationError("CHAR(" + length + ")", value));
        return new Text(
                Arrays.copyOf(value.bytes(), Utf8.getPrefixSize(value.bytes(), 0, value.bytes().length, length)));
    }
}
