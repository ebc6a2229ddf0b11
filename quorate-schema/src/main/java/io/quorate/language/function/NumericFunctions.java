package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Casts;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.Types;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Numbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Mathematical functions and bit operators. */
final class NumericFunctions {
    private static final int MAX_DOUBLE_EXPONENT = 308;
    private static final int MAX_BIGINT_DIGITS = 18;

    private NumericFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define(
                "ABS", 1, call -> bindUnary(call, NumericFunctions::findAbsoluteType, BigDecimal::abs, Math::abs));
        registry.define(
                "FLOOR",
                1,
                call -> bindUnary(
                        call,
                        NumericFunctions::findIntegralType,
                        value -> value.setScale(0, RoundingMode.FLOOR),
                        Math::floor));
        registry.define(
                "CEIL,CEILING",
                1,
                call -> bindUnary(
                        call,
                        NumericFunctions::findIntegralType,
                        value -> value.setScale(0, RoundingMode.CEILING),
                        Math::ceil));
        registry.define("ROUND", 1, 2, call -> bindRounding(call, RoundingMode.HALF_UP, Math::rint));
        registry.define(
                "TRUNCATE",
                2,
                call -> bindRounding(
                        call, RoundingMode.DOWN, value -> value < 0 ? Math.ceil(value) : Math.floor(value)));
        registry.define(
                "SIGN",
                1,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> (long) Math.signum(arguments.getDouble(0)),
                        ArgumentType.DOUBLE));
        registerFloatingPointFunctions(registry);
        registerTrigonometry(registry);
        registerBitOperators(registry);
    }

    private static void registerTrigonometry(FunctionRegistry registry) {
        Map.<String, DoubleUnaryOperator>of(
                        "SIN",
                        Math::sin,
                        "COS",
                        Math::cos,
                        "TAN",
                        Math::tan,
                        "COT",
                        angle -> 1 / Math.tan(angle),
                        "ASIN",
                        Math::asin,
                        "ACOS",
                        Math::acos,
                        "DEGREES",
                        angle -> angle * (180 / Math.PI),
                        "RADIANS",
                        angle -> angle * (Math.PI / 180))
                .forEach((name, function) -> registry.define(
                        name,
                        1,
                        call -> bindDouble(call, arguments -> {
                            double result = function.applyAsDouble(arguments.getDouble(0));
                            return Double.isNaN(result) ? null : (Object) ResultLimits.checkFinite(result, name);
                        })));
        registry.define(
                "ATAN,ATAN2",
                1,
                2,
                call -> bindDouble(
                        call,
                        arguments -> arguments.getCount() == 1
                                ? Math.atan(arguments.getDouble(0))
                                : Math.atan2(arguments.getDouble(0), arguments.getDouble(1))));
    }

    private static void registerFloatingPointFunctions(FunctionRegistry registry) {
        registry.define(
                "POW,POWER",
                2,
                call -> bindDouble(
                        call,
                        arguments -> ResultLimits.checkFinite(
                                Math.pow(arguments.getDouble(0), arguments.getDouble(1)), "POW")));
        registry.define(
                "EXP",
                1,
                call -> bindDouble(
                        call, arguments -> ResultLimits.checkFinite(Math.exp(arguments.getDouble(0)), "EXP")));
        registry.define(
                "SQRT",
                1,
                call -> bindDouble(
                        call, arguments -> arguments.getDouble(0) < 0 ? null : Math.sqrt(arguments.getDouble(0))));
        registry.define("LN", 1, call -> bindLogarithm(call, Math::log));
        registry.define("LOG", 1, 2, call -> bindLogarithm(call, Math::log));
        registry.define("LOG10", 1, call -> bindLogarithm(call, Math::log10));
        registry.define("RAND", 0, 1, NumericFunctions::bindRandom);
    }

    private static void registerBitOperators(FunctionRegistry registry) {
        registry.define("&", 2, call -> bindBitOperator(call, (left, right) -> left & right));
        registry.define("|", 2, call -> bindBitOperator(call, (left, right) -> left | right));
        registry.define("^", 2, call -> bindBitOperator(call, (left, right) -> left ^ right));
        registry.define("~", 1, call -> bindBitOperator(call, (value, _) -> ~value));
        registry.define(
                "<<",
                2,
                call -> bindBitOperator(call, (value, count) -> count < 0 || count >= Long.SIZE ? 0 : value << count));
        registry.define(
                ">>",
                2,
                call -> bindBitOperator(call, (value, count) -> count < 0 || count >= Long.SIZE ? 0 : value >>> count));
        registry.define(
                "BIT_COUNT",
                1,
                call -> bindBitOperator(call, (value, _) -> Long.bitCount(value))
                        .mapValue(ColumnType.BIGINT, (count, _) -> count));
    }

    private static Expression bindBitOperator(FunctionCall call, LongBinaryOperator operator) {
        if (call.arguments().stream()
                .anyMatch(argument -> argument.getKind().isBinary()
                        && argument.coercibility().compareTo(Coercibility.HEXADECIMAL) < 0)) {
            throw SqlException.unsupported("bit operations on binary strings");
        }
        return call.mapArguments(NumericFunctions::convertBitOperand)
                .bindFunction(
                        ColumnType.BIGINT_UNSIGNED,
                        arguments -> Numbers.fromUnsigned(operator.applyAsLong(
                                arguments.getBits(0), arguments.getBits(arguments.getCount() - 1))),
                        ArgumentType.INTEGER);
    }

    static Expression convertBitOperand(Expression operand) {
        if (operand.getKind() == TypeKind.DECIMAL) {
            return Casts.bindCast(
                    operand, ColumnType.BIGINT.withUnsigned(operand.type().unsigned()));
        }
        // A string column saturates at the signed range, as a decimal does.
        return operand.getKind().isString() && operand.isColumn()
                ? Conversions.toInteger(operand)
                        .mapValue(
                                ColumnType.BIGINT,
                                (value, _) -> value instanceof Long ? value : (Object) Long.MAX_VALUE)
                : operand;
    }

    private static Expression bindDouble(FunctionCall call, FunctionCall.Body body) {
        return call.bindFunction(ColumnType.DOUBLE, body, ArgumentType.DOUBLE);
    }

    private static Expression bindLogarithm(FunctionCall call, DoubleUnaryOperator logarithm) {
        return bindDouble(call, arguments -> {
            double value = arguments.getDouble(arguments.getCount() - 1);
            double divisor = arguments.getCount() == 1 ? 1 : logarithm.applyAsDouble(arguments.getDouble(0));
            if (value <= 0 || arguments.getDouble(0) <= 0 || divisor == 0) {
                arguments
                        .context()
                        .reportInvalidData(new SqlException(
                                ErrorCode.INVALID_LOGARITHM_ARGUMENT, "Invalid argument for logarithm"));
                return null;
            }
            return logarithm.applyAsDouble(value) / divisor;
        });
    }

    private static Expression bindRandom(FunctionCall call) {
        if (!call.arguments().isEmpty()) {
            throw SqlException.unsupported("RAND with a seed");
        }
        return call.markVolatile(call.createResult(
                ColumnType.DOUBLE, (_, _) -> ThreadLocalRandom.current().nextDouble()));
    }

    private static ColumnType findAbsoluteType(ColumnType type) {
        return type.kind().isInteger() ? ColumnType.ofComputedInteger(type.getPrecision(), type.unsigned()) : type;
    }

    private static ColumnType findIntegralType(ColumnType type) {
        if (type.kind().isInteger()) {
            return ColumnType.BIGINT.withUnsigned(type.unsigned());
        }
        int digits = Types.getIntegerDigits(type) + Integer.signum(type.scale());
        return digits <= MAX_BIGINT_DIGITS ? ColumnType.BIGINT : Types.createDecimalType(digits, 0);
    }

    private static Expression bindUnary(
            FunctionCall call,
            UnaryOperator<ColumnType> exactResultType,
            UnaryOperator<BigDecimal> onExact,
            DoubleUnaryOperator onDouble) {
        Expression operand = Arithmetic.convertSingleOperand(call);
        if (operand.getKind().isFloatingPoint()) {
            return operand.mapValue(
                    ColumnType.DOUBLE, (value, _) -> onDouble.applyAsDouble(((Number) value).doubleValue()));
        }
        ColumnType type = exactResultType.apply(operand.type());
        return operand.mapValue(
                type,
                (value, _) -> ResultLimits.fitExactResult(
                        onExact.apply(Numbers.toDecimal((Number) value)), type, call.getName()));
    }

    private static Expression bindRounding(FunctionCall call, RoundingMode mode, DoubleUnaryOperator roundToInteger) {
        ColumnType operandType = Arithmetic.convertSingleOperand(call).type();
        ToIntFunction<Arguments> digits = arguments -> arguments.getCount() == 1
                ? 0
                : Math.clamp(arguments.getLong(1), -MAX_DOUBLE_EXPONENT, MAX_DOUBLE_EXPONENT);
        if (operandType.kind().isFloatingPoint()) {
            return call.bindFunction(
                    ColumnType.DOUBLE,
                    arguments -> roundDouble(arguments.getDouble(0), digits.applyAsInt(arguments), roundToInteger),
                    ArgumentType.DOUBLE,
                    ArgumentType.INTEGER);
        }
        Object literalDigits = call.arguments().size() == 1 ? (Object) 0L : call.findLiteral(1);
        int scale =
                literalDigits instanceof Long count ? Math.clamp(count, 0, operandType.scale()) : operandType.scale();
        ColumnType type = operandType.kind().isInteger()
                ? ColumnType.BIGINT.withUnsigned(operandType.unsigned())
                : Types.createDecimalType(
                        Types.getIntegerDigits(operandType) + (mode == RoundingMode.DOWN ? 0 : 1), scale);
        return call.bindFunction(
                type,
                arguments -> ResultLimits.fitExactResult(
                        arguments.getDecimal(0).setScale(Math.min(digits.applyAsInt(arguments), scale), mode),
                        type,
                        call.getName()),
                ArgumentType.DECIMAL,
                ArgumentType.INTEGER);
    }

    private static double roundDouble(double value, int digits, DoubleUnaryOperator roundToInteger) {
        double factor = Math.pow(10, Math.abs(digits));
        if (digits < 0) {
            return ResultLimits.checkFinite(roundToInteger.applyAsDouble(value / factor) * factor, "ROUND");
        }
        return Double.isFinite(value * factor) ? roundToInteger.applyAsDouble(value * factor) / factor : value;
    }
}
