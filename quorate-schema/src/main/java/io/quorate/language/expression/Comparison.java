package io.quorate.language.expression;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlMode;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The representation in which MySQL compares a set of operands; {@code collation} applies to strings.
 *
 * @param timeScale the fractional digits to which a constant is rounded when it is converted to TIME
 */
public record Comparison(Domain domain, Collation collation, String operation, int timeScale) {
    /** The operations in which MySQL converts fewer constants than in a comparison of two values. */
    private static final Set<String> LIST_OPERATIONS = Set.of("IN", "BETWEEN", "CASE");

    /** Stands for the zero date, which is lower than every stored date. */
    private static final LocalDateTime ZERO_DATE = LocalDateTime.of(-1, 1, 1, 0, 0);

    private static final Pattern ZERO_DATE_TEXT = Pattern.compile("0+-0+-0+( 0+:0+:0+(\\.0*)?)?");

    /** A set of mutually comparable values. */
    public enum Domain {
        EXACT,
        DOUBLE,
        /** A BIGINT column and a floating-point constant, which MySQL compares without rounding the column. */
        BIGINT,
        STRING,
        DATETIME,
        TIME,
        YEAR
    }

    public Comparison(Domain domain, Collation collation, String operation) {
        this(domain, collation, operation, ColumnType.MAX_TEMPORAL_SCALE);
    }

    public static Comparison of(List<Expression> allOperands, String operation) {
        if (areIntegers(allOperands)) {
            return new Comparison(Domain.EXACT, Collation.BINARY, operation);
        }
        List<Expression> operands =
                allOperands.stream().filter(operand -> !operand.isNullLiteral()).toList();
        operands.forEach(operand -> Conversions.refuseJson(operand, operation + " of JSON values without CAST"));
        if (operation.equals("IN")
                && comparesTimeAsString(operands)
                && !operands.stream().allMatch(Expression::constant)) {
            throw SqlException.unsupported("IN of a time and a string without CAST");
        }
        if (operands.stream().allMatch(operand -> Types.isStringLike(operand.type()))
                || comparesTimeAsString(operands)) {
            return new Comparison(
                    Domain.STRING, CollationRules.mergeCollations(operands, Collation.BINARY, operation), operation);
        }
        if (operation.equals("BETWEEN")) {
            // MySQL first converts the constant strings to latin1, the character set of numbers and dates.
            operands.stream()
                    .filter(operand -> operand.constant() && operand.getKind().isText())
                    .forEach(operand -> Conversions.toStringOf(operand, Collation.LATIN1_SWEDISH_CI));
        }
        return new Comparison(
                findDomain(operands, operation), Collation.BINARY, operation, findTimeScale(operands, operation));
    }

    /** MySQL stores a constant of another type in the TIME column that it is compared with, which rounds it. */
    private static int findTimeScale(List<Expression> operands, String operation) {
        List<Expression> subjects = LIST_OPERATIONS.contains(operation) ? operands.subList(0, 1) : operands;
        return subjects.stream()
                .filter(operand -> !operation.equals("CASE")
                        && operand.getKind() == TypeKind.TIME
                        && operand.evaluator() instanceof Evaluator.ColumnValue column
                        && !column.isAggregate())
                .mapToInt(operand -> operand.type().scale())
                .findFirst()
                .orElse(ColumnType.MAX_TEMPORAL_SCALE);
    }

    /** Decides the common case quickly, because planning a long IN list compares each of its values. */
    private static boolean areIntegers(List<Expression> operands) {
        for (Expression operand : operands) {
            if (operand.isNullLiteral()
                    || !operand.getKind().isInteger()
                    || operand.getKind().isBitOrYear()) {
                return false;
            }
        }
        return !operands.isEmpty();
    }

    /** MySQL converts a string to TIME only if it is a constant that is compared with a column. */
    private static boolean comparesTimeAsString(List<Expression> operands) {
        List<Expression> others = operands.stream()
                .filter(operand -> operand.getKind() != TypeKind.TIME)
                .toList();
        boolean convertsConstants = others.stream().allMatch(Expression::constant)
                && operands.stream().anyMatch(Expression::isColumn);
        return !others.isEmpty()
                && others.size() < operands.size()
                && others.stream().allMatch(operand -> Types.isStringLike(operand.type()))
                && !convertsConstants;
    }

    private static Domain findDomain(List<Expression> operands, String operation) {
        if (operands.stream().anyMatch(operand -> operand.getKind().isBitOrYear())) {
            return findBitOrYearDomain(operands);
        }
        List<Expression> temporals = operands.stream()
                .filter(operand -> operand.getKind().isTemporal())
                .toList();
        List<Expression> numbers = operands.stream()
                .filter(operand -> operand.getKind().isNumeric())
                .toList();
        if (!temporals.isEmpty() && !numbers.isEmpty() && temporals.size() + numbers.size() < operands.size()) {
            throw SqlException.unsupported("comparing dates or times, numbers and strings in one predicate");
        }
        if (!temporals.isEmpty()
                && operands.stream()
                        .anyMatch(operand -> !operand.constant()
                                && operand.getKind().isString()
                                && operand.evaluator() instanceof Evaluator.Converted)) {
            throw SqlException.unsupported(
                    "comparing a date or time with a value that was implicitly converted to a string");
        }
        if (operation.equals("CASE") && Types.isStringLike(operands.getFirst().type()) && !temporals.isEmpty()) {
            throw SqlException.unsupported("CASE that compares a string with a date or time without CAST");
        }
        boolean hasDate = temporals.stream().anyMatch(operand -> operand.getKind() == TypeKind.DATE);
        if (hasDate
                && operands.stream().anyMatch(operand -> !operand.constant() && Types.isStringLike(operand.type()))) {
            // MySQL ignores the time of day in such a string.
            throw SqlException.unsupported("comparing a DATE with a string that is not a constant without CAST");
        }
        // MySQL converts a numeric constant to the type of the temporal column that it is compared with.
        boolean convertsNumbers = numbers.stream().allMatch(Expression::constant)
                && temporals.stream().anyMatch(Expression::isColumn)
                && !operation.equals("CASE")
                && (!LIST_OPERATIONS.contains(operation)
                        || operands.getFirst().getKind().isTemporal());

        if (numbers.isEmpty() || convertsNumbers) {
            return findTemporalDomain(temporals, operation);
        }
        if (operands.size() > 2
                && operands.getFirst().getKind().isTemporal()
                && operands.getFirst().isColumn()
                && operands.stream().anyMatch(Expression::constant)) {
            throw SqlException.unsupported(
                    "comparing a date or time with both a constant and a number that is not one");
        }
        boolean convertsStrings = readsStringsExactly(operands, numbers, operation);
        boolean exact = operands.stream()
                .allMatch(operand -> Conversions.toNumber(operand).getKind().isExactNumeric()
                        || (convertsStrings
                                && operand.constant()
                                && operand.getKind().isString()));
        return exact ? Domain.EXACT : comparesBigintWithConstant(operands, operation) ? Domain.BIGINT : Domain.DOUBLE;
    }

    private static boolean comparesBigintWithConstant(List<Expression> operands, String operation) {
        long doubleCount = operands.stream()
                .filter(operand -> operand.constant() && operand.getKind().isFloatingPoint())
                .count();
        if (operation.equals("BETWEEN")) {
            // The operands omit a NULL bound.
            boolean isUnsignedWithOneBound =
                    operands.size() == 2 && operands.getFirst().type().unsigned();
            return doubleCount == (isUnsignedWithOneBound ? 1 : 2) && isBigintColumn(operands.getFirst());
        }
        return operands.size() == 2
                && doubleCount == 1
                && !operation.equals("CASE")
                && operands.stream().anyMatch(Comparison::isBigintColumn);
    }

    public static boolean isBigintColumn(Expression operand) {
        return operand.getKind() == TypeKind.BIGINT && operand.isTableColumn();
    }

    /** Returns whether MySQL compares {@code numbers} with a string constant exactly, and not as doubles. */
    private static boolean readsStringsExactly(List<Expression> operands, List<Expression> numbers, String operation) {
        if (!LIST_OPERATIONS.contains(operation)) {
            return numbers.stream()
                    .anyMatch(number ->
                            (number.evaluator() instanceof Evaluator.ColumnValue column && !column.isAggregate())
                                    || (number.getKind() == TypeKind.DECIMAL && !number.constant()));
        }
        Expression first = operands.getFirst();
        return !operation.equals("CASE")
                && first.isColumn()
                && first.getKind().isInteger()
                && operands.stream().skip(1).allMatch(Expression::constant);
    }

    /** Of a constant date that is compared with a TIME column, MySQL uses only the time of day. */
    private static Domain findTemporalDomain(List<Expression> temporals, String operation) {
        boolean convertsConstants =
                !LIST_OPERATIONS.contains(operation) && temporals.stream().anyMatch(Expression::isColumn);
        return temporals.stream()
                        .allMatch(operand ->
                                operand.getKind() == TypeKind.TIME || (convertsConstants && operand.constant()))
                ? Domain.TIME
                : Domain.DATETIME;
    }

    private static Domain findBitOrYearDomain(List<Expression> operands) {
        boolean hasYear = operands.stream().anyMatch(operand -> operand.getKind() == TypeKind.YEAR);
        for (Expression operand : operands) {
            boolean isYearString =
                    hasYear && operand.constant() && operand.getKind().isString();
            if (!operand.getKind().isNumeric() && operand.coercibility() != Coercibility.HEXADECIMAL && !isYearString) {
                throw SqlException.unsupported("comparing a BIT or YEAR value with " + operand.getKind());
            }
        }
        if (hasYear
                && operands.size() > 2
                && operands.stream()
                        .anyMatch(operand ->
                                !operand.constant() && !operand.getKind().isInteger())) {
            throw SqlException.unsupported("BETWEEN of a YEAR and a fractional number");
        }
        if (hasYear) {
            return Domain.YEAR;
        }
        return operands.stream().anyMatch(operand -> operand.getKind().isFloatingPoint())
                ? Domain.DOUBLE
                : Domain.EXACT;
    }

    /** Returns whether this comparison orders the values of {@code type} as its index does. */
    public boolean matchesIndexOrder(ColumnType type) {
        return switch (domain) {
            case EXACT, DOUBLE, BIGINT, YEAR -> type.kind().isNumeric();
            case STRING -> Types.isStringLike(type) && type.collation() == collation;
            case DATETIME -> type.kind().isTemporal() && type.kind() != TypeKind.TIME;
            case TIME -> type.kind() == TypeKind.TIME;
        };
    }

    public Expression convertOperand(Expression operand) {
        return switch (domain) {
            case EXACT -> operand.getKind().isString() ? Conversions.toDecimal(operand) : Conversions.toNumber(operand);
            case DOUBLE -> Conversions.toDouble(operand);
            case BIGINT ->
                operand.mapValue(
                        ColumnType.of(TypeKind.DECIMAL),
                        (value, context) -> operand.getKind().isFloatingPoint() || context.usesVersion2Results()
                                ? new BigDecimal(((Number) value).doubleValue())
                                : value);
            case YEAR ->
                Conversions.toDouble(
                        operand.constant() ? operand.mapValue(operand.type(), Comparison::checkYearConstant) : operand);
            case STRING -> Conversions.toStringOf(operand, collation);
            case DATETIME ->
                operand.constant() && !operand.getKind().isTemporal()
                        ? operand.mapValue(ColumnType.of(TypeKind.DATETIME), this::convertDateConstant)
                                .cacheIfConstant()
                        : convertDateValue(operand);
            case TIME -> convertTime(operand);
        };
    }

    private Expression convertTime(Expression operand) {
        if (!operand.constant() || operand.getKind() == TypeKind.TIME) {
            return Conversions.toTime(operand);
        }
        Expression time = Conversions.toTime(
                operand.getKind().isTemporal() ? operand : operand.mapValue(operand.type(), this::checkTimeConstant));
        return time.mapValue(
                time.type(),
                (value, context) ->
                        context.usesVersion2Results() ? value : Temporals.roundTime((Duration) value, timeScale));
    }

    /** Returns the operand as a key for {@link SortKeys#compareKeys}. */
    public Expression createKey(Expression operand) {
        return SortKeys.createKey(convertOperand(operand));
    }

    /** Whether MySQL adds a century to such a constant, or rounds it, depends on the operator. */
    private static Object checkYearConstant(Object value, EvaluationContext context) {
        String text = ValueFormat.format(value, 0, context.getTimeZone());
        if (!text.matches(value instanceof Number ? "0|-\\d+|\\d{3,}" : "\\d{4}") || text.matches("00(?!00)..")) {
            throw SqlException.unsupported("comparing a YEAR with " + text + ", which is not a four-digit year");
        }
        return value;
    }

    private Object checkTimeConstant(Object value, EvaluationContext context) {
        Duration time = Temporals.toTime(value, context.getTimeZone());
        if (time == null
                || time.abs().compareTo(Temporals.MAX_TIME) > 0
                || (value instanceof Number number && number.doubleValue() % 1 != 0)
                || (LIST_OPERATIONS.contains(operation)
                        && value instanceof Text
                        && value.toString().indexOf('-') > 0)) {
            throw SqlException.unsupported(
                    "comparing a time with " + ValueFormat.describeValue(value, 0) + " without CAST");
        }
        return value;
    }

    /** An invalid string in a column is compared as the zero date, with a warning. A computed one can make the result NULL. */
    private static Expression convertDateValue(Expression operand) {
        if (!Types.isStringLike(operand.type())) {
            return Conversions.toDateTime(operand);
        }
        Expression converter = Conversions.toDateTime(Expression.ofColumn(operand.type(), false, 0));
        return operand.mapValue(converter.type(), (value, context) -> {
            Object dateTime = converter.evaluate(new Object[] {value}, context);
            if (dateTime == null && !operand.isColumn()) {
                throw SqlException.unsupported("comparing a date with a computed string that is not a date");
            }
            return requireNonNullElse(dateTime, ZERO_DATE);
        });
    }

    private Object convertDateConstant(Object value, EvaluationContext context) {
        if (value instanceof Text && Temporals.hasOtherOffset(value.toString(), context.getTimeZone())) {
            // MySQL applies the offset in some comparisons only.
            throw SqlException.unsupported("comparing a date with a string in another time zone without CAST");
        }
        LocalDateTime dateTime = Conversions.readDateTime(value, context);
        if (dateTime != null) {
            return dateTime;
        }
        String text = ValueFormat.describeValue(value, 0);
        boolean allowsZeroDate = LIST_OPERATIONS.contains(operation) || !context.hasSqlMode(SqlMode.NO_ZERO_DATE);
        String message = "Incorrect DATETIME value: '" + text + "'";
        boolean isInvalidText = value instanceof Text && context.hasSqlMode(SqlMode.NO_ZERO_DATE);
        if (value.equals(0L) || (allowsZeroDate && ZERO_DATE_TEXT.matcher(text).matches())) {
            if (isInvalidText) {
                context.reportZeroDate(new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, message));
            }
            return ZERO_DATE;
        }
        if (isInvalidText
                && operation.equals("IN")
                && context.hasSqlMode(SqlMode.NO_ZERO_IN_DATE)
                && !context.usesVersion2Results()) {
            context.reportInvalidData(new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, message));
        }
        if (value instanceof Number
                || LIST_OPERATIONS.contains(operation)
                || !context.hasSqlMode(SqlMode.NO_ZERO_IN_DATE)) {
            throw SqlException.unsupported("comparing a date with " + text + ", which is not a date");
        }
        if (!context.usesVersion2Results()) {
            // A write fails on this warning first.
            context.reportInvalidData(new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, message));
        }
        throw new SqlException(ErrorCode.INCORRECT_VALUE, message);
    }
}
