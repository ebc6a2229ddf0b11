package io.quorate.sql.function;

import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.sql.expression.Conversions;
import io.quorate.sql.expression.Expression;
import io.quorate.sql.syntax.Node;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** MySQL compares a BIGINT column with floating-point constants exactly only if the column can store all of them. */
final class BigintRounding {
    private static final double MAX_EXACT_INTEGER = 0x1p53;

    private final Expression storesAllConstants;

    private final boolean hasParameter;

    /** Ignores the {@code constants} that are not floating-point numbers. */
    private BigintRounding(ColumnType columnType, List<Expression> constants, boolean hasParameter) {
        this.hasParameter = hasParameter;
        List<Expression> doubles = constants.stream()
                .filter(constant -> constant.getKind().isFloatingPoint())
                .toList();
        storesAllConstants = Expression.deriveFrom(
                        doubles,
                        ColumnType.BIGINT,
                        (row, context) -> Conversions.fromBoolean(doubles.stream()
                                .allMatch(constant -> canStore(columnType, constant.evaluate(row, context)))))
                .cacheIfConstant();
    }

    static BigintRounding ofConstant(ColumnType columnType, Expression constant) {
        return new BigintRounding(columnType, List.of(constant), false);
    }

    /** For a {@code call} of IN or BETWEEN, in which MySQL converts no parameter of a prepared statement. */
    static BigintRounding ofList(FunctionCall call) {
        return new BigintRounding(
                call.getArgument(0).type(),
                call.arguments(),
                call.syntax().containsNode(Node.Parameter.class::isInstance));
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

    private static boolean canStore(ColumnType columnType, @Nullable Object value) {
        if (!(value instanceof Number number)) {
            return false;
        }
        double constant = number.doubleValue();
        return constant == Math.rint(constant)
                && (columnType.unsigned()
                        ? constant >= 0 && constant < 0x1p64
                        : constant >= -0x1p63 && constant < 0x1p63);
    }
}
