package io.quorate.sql.expression;

import io.quorate.schema.ColumnType;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Numbers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The arithmetic operators on integers, decimals and doubles, with MySQL's result types and overflow errors. */
public final class Arithmetic {
    /** MySQL's default {@code div_precision_increment}. */
    public static final int DIVISION_SCALE_INCREMENT = 4;

    /** MySQL computes decimals in groups of this many digits. */
    static final int DIGIT_GROUP_SIZE = 9;

    private static final int MAX_INTERMEDIATE_DIGITS = 81;

    @FunctionalInterface
    private interface Operation {
        @Nullable
        Object apply(Number left, Number right, EvaluationContext context);
    }

    private Arithmetic() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("+", 2, call -> bindOperator(call, Math::addExact, BigDecimal::add, Double::sum));
        registry.define(
                "-",
                2,
                call -> bindOperator(call, Math::subtractExact, BigDecimal::subtract, (left, right) -> left - right));
        registry.define(
                "*",
                2,
                call -> bindOperator(call, Math::multiplyExact, BigDecimal::multiply, (left, right) -> left * right));
        registry.define(
                "MOD",
                2,
                call -> bindOperator(
                        call, (left, right) -> left % right, BigDecimal::remainder, (left, right) -> left % right));
        registry.define(
                "/",
                2,
                call -> bindOperator(
                        call, Math::divideExact, Arithmetic::divideDecimals, (left, right) -> left / right));
        registry.define(
                "DIV",
                2,
                call -> bindOperator(
                        call, Math::divideExact, BigDecimal::divideToIntegralValue, (left, right) -> left / right));
        registry.define("UNARY -", 1, Arithmetic::bindNegation);
    }

    /** Divides as MySQL does: truncated to whole digit groups, which is more digits than the result type shows. */
    public static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        int dividendScale = Math.max(dividend.scale(), 0);
        int divisorScale = Math.max(divisor.scale(), 0);
        int groupCount = Math.max(
                Math.ceilDiv(dividendScale, DIGIT_GROUP_SIZE) + Math.ceilDiv(divisorScale, DIGIT_GROUP_SIZE),
                Math.ceilDiv(dividendScale + divisorScale + DIVISION_SCALE_INCREMENT, DIGIT_GROUP_SIZE));
        return dividend.divide(divisor, groupCount * DIGIT_GROUP_SIZE, RoundingMode.DOWN);
    }

    private static Expression bindOperator(
            FunctionCall call,
            LongBinaryOperator onIntegers,
            BinaryOperator<BigDecimal> onDecimals,
            DoubleBinaryOperator onDoubles) {
        String name = call.getName();
        Expression left = Conversions.toNumber(call.getArgument(0));
        Expression right = Conversions.toNumber(call.getArgument(1));
        ColumnType type = findResultType(name, left.type(), right.type());
        Operation general = type.kind() == TypeKind.DOUBLE
                ? (first, second, _) ->
                        checkFinite(onDoubles.applyAsDouble(first.doubleValue(), second.doubleValue()), name)
                : (first, second, _) -> fitExactResult(
                        onDecimals.apply(Numbers.toDecimal(first), Numbers.toDecimal(second)), type, name);
        Operation operation =
                type.kind().isInteger() ? createIntegerOperation(onIntegers, type.unsigned(), general) : general;
        boolean divides = List.of("/", "DIV", "MOD").contains(name);
        return call.createResult(type, (row, context) -> {
                    Number first = (Number) left.evaluate(row, context);
                    Number second = (Number) right.evaluate(row, context);
                    if (first == null || second == null) {
                        return null;
                    }
                    if (divides && !Conversions.isNonZero(second)) {
                        context.reportInvalidData(new SqlException(ErrorCode.DIVISION_BY_ZERO, "Division by 0"));
                        return null;
                    }
                    return operation.apply(first, second, context);
                })
                .withNullable(divides || left.nullable() || right.nullable());
    }

    private static Operation createIntegerOperation(LongBinaryOperator operator, boolean unsigned, Operation general) {
        return (left, right, context) -> {
            if (!(left instanceof Long first && right instanceof Long second)) {
                return general.apply(left, right, context);
            }
            try {
                long result = operator.applyAsLong(first, second);
                return result < 0 && unsigned ? general.apply(left, right, context) : (Object) result;
            } catch (ArithmeticException overflow) {
                return general.apply(left, right, context);
            }
        };
    }

    private static ColumnType findResultType(String operator, ColumnType left, ColumnType right) {
        int leftDigits = Types.getIntegerDigits(left);
        int rightDigits = Types.getIntegerDigits(right);
        int integerDigits = switch (operator) {
            case "*" -> leftDigits + rightDigits;
            case "/", "DIV" -> leftDigits + right.scale();
            case "MOD" -> Math.max(leftDigits, rightDigits);
            default -> Math.max(leftDigits, rightDigits) + 1;
        };
        if (operator.equals("DIV") || (left.kind().isInteger() && right.kind().isInteger() && !operator.equals("/"))) {
            return ColumnType.ofComputedInteger(
                    integerDigits, left.unsigned() || (right.unsigned() && !operator.equals("MOD")));
        }
        if (left.kind().isFloatingPoint() || right.kind().isFloatingPoint()) {
            return ColumnType.DOUBLE;
        }
        int scale = switch (operator) {
            case "*" -> left.scale() + right.scale();
            case "/" -> left.scale() + DIVISION_SCALE_INCREMENT;
            default -> Math.max(left.scale(), right.scale());
        };
        return Types.createDecimalType(integerDigits, scale).withUnsigned(left.unsigned() && right.unsigned());
    }

    /** Converts the operand of a function of one number, which, unlike a binary operator, reads a date as a double. */
    static Expression convertSingleOperand(FunctionCall call) {
        Expression operand = call.getArgument(0);
        if (operand.getKind().isTemporal() && operand.type().scale() > 0) {
            throw SqlException.unsupported(call.getName() + " of a time with fractional seconds without CAST");
        }
        return operand.getKind().isTemporal() ? Conversions.toDouble(operand) : Conversions.toNumber(operand);
    }

    private static Expression bindNegation(FunctionCall call) {
        Expression operand = convertSingleOperand(call);
        if (operand.getKind().isFloatingPoint()) {
            return operand.mapValue(ColumnType.DOUBLE, (value, _) -> -((Number) value).doubleValue());
        }
        // MySQL negates a constant as a decimal if its highest bit is set. An unsigned parameter always has it set.
        boolean exceedsBigint = call.findConstant(0) instanceof Number constant
                ? constant.longValue() < 0
                        && !(constant instanceof BigInteger && constant.longValue() == Long.MIN_VALUE)
                : operand.constant() && operand.type().unsigned();
        ColumnType type = operand.getKind().isInteger() && !exceedsBigint
                ? ColumnType.ofComputedInteger(operand.type().getPrecision(), false)
                : Conversions.toDecimal(operand).type().withUnsigned(false);
        return operand.mapValue(
                type,
                (value, _) -> value instanceof Long integer && integer != Long.MIN_VALUE && !exceedsBigint
                        ? (Object) (-integer)
                        : fitExactResult(Numbers.toDecimal((Number) value).negate(), type, "-"));
    }

    /** Returns {@code result} in the representation of an integer or decimal type, or throws error 1690. */
    static Object fitExactResult(BigDecimal result, ColumnType type, String operation) {
        if (type.kind() == TypeKind.DECIMAL) {
            if (result.precision() - result.scale() > ColumnType.MAX_DECIMAL_PRECISION
                    || (type.unsigned() && result.signum() < 0)) {
                throw createRangeError("DECIMAL", operation);
            }
            return result.setScale(Math.clamp(result.scale(), 0, MAX_INTERMEDIATE_DIGITS), RoundingMode.DOWN);
        }
        BigInteger integer = result.toBigInteger();
        if (type.unsigned()
                ? (integer.signum() < 0 || integer.bitLength() > Long.SIZE)
                : integer.bitLength() >= Long.SIZE) {
            throw createRangeError(type.unsigned() ? "BIGINT UNSIGNED" : "BIGINT", operation);
        }
        return Numbers.narrowInteger(integer);
    }

    public static double checkFinite(double result, String operation) {
        if (!Double.isFinite(result)) {
            throw createRangeError("DOUBLE", operation);
        }
        return result;
    }

    private static SqlException createRangeError(String typeName, String operation) {
        return new SqlException(
                ErrorCode.EXPRESSION_OUT_OF_RANGE, typeName + " value is out of range in '" + operation + "'");
    }
}
