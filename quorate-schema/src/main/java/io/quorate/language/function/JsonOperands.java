package io.quorate.language.function;

import io.quorate.base.SqlException;
import io.quorate.language.expression.ClientText;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.JsonConversions;
import io.quorate.language.json.JsonValue;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import java.util.Set;
import java.util.stream.IntStream;

/** The operands of comparisons and arithmetic of which one is a JSON value. */
final class JsonOperands {
    /** The functions that read a JSON value as a DOUBLE. */
    private static final Set<String> ARITHMETIC =
            Set.of("+", "-", "*", "/", "UNARY -", "ABS", "FLOOR", "CEIL", "CEILING");

    private JsonOperands() {}

    static boolean hasJsonOperand(FunctionCall call) {
        return call.arguments().stream().anyMatch(operand -> operand.getKind() == TypeKind.JSON);
    }

    static FunctionCall convertArithmeticOperands(FunctionCall call) {
        if (!ARITHMETIC.contains(call.getName()) || !hasJsonOperand(call)) {
            return call;
        }
        call.binding().recordNeedForJsonTypes();
        return call.mapArguments(operand -> JsonConversions.toScalar(operand, TypeKind.DOUBLE));
    }

    /** Returns each operand as a {@link JsonValue}. A string becomes a JSON string, and is not parsed. */
    static Expression[] createKeys(FunctionCall call) {
        call.binding().recordNeedForJsonTypes();
        return IntStream.range(0, call.arguments().size())
                .mapToObj(index -> createKey(
                        call.getArgument(index),
                        call.syntax().arguments().get(index).isPredicate()))
                .toArray(Expression[]::new);
    }

    private static Expression createKey(Expression operand, boolean isPredicate) {
        TypeKind kind = operand.getKind();
        if (operand.coercibility() != Coercibility.IGNORABLE
                && kind != TypeKind.JSON
                && !kind.isText()
                && (!kind.isNumeric() || kind.isBitOrYear())) {
            throw SqlException.unsupported("comparing a JSON value with " + kind + " without CAST");
        }
        return ClientText.guardOperand(operand)
                .mapValue(ColumnType.JSON, (value, context) -> {
                    Text text = switch (value) {
                        case Text string -> kind == TypeKind.JSON ? string : JsonFunctions.quoteString(string, context);
                        case Long number when isPredicate -> Text.of(String.valueOf(number != 0));
                        default -> Text.of(Numbers.toDecimal((Number) value).toString());
                    };
                    JsonValue key = JsonValue.of(text);
                    // A comparison reads a value once for each level above it.
                    context.recordWork(key.getByteLength() / JsonFunctions.BYTES_PER_WORK_UNIT * key.computeDepth());
                    context.getStatementMemory().addScopeBytes(key.getByteLength());
                    return key;
                })
                .cacheIfConstant();
    }
}
