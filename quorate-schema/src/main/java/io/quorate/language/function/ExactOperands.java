package io.quorate.language.function;

import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.math.BigDecimal;

/** The conversions with which MySQL makes a constant the key of an exact column. No statement can name these functions. */
public final class ExactOperands {
    private static final String INTEGER_KEY = "INTEGER KEY";
    private static final String DECIMAL_KEY = "DECIMAL KEY";

    private ExactOperands() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define(INTEGER_KEY, 1, call -> convertForInteger(call.getArgument(0)));
        registry.define(
                DECIMAL_KEY,
                1,
                call -> Conversions.toDecimal(call.getArgument(0)).cacheIfConstant());
    }

    /** Returns a node for the string or floating-point number {@code constant} as a decimal. */
    public static Node convertConstant(Node constant, ColumnType columnType) {
        return Node.Call.of(columnType.kind().isInteger() ? INTEGER_KEY : DECIMAL_KEY, constant);
    }

    /** An integer column stores all digits of a double, and a decimal one only those that identify it. */
    private static Expression convertForInteger(Expression constant) {
        return constant.getKind().isFloatingPoint()
                ? constant.mapValue(
                                ColumnType.of(TypeKind.DECIMAL),
                                (value, _) -> new BigDecimal(((Number) value).doubleValue()))
                        .cacheIfConstant()
                : Conversions.toDecimal(constant);
    }
}
