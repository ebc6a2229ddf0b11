package io.quorate.language.function;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import java.util.List;

/** Detects the matches that MySQL reports because it compares only the bits of a signed and an unsigned integer. */
final class MixedSignedness {
    private MixedSignedness() {}

    /** Returns {@code operand}, which throws error 1235 if it has the bits, but not the value, of a candidate. */
    static Expression guardOperand(FunctionCall call, Expression operand, List<Expression> candidates) {
        List<Expression> ambiguous = candidates.stream()
                .filter(candidate -> canShareBits(operand, candidate) || canShareBits(candidate, operand))
                .map(candidate -> ResultLimits.refuseOverflow(candidate, call.getName()))
                .toList();
        if (ambiguous.isEmpty()) {
            return operand;
        }
        return Expression.deriveFrom(call.arguments(), operand.type(), (row, context) -> {
            Object value = operand.evaluate(row, context);
            if (value instanceof Number number && number.longValue() < 0) {
                for (Expression candidate : ambiguous) {
                    if (candidate.evaluate(row, context) instanceof Number other
                            && other.longValue() == number.longValue()) {
                        throw SqlException.unsupported(
                                "comparing %s with %s in %s".formatted(number, other, call.getName()));
                    }
                }
            }
            return value;
        });
    }

    private static boolean canShareBits(Expression signed, Expression unsigned) {
        return signed.getKind().isInteger()
                && !signed.type().unsigned()
                && unsigned.getKind().isInteger()
                && unsigned.getKind().getByteWidth() == Long.BYTES
                && unsigned.type().unsigned();
    }
}
