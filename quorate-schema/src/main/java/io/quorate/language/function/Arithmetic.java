package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.Types;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.LongProduct;
import io.quorate.schema.value.Numbers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The arithmetic operators on integers, decimals and doubles, with MySQL's result types and overflow errors. */
public final class Arithmetic {
    /** MySQL's default {@code div_precision_increment}. */
    public static final int DIVISION_SCALE_INCREMENT = 4;

    /** The functions whose value is constant in one execution, but unknown to MySQL when it derives types. */
    private static final Set<String> EXECUTION_FUNCTIONS = ReservedWords.splitWords("""
            NOW CURRENT_TIMESTAMP LOCALTIME LOCALTIMESTAMP UTC_TIMESTAMP CURDATE CURRENT_DATE UTC_DATE CURTIME CURRENT_TIME
            UTC_TIME UNIX_TIMESTAMP CONNECTION_ID LAST_INSERT_ID ROW_COUNT FOUND_ROWS USER SESSION_USER SYSTEM_USER CURRENT_USER""");

    @FunctionalInterface
    private interface Operation {
        @Nullable
        Object apply(Number left, Number right, EvaluationContext context);
    }

    private Arithmetic() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("+", 2, call -> bindOperator(call, Math::addExact, Arithmetic::addDecimals, Double::sum));
        registry.define(
                "-",
                2,
                call -> bindOperator(
                        call,
                        Math::subtractExact,
                        (left, right) -> addDecimals(left, right.negate()),
                        (left, right) -> left - right));
        registry.define("*", 2, Arithmetic::bindProduct);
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
                        call.mapArguments(operand ->
                                operand.getKind().isText() || operand.evaluator() instanceof Evaluator.SelectedNumber
                                        ? Conversions.toDecimal(operand)
                                        : operand),
                        Arithmetic::divideIntegers,
                        BigDecimal::divideToIntegralValue,
                        (left, right) -> left / right));
        registry.define("UNARY -", 1, Arithmetic::bindNegation);
    }

    /** Divides as MySQL does: truncated to whole digit groups, which is more digits than the result type shows. */
    public static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        int dividendScale = Math.max(LongProduct.getStoredScale(dividend), 0);
        int divisorScale = Math.max(LongProduct.getStoredScale(divisor), 0);
        int groupCount = Math.max(
                Math.ceilDiv(dividendScale, Types.DIGIT_GROUP_SIZE)
                        + Math.ceilDiv(divisorScale, Types.DIGIT_GROUP_SIZE),
                Math.ceilDiv(dividendScale + divisorScale + DIVISION_SCALE_INCREMENT, Types.DIGIT_GROUP_SIZE));
        return dividend.divide(divisor, groupCount * Types.DIGIT_GROUP_SIZE, RoundingMode.DOWN);
    }

    /** MySQL reports an overflow for some such quotients that fit. */
    private static long divideIntegers(long dividend, long divisor) {
        if (dividend == Long.MIN_VALUE && divisor == 1) {
            throw SqlException.unsupported(dividend + " DIV 1");
        }
        return Math.divideExact(dividend, divisor);
    }

    /** MySQL reports an overflow for some such products that fit. */
    private static long multiplyIntegers(long left, long right) {
        long product = Math.multiplyExact(left, right);
        if (product == Long.MIN_VALUE && left != 1 && right != 1) {
            throw SqlException.unsupported(left + " * " + right);
        }
        return product;
    }

    /** MySQL discards the fractional digits of a sum that exceed its buffer. */
    private static BigDecimal addDecimals(BigDecimal left, BigDecimal right) {
        BigDecimal sum = left.add(right);
        if (sum.scale() > Types.DIGIT_GROUP_SIZE
                && Types.countDigitGroups(left.abs().add(right.abs())) > Types.MAX_DIGIT_GROUP_COUNT) {
            throw SqlException.unsupported(
                    "a sum of decimals with " + left.precision() + " and " + right.precision() + " digits");
        }
        return sum;
    }

    /** MySQL discards digits of the factors if their digit groups exceed its buffer. */
    private static BigDecimal multiplyDecimals(BigDecimal left, BigDecimal right) {
        BigDecimal product = left.multiply(right);
        if (product.scale() > 0
                && Types.countDigitGroups(left) + Types.countDigitGroups(right) > Types.MAX_DIGIT_GROUP_COUNT) {
            throw SqlException.unsupported(
                    "a product of decimals with " + left.precision() + " and " + right.precision() + " digits");
        }
        return product;
    }

    /** Whether MySQL keeps the digits of a product beyond {@code MAX_SCALE} depends on the next operation. */
    private static Expression convertOperand(Expression operand) {
        return !(operand.evaluator() instanceof Evaluator.Product)
                ? Conversions.toNumber(operand)
                : operand.mapValue(operand.type(), (value, _) -> {
                    if (((BigDecimal) value).stripTrailingZeros().scale() > Evaluator.Product.MAX_SCALE) {
                        throw SqlException.unsupported("computing with a product of more than "
                                + Evaluator.Product.MAX_SCALE + " fractional digits without ROUND");
                    }
                    return value;
                });
    }

    /** In integer arithmetic, a bit literal is signed, unlike a hexadecimal one. */
    private static FunctionCall convertBitLiterals(FunctionCall call) {
        if (call.getName().equals("/")
                || !call.getArgument(0).getKind().isInteger()
                || !call.getArgument(1).getKind().isInteger()) {
            return call;
        }
        List<Expression> operands = new ArrayList<>(call.arguments());
        for (int index = 0; index < operands.size(); index++) {
            if (call.syntax().arguments().get(index) instanceof Node.HexLiteral literal && literal.isBitLiteral()) {
                operands.set(
                        index,
                        call.getArgument(index)
                                .mapValue(ColumnType.BIGINT, (value, _) -> ((Number) value).longValue()));
            }
        }
        return new FunctionCall(call.syntax(), operands, call.binding());
    }

    private static Expression bindOperator(
            FunctionCall call,
            LongBinaryOperator onIntegers,
            BinaryOperator<BigDecimal> onDecimals,
            DoubleBinaryOperator onDoubles) {
        String name = call.getName();
        boolean approximate =
                call.arguments().stream().anyMatch(operand -> operand.getKind().isFloatingPoint());
        FunctionCall numbers =
                convertBitLiterals(call.mapArguments(approximate ? Conversions::toNumber : Arithmetic::convertOperand));
        ColumnType type = findResultType(
                name, numbers.getArgument(0).type(), numbers.getArgument(1).type());
        IntFunction<Expression> operands = index -> type.kind() == TypeKind.DOUBLE
                ? Conversions.widenToDouble(
                        numbers.getArgument(index), call.getArgument(index).getKind())
                : numbers.getArgument(index);
        Expression left = operands.apply(0);
        Expression right = operands.apply(1);
        Operation general = type.kind() == TypeKind.DOUBLE
                ? (first, second, _) -> ResultLimits.checkFinite(
                        onDoubles.applyAsDouble(first.doubleValue(), second.doubleValue()), name)
                : (first, second, context) -> {
                    BigDecimal leftValue = Numbers.toDecimal(first);
                    BigDecimal rightValue = Numbers.toDecimal(second);
                    BigDecimal result = onDecimals.apply(leftValue, rightValue);
                    return ResultLimits.fitExactResult(
                            context.usesVersion2Results() ? result : adjustScale(name, leftValue, rightValue, result),
                            type,
                            name);
                };
        Operation operation =
                type.kind().isInteger() ? createIntegerOperation(onIntegers, type.unsigned(), general) : general;
        // After a NULL, MySQL's decimal arithmetic skips the second operand and the errors in it.
        boolean skipsSecond = type.kind() == TypeKind.DECIMAL
                || (name.equals("DIV")
                        && !(left.getKind().isInteger() && right.getKind().isInteger()));
        boolean divides = List.of("/", "DIV", "MOD").contains(name);
        return call.createResult(type, (row, context) -> {
                    Number first = (Number) left.evaluate(row, context);
                    Number second = first == null && skipsSecond ? null : (Number) right.evaluate(row, context);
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

    /** Gives {@code result} the scale that MySQL computes it with, which a text column stores. */
    private static BigDecimal adjustScale(String operator, BigDecimal left, BigDecimal right, BigDecimal result) {
        if (result.signum() != 0) {
            return switch (operator) {
                case "*" -> LongProduct.markProduct(result);
                case "+", "-" -> LongProduct.markSum(left, right, result);
                case "MOD" -> LongProduct.markSum(left, right, result.setScale(Math.max(left.scale(), right.scale())));
                case "/" -> fitDigitGroups(result);
                default -> result;
            };
        }
        return operator.equals("+") && left.signum() == 0 ? result : BigDecimal.ZERO;
    }

    /** MySQL discards the fractional digits of a quotient that exceed its buffer. */
    private static BigDecimal fitDigitGroups(BigDecimal quotient) {
        int excessGroupCount = Types.countDigitGroups(quotient) - Types.MAX_DIGIT_GROUP_COUNT;
        return excessGroupCount <= 0
                ? quotient
                : quotient.setScale(quotient.scale() - excessGroupCount * Types.DIGIT_GROUP_SIZE, RoundingMode.DOWN);
    }

    private static Expression bindProduct(FunctionCall call) {
        Expression product = bindOperator(
                call, Arithmetic::multiplyIntegers, Arithmetic::multiplyDecimals, (left, right) -> left * right);
        return product.type().scale() == ColumnType.MAX_DECIMAL_SCALE
                ? product.mapEvaluator(Evaluator.Product::new)
                : product;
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
            case "MOD" -> Math.max(left.getPrecision(), right.getPrecision()) - Math.max(left.scale(), right.scale());
            default -> Math.max(leftDigits, rightDigits) + 1;
        };
        if (operator.equals("DIV") || (left.kind().isInteger() && right.kind().isInteger() && !operator.equals("/"))) {
            return ColumnType.ofComputedInteger(
                    integerDigits, left.unsigned() || (right.unsigned() && !operator.equals("MOD")));
        }
        if (left.kind().isFloatingPoint() || right.kind().isFloatingPoint()) {
            return ColumnType.DOUBLE.withUnsigned(left.unsigned() && operator.equals("MOD"));
        }
        int scale = switch (operator) {
            case "*" -> left.scale() + right.scale();
            case "/" -> left.scale() + DIVISION_SCALE_INCREMENT;
            default -> Math.max(left.scale(), right.scale());
        };
        return Types.createDecimalType(integerDigits, scale)
                .withUnsigned(left.unsigned() && (right.unsigned() || operator.equals("MOD")));
    }

    /** Converts the operand of a function of one number. MySQL reads a date there as a double with a fixed format. */
    static Expression convertSingleOperand(FunctionCall call) {
        Expression operand = call.getArgument(0);
        if (operand.getKind().isTemporal()) {
            throw SqlException.unsupported(call.getName() + " of a date or time without CAST");
        }
        return operand.coercibility() == Coercibility.HEXADECIMAL
                        && !call.binding().usesVersion2Types()
                ? Conversions.toDouble(operand)
                : Conversions.toNumber(operand);
    }

    private static boolean dependsOnExecution(Node node) {
        return node instanceof Node.UserVariable
                || node instanceof Node.SystemVariable
                || (node instanceof Node.Call call && EXECUTION_FUNCTIONS.contains(call.name()));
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
                : operand.constant()
                        && operand.type().unsigned()
                        && (call.binding().usesVersion2Types()
                                || operand.type().getPrecision() >= ColumnType.BIGINT.getPrecision())
                        && !call.syntax().containsNode(Arithmetic::dependsOnExecution);
        ColumnType type = operand.getKind().isInteger() && !exceedsBigint
                ? ColumnType.ofComputedInteger(operand.type().getPrecision(), false)
                : Conversions.toDecimal(operand).type().withUnsigned(false);
        return operand.mapValue(
                type,
                (value, _) -> value instanceof Long integer && integer != Long.MIN_VALUE && !exceedsBigint
                        ? (Object) (-integer)
                        : ResultLimits.fitExactResult(
                                Numbers.toDecimal((Number) value).negate(), type, "-"));
    }
}
