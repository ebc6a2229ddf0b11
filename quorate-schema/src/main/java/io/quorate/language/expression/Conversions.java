package io.quorate.language.expression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.BitAndYearValues;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.NumericText;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** MySQL's implicit conversions, as expressions of the target type. */
public final class Conversions {
    public static final Long TRUE = 1L;
    public static final Long FALSE = 0L;
    private static final BigInteger MIN_LONG = BigInteger.valueOf(Long.MIN_VALUE);

    private static final Pattern INTEGER_PREFIX = Pattern.compile("\\s*+[-+]?\\d++\\s*+");

    private Conversions() {}

    public static Long fromBoolean(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static boolean isNonZero(Object number) {
        return number instanceof Long integer ? integer != 0 : ((Number) number).doubleValue() != 0;
    }

    /** Converts to the integer, decimal or floating-point type that arithmetic uses for the operand. */
    public static Expression toNumber(Expression operand) {
        ColumnType type = operand.type();
        if (type.kind().isNumeric()) {
            return operand;
        }
        if (operand.evaluator() instanceof Evaluator.Converted) {
            throw SqlException.unsupported("using as a number a value that was implicitly converted to " + type.kind());
        }
        if (operand.evaluator() instanceof Evaluator.SelectedHexadecimal) {
            throw SqlException.unsupported(
                    "using as a number a hexadecimal or bit literal that a function selects; add 0 to make it a number");
        }
        if (operand.coercibility() == Coercibility.HEXADECIMAL) {
            return operand.mapValue(
                    ColumnType.BIGINT_UNSIGNED,
                    (value, _) -> Numbers.narrowInteger(new BigInteger(1, ((Binary) value).bytes())));
        }
        if (type.kind().isTemporal()) {
            int digitCount = switch (type.kind()) {
                case DATE -> "YYYYMMDD".length();
                case TIME -> "hhhmmss".length();
                default -> "YYYYMMDDhhmmss".length();
            };
            return operand.mapValue(
                    type.scale() == 0
                            ? ColumnType.ofComputedInteger(digitCount, false)
                            : Types.createDecimalType(digitCount, type.scale()),
                    (value, context) -> {
                        BigDecimal number = Temporals.toNumber(value, type.scale(), context.getTimeZone());
                        return type.scale() == 0 ? (Object) number.longValue() : padFraction(number);
                    });
        }
        refuseJson(operand, "a JSON value as a number or condition here without CAST");

        return operand.mapValue(
                        ColumnType.DOUBLE,
                        (value, context) -> value instanceof EnumValue member
                                ? (double) member.index()
                                : Math.clamp(
                                        NumericText.toDouble(
                                                parseNumber(operand, value, "DOUBLE", context), decodeString(value)),
                                        -Double.MAX_VALUE,
                                        Double.MAX_VALUE))
                .cacheIfConstant();
    }

    /** Gives a temporal number the scale that it has in MySQL, which decides how many digits a quotient gets. */
    public static BigDecimal padFraction(BigDecimal number) {
        return number.setScale(number.stripTrailingZeros().scale() > 0 ? Types.DIGIT_GROUP_SIZE : 0);
    }

    public static Expression toDouble(Expression operand) {
        return widenToDouble(toNumber(operand), operand.getKind());
    }

    /** Converts {@code number}, the result of {@link #toNumber} for an operand of {@code operandKind}. */
    public static Expression widenToDouble(Expression number, TypeKind operandKind) {
        if (number.evaluator() instanceof Evaluator.Product) {
            return number.mapValue(
                    ColumnType.DOUBLE,
                    (value, _) -> ((BigDecimal) value)
                            .setScale(Evaluator.Product.MAX_SCALE, RoundingMode.DOWN)
                            .doubleValue());
        }
        if (operandKind.isTemporal() && number.getKind() == TypeKind.DECIMAL) {
            return number.mapValue(ColumnType.DOUBLE, (value, _) -> convertTemporalNumber((BigDecimal) value));
        }
        return number.getKind() == TypeKind.DOUBLE
                ? number
                : number.mapValue(ColumnType.DOUBLE, (value, _) -> ((Number) value).doubleValue());
    }

    /** MySQL rounds the fraction of a column separately, and that of a function's result together with the seconds. */
    private static double convertTemporalNumber(BigDecimal number) {
        double result = number.doubleValue();
        if (result
                != (double) number.longValue()
                        + number.remainder(BigDecimal.ONE).doubleValue()) {
            throw SqlException.unsupported(
                    "converting the date or time " + number.toPlainString() + " to DOUBLE; CAST it to DECIMAL");
        }
        return result;
    }

    public static Expression toDecimal(Expression operand) {
        if (isNumericString(operand)) {
            return operand.mapValue(
                            Types.createDecimalType(ColumnType.MAX_DECIMAL_PRECISION, ColumnType.MAX_DECIMAL_SCALE),
                            (value, context) -> parseNumber(operand, value, "DECIMAL", context))
                    .cacheIfConstant();
        }
        Expression number = toNumber(operand);
        ColumnType type = Types.createDecimalType(Types.getIntegerDigits(number.type()), 0);
        if (number.evaluator() instanceof Evaluator.SelectedNumber selected) {
            return Expression.deriveFrom(
                    List.of(number), type, selected.converter().apply(Conversions::toDecimal));
        }
        return number.getKind() == TypeKind.DECIMAL
                ? number
                : number.mapValue(type, (value, _) -> Numbers.toDecimal((Number) value));
    }

    /** Like {@link #toDecimal}, and also reports a blank string, as MySQL's CAST does. */
    static Expression castToDecimal(Expression operand) {
        Expression decimal = toDecimal(operand);
        if (!isNumericString(operand)) {
            return decimal;
        }
        return operand.mapValue(decimal.type(), (value, context) -> {
                    if (context.usesVersion2Results()
                            || NumericText.parse(decodeString(value)).status() != NumericText.Status.INVALID) {
                        return parseNumber(operand, value, "DECIMAL", context);
                    }
                    context.reportInvalidData(
                            !operand.constant()
                                    ? new SqlException(
                                            ErrorCode.INCORRECT_COLUMN_VALUE,
                                            "Incorrect DECIMAL value: '" + ValueFormat.describeValue(value, 0) + "'")
                                    : createTruncationError("DECIMAL", value));
                    return BigDecimal.ZERO;
                })
                .cacheIfConstant();
    }

    /**
     * Converts to a {@code Long}, or a {@code BigInteger} of at most 64 bits: strings are truncated and numbers
     * rounded.
     */
    public static Expression toInteger(Expression operand) {
        if (isNumericString(operand)) {
            return operand.mapValue(ColumnType.BIGINT, (value, context) -> parseInteger(operand, value, context))
                    .cacheIfConstant();
        }
        if (operand.evaluator() instanceof Evaluator.SelectedNumber selected) {
            return Expression.deriveFrom(
                    List.of(operand),
                    ColumnType.BIGINT,
                    selected.converter().apply(alternative -> Casts.bindCast(alternative, ColumnType.BIGINT)));
        }
        if (operand.evaluator() instanceof Evaluator.VariableScale) {
            return toInteger(operand.mapValue(operand.type(), (value, _) -> {
                // MySQL saturates the selected value if it is a decimal, but not if it is an unsigned integer.
                if (clampInteger((BigDecimal) value) instanceof BigInteger) {
                    throw SqlException.unsupported("converting the result " + value + " of IF or CASE to an integer");
                }
                return value;
            }));
        }
        if (operand.getKind().isEnumOrSet()) {
            return operand.mapValue(ColumnType.BIGINT, (value, _) -> ((EnumValue) value).index());
        }
        boolean hasFractionalSeconds =
                operand.getKind().isTemporal() && operand.type().scale() > 0;
        if (hasFractionalSeconds && !operand.isColumn()) {
            // Whether MySQL rounds the time or the number depends on the function that computes it.
            throw SqlException.unsupported("converting a computed time with fractional seconds to an integer");
        }
        RoundingMode roundingMode =
                operand.evaluator() instanceof Evaluator.Truncated ? RoundingMode.DOWN : RoundingMode.HALF_UP;
        Expression number = toNumber(hasFractionalSeconds ? roundToSeconds(operand) : operand);
        return number.getKind().isInteger()
                ? number
                : number.mapValue(
                        ColumnType.BIGINT,
                        (value, _) -> value instanceof BigDecimal decimal
                                ? clampInteger(decimal.setScale(0, roundingMode))
                                : (Object) roundToLong(((Number) value).doubleValue(), roundingMode));
    }

    private static Expression roundToSeconds(Expression temporal) {
        if (temporal.getKind() == TypeKind.TIME) {
            return Casts.bindCast(temporal, ColumnType.of(TypeKind.TIME));
        }
        return toDateTime(temporal).mapValue(ColumnType.of(TypeKind.DATETIME), (value, _) -> {
            LocalDateTime rounded = Temporals.roundDateTime((LocalDateTime) value, 0);
            if (rounded.getYear() > Temporals.MAX_YEAR) {
                throw SqlException.unsupported("converting a time that rounds past the year 9999 to an integer");
            }
            return rounded;
        });
    }

    private static long roundToLong(double value, RoundingMode mode) {
        if (Math.abs(value) >= 0x1p63) {
            // MySQL either saturates or fails, depending on the kind of expression.
            throw SqlException.unsupported("converting " + ValueFormat.formatDouble(value) + " to an integer");
        }
        return (long) (mode == RoundingMode.DOWN ? value : Math.rint(value));
    }

    /** Converts to {@code Text}, or to {@code Binary} in the binary collation. */
    public static Expression toStringOf(Expression operand, Collation collation) {
        Expression string = toUncheckedString(operand, collation);
        CharacterSet target = collation.getCharacterSet();
        boolean fromBytes = operand.getKind().isBinary();
        if (target == CharacterSet.BINARY
                || !Types.isStringLike(operand.type())
                || (!fromBytes && target.containsAll(operand.type().collation().getCharacterSet()))) {
            return string;
        }
        if (operand.evaluator() instanceof Evaluator.Literal(Object value) && value != null) {
            convertWithoutLoss(getBytes(value), fromBytes, target);
        }
        if (operand.evaluator() instanceof Evaluator.ConstantString constant) {
            convertWithoutLoss(getBytes(constant.value()), fromBytes, target);
        }
        return string.mapValue(string.type(), (value, _) -> convertWithoutLoss(getBytes(value), fromBytes, target));
    }

    /** MySQL also refuses a lossy conversion, with an error code that depends on the operation. */
    private static Text convertWithoutLoss(byte[] bytes, boolean fromBytes, CharacterSet target) {
        Text text = fromBytes ? target.decodeText(bytes) : new Text(bytes);
        if (text.isAscii()
                || (Text.of(text.toString()).equals(text)
                        && text.toString().codePoints().allMatch(target::containsCodePoint))) {
            return text;
        }
        throw SqlException.unsupported(
                "implicit conversion of a string that is not valid in character set " + target.getSqlName());
    }

    /**
     * Like {@link #toStringOf}, but without checking that the characters exist in the character set of
     * {@code collation}.
     */
    static Expression toUncheckedString(Expression operand, Collation collation) {
        ColumnType type = Types.createStringType(Types.getTextLength(operand.type()), collation);
        if (operand.getKind() == TypeKind.YEAR) {
            return operand.mapValue(
                    type,
                    (value, _) -> createString(BitAndYearValues.toBytes((Number) value, operand.type()), collation));
        }
        refuseBitOrYear(operand, "a string");
        if (operand.evaluator() instanceof Evaluator.SelectedNumber selected) {
            return Expression.deriveFrom(
                    List.of(operand),
                    type,
                    selected.converter().apply(alternative -> toStringOf(alternative, collation)));
        }
        if (operand.getKind().getFamily() == type.kind().getFamily()) {
            return Expression.deriveFrom(
                            List.of(operand),
                            type,
                            ClientText.guardOperand(operand).evaluator())
                    .withNullable(operand.nullable());
        }
        if (operand.getKind() == TypeKind.FLOAT && !operand.constant() && !operand.isColumn()) {
            // MySQL prints 6 or 17 digits, depending on the function.
            throw SqlException.unsupported("converting a computed FLOAT to a string");
        }
        int scale = operand.type().scale();
        CharacterSet characterSet = operand.type().collation().getCharacterSet();
        return (operand.getKind().isText() ? operand : toOutput(operand)).mapValue(type, (value, context) -> {
            Text text = ValueFormat.toText(value, scale, context.getTimeZone(), operand.isColumn());
            return collation == Collation.BINARY ? new Binary(ClientText.encodeText(text, characterSet)) : text;
        });
    }

    /** Returns the bytes of a {@code Text} or a {@code Binary}. */
    public static byte[] getBytes(Object string) {
        return string instanceof Text text ? text.bytes() : ((Binary) string).bytes();
    }

    /** Decodes a {@code Text}, or a {@code Binary} to one character a byte. */
    public static String decodeString(Object string) {
        return new String(getBytes(string), string instanceof Binary ? ISO_8859_1 : UTF_8);
    }

    public static Object createString(byte[] bytes, Collation collation) {
        return collation == Collation.BINARY ? new Binary(bytes) : new Text(bytes);
    }

    public static Expression toDateTime(Expression operand) {
        return toTemporal(operand, TypeKind.DATETIME, Conversions::readDateTime);
    }

    /** Returns null for an invalid value. Trailing text, such as the Z of ISO 8601, causes only a warning. */
    public static @Nullable LocalDateTime readDateTime(Object value, EvaluationContext context) {
        context.checkDateOperand(value);
        LocalDateTime dateTime = Temporals.toDateTime(value, context.getTimeZone());
        if (dateTime == null && value instanceof Text text) {
            Temporals.refusePartlyDelimitedDate(text.toString());
            dateTime = Temporals.parseDateTimeBeforeText(text.toString());
            if (dateTime != null) {
                context.reportInvalidData(createTruncationError("datetime", value));
            }
        }
        return dateTime == null ? null : Temporals.roundDateTime(dateTime, ColumnType.MAX_TEMPORAL_SCALE);
    }

    public static Expression toTime(Expression operand) {
        return toTemporal(operand, TypeKind.TIME, (value, context) -> {
            Duration time = Temporals.toTime(value, context.getTimeZone());
            if (time == null) {
                Temporals.refusePartialTime(value);
            }
            return time == null
                    ? null
                    : ResultLimits.clampTime(Temporals.roundTime(time, ColumnType.MAX_TEMPORAL_SCALE), context);
        });
    }

    private static Expression toTemporal(
            Expression operand, TypeKind kind, BiFunction<Object, EvaluationContext, @Nullable Object> converter) {
        refuseBitOrYear(operand, "a date or time");
        refuseJson(operand, "a JSON value as a date or time without CAST");
        return operand.getKind() == kind
                ? operand
                : operand.mapValue(ColumnType.of(kind, 0, Types.getTemporalScale(operand.type())), (value, context) -> {
                            Object converted = converter.apply(value, context);
                            if (converted == null) {
                                context.reportInvalidData(new SqlException(
                                        ErrorCode.TRUNCATED_INCORRECT_VALUE,
                                        "Incorrect " + kind.getSqlName() + " value: '"
                                                + ValueFormat.describeValue(value, 0) + "'"));
                            }
                            return converted;
                        })
                        .withNullable(true)
                        .cacheIfConstant();
    }

    /** Converts to a result of {@link Types#findCommonType}. */
    public static Expression toCommonType(Expression operand, ColumnType type) {
        return switch (type.kind().getFamily()) {
            case DECIMAL -> toDecimal(operand).mapValue(type, (value, _) -> value);
            case DOUBLE -> toDouble(operand);
            case FLOAT -> operand.mapValue(type, (value, _) -> narrowToFloat((Number) value));
            case TEXT, BINARY -> toStringOf(operand, type.collation());
            case DATETIME -> toDateTime(operand);
            default -> operand;
        };
    }

    private static float narrowToFloat(Number value) {
        // MySQL shows such a value as a FLOAT but computes with all its digits.
        if (value.floatValue() != value.doubleValue()) {
            throw SqlException.unsupported("mixing FLOAT with the integer " + value + " without CAST");
        }
        return value.floatValue();
    }

    /** Rounds a decimal to the scale of its type, as MySQL does only when it shows the value. */
    public static Expression toOutput(Expression operand) {
        if (operand.evaluator() instanceof Evaluator.VariableScale variableScale) {
            return operand.withEvaluator(new Evaluator.VariableScale(variableScale.output(), variableScale.output()));
        }
        return toDeclaredScale(ClientText.guardOperand(operand));
    }

    /** Gives a decimal exactly the scale of its type, as storing it in a column does. */
    public static Expression toDeclaredScale(Expression operand) {
        int scale = operand.type().scale();
        return operand.getKind() == TypeKind.DECIMAL
                ? operand.mapValue(operand.type(), (value, context) -> {
                    BigDecimal number = (BigDecimal) value;
                    return number.setScale(
                            context.usesVersion2Results() ? scale : limitPadding(number, scale), RoundingMode.HALF_UP);
                })
                : operand;
    }

    /** Returns {@code scale} without the zeros for which MySQL has no digit groups after the integer part of {@code number}. */
    private static int limitPadding(BigDecimal number, int scale) {
        if (scale <= number.scale()) {
            return scale;
        }
        int integerGroupCount = Math.ceilDiv(number.precision() - number.scale(), Types.DIGIT_GROUP_SIZE);
        return Math.clamp(
                (long) (Types.MAX_DIGIT_GROUP_COUNT - integerGroupCount) * Types.DIGIT_GROUP_SIZE,
                number.scale(),
                scale);
    }

    /** Returns the collation that a user variable takes from {@code operand}, the bound {@code node}, or null for that of the connection. */
    public static @Nullable Collation findVariableCollation(Node node, Expression operand) {
        if (operand.getKind() == TypeKind.JSON) {
            return Collation.UTF8MB4_BIN;
        }
        boolean isJsonText = operand.getKind().isText()
                && !operand.type().collation().isCaseInsensitive()
                && node.containsNode(
                        child -> child instanceof Node.Call call && call.name().startsWith("JSON_"));
        return isJsonText || (operand.type().hasCollation() && operand.coercibility() == Coercibility.IMPLICIT)
                ? operand.type().collation()
                : null;
    }

    /**
     * Returns whether {@code operand}, the bound {@code node}, has {@code connectionCollation} in MySQL too. A user
     * variable or UUID() may have it only because its own is not recorded.
     */
    public static boolean hasConnectionCollation(Node node, Expression operand, Collation connectionCollation) {
        return operand.getKind().isText()
                && operand.type().collation() == connectionCollation
                && (operand.coercibility() == Coercibility.VARIABLE
                        || (operand.coercibility() == Coercibility.COERCIBLE
                                && !node.containsNode(child -> child instanceof Node.UserVariable
                                        || (child instanceof Node.Call call
                                                && call.name().equals("UUID")))));
    }

    /** Converts to one of the types that a user variable can hold. */
    public static Expression toVariableValue(Expression operand) {
        if (operand.getKind().isNumeric()) {
            return operand.getKind().isFloatingPoint() ? toDouble(operand) : operand;
        }
        if (operand.coercibility() == Coercibility.EXPLICIT && operand.getKind().isText()) {
            throw SqlException.unsupported("COLLATE in the value of a variable; apply it where the variable is used");
        }
        return toStringOf(operand, operand.getKind().isBinary() ? Collation.BINARY : Collation.DEFAULT);
    }

    /** Returns {@code value} of {@code type} as a user variable holds it: an unsigned integer is a {@code BigInteger}. */
    public static @Nullable Object encodeSignedness(@Nullable Object value, ColumnType type) {
        return value instanceof Long integer && type.unsigned() ? BigInteger.valueOf(integer) : value;
    }

    /**
     * Throws error 1235 if {@code operand} is a BIT or a YEAR, which MySQL does not treat as an integer in
     * {@code role}.
     */
    public static void refuseBitOrYear(Expression operand, String role) {
        if (operand.getKind().isBitOrYear()) {
            throw SqlException.unsupported(
                    "a " + operand.getKind() + " value as " + role + "; add 0 to make it a number");
        }
    }

    /** MySQL uses the text of such a literal as a buffer for other values, and returns it damaged for later rows. */
    public static void refuseTemporalLiteral(Expression operand, String operation) {
        if (isTemporalLiteral(operand)
                || (operand.evaluator() instanceof Evaluator.Converted converted
                        && converted.selectsTemporalLiteral())) {
            throw SqlException.unsupported(
                    "a date or time literal as a string in " + operation + "; write a string literal");
        }
    }

    public static boolean isTemporalLiteral(Expression operand) {
        return operand.getKind().isTemporal() && operand.evaluator() instanceof Evaluator.Literal;
    }

    static void refuseJson(Expression operand, String feature) {
        if (operand.getKind() == TypeKind.JSON) {
            throw SqlException.unsupported(feature);
        }
    }

    public static SqlException createTruncationError(String typeName, Object value) {
        return new SqlException(
                ErrorCode.TRUNCATED_INCORRECT_VALUE,
                "Truncated incorrect " + typeName + " value: '" + ValueFormat.describeValue(value, 0) + "'");
    }

    private static boolean isNumericString(Expression operand) {
        return operand.getKind().isString()
                && operand.coercibility() != Coercibility.HEXADECIMAL
                && !hasOtherNumericValue(operand);
    }

    /** Returns whether MySQL would take the number of the string {@code operand} from something other than its text. */
    public static boolean hasOtherNumericValue(Expression operand) {
        return operand.evaluator() instanceof Evaluator.Converted
                || operand.evaluator() instanceof Evaluator.SelectedHexadecimal;
    }

    /** MySQL reads the numeric prefix of a TEXT or BLOB column without a warning. */
    private static boolean reportsTruncation(Expression operand) {
        return !(operand.isColumn() && operand.getKind().isLargeObject());
    }

    private static BigDecimal parseNumber(
            Expression operand, Object value, String typeName, EvaluationContext context) {
        String text = new String(getBytes(value), ISO_8859_1);
        NumericText number = NumericText.parse(text);
        boolean lacksDecimal = typeName.equals("DECIMAL") && number.status() == NumericText.Status.INVALID;
        if (number.status() != NumericText.Status.COMPLETE
                && !NumericText.isBlank(text)
                && (lacksDecimal || reportsTruncation(operand))) {
            context.reportInvalidData(createTruncationError(typeName, value));
        }
        return number.value();
    }

    private static Object parseInteger(Expression operand, Object value, EvaluationContext context) {
        String text = new String(getBytes(value), ISO_8859_1);
        Matcher prefix = INTEGER_PREFIX.matcher(text);
        NumericText integer = NumericText.parseForInteger(prefix.lookingAt() ? prefix.group() : "");
        if ((integer.status() == NumericText.Status.INVALID || prefix.end() < text.length())
                && reportsTruncation(operand)) {
            context.reportInvalidData(createTruncationError("INTEGER", value));
        }
        return clampInteger(integer.value());
    }

    private static Object clampInteger(BigDecimal integer) {
        return Numbers.narrowInteger(integer.toBigInteger().max(MIN_LONG).min(Numbers.MAX_UNSIGNED_LONG));
    }
}
