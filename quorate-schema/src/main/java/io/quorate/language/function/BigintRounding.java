package io.quorate.language.function;

import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;
import java.util.List;

/** MySQL compares a BIGINT column with floating-point constants exactly only if the column can store all of them. */
final class BigintRounding {
    private static final double MAX_EXACT_INTEGER = 0x1p53;

    private final Expression storesAllConstants;

    private final boolean hasParameter;

    /** Ignores the arguments of {@code call} that are not floating-point numbers. */
    private BigintRounding(FunctionCall call) {
        hasParameter = call.syntax().containsNode(Node.Parameter.class::isInstance);
        ColumnType columnType = call.getArgument(0).type();
        boolean hasUserVariable = hasUserVariable(call);
        // Beside a NULL bound, MySQL rounds unless the other bound exceeds the signed range.
        double lowestExactConstant =
                call.arguments().stream().anyMatch(Expression::isNullLiteral) ? 0x1p63 : Double.NEGATIVE_INFINITY;
        List<Expression> doubles = call.arguments().stream()
                .filter(constant -> constant.getKind().isFloatingPoint() && !constant.isNullLiteral())
                .toList();
        storesAllConstants = Expression.deriveFrom(
                        doubles,
                        ColumnType.BIGINT,
                        (row, context) -> Conversions.fromBoolean(!hasUserVariable
                                && doubles.stream()
                                        .allMatch(constant -> constant.evaluate(row, context) instanceof Number number
                                                && number.doubleValue() >= lowestExactConstant
                                                && canStore(columnType, number.doubleValue()))))
                .cacheIfConstant();
    }

    /** For a {@code call} of IN, BETWEEN or NULLIF, in which MySQL converts no parameter, or one with a user variable. */
    static BigintRounding ofList(FunctionCall call) {
        return new BigintRounding(call);
    }

    /** MySQL converts no user variable to the type of the column, in any comparison. */
    static boolean hasUserVariable(FunctionCall call) {
        return call.syntax().containsNode(Node.UserVariable.class::isInstance);
    }

    /** Rounds an integer {@code operand} to a double, unless the column can store all constants. */
    Expression roundOperand(Expression operand) {
        if (!operand.getKind().isInteger()) {
            return operand;
        }
        return operand.mapValue(ColumnType.of(TypeKind.DECIMAL), (value, context) -> {
            double rounded = ((Number) value).doubleValue();
            return Math.abs(rounded) < MAX_EXACT_INTEGER
                            || context.usesVersion2Results()
                            || (!(hasParameter && context.isPreparedStatement())
                                    && Conversions.TRUE.equals(storesAllConstants.evaluate(context)))
                    ? value
                    : new BigDecimal(rounded);
        });
    }

    private static boolean canStore(ColumnType columnType, double constant) {
        return constant == Math.rint(constant)
                && (columnType.unsigned()
                        ? constant >= 0 && constant < 0x1p64
                        : constant >= -0x1p63 && constant < 0x1p63);
    }
}
