package io.quorate.language.function;

import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import java.util.List;
import java.util.stream.IntStream;

/** MySQL treats {@code @v := 1} as a constant, and adds a century to it for a comparison with a YEAR column. */
final class AssignedYears {
    private static final int MAX_TWO_DIGIT_YEAR = 99;

    private AssignedYears() {}

    /** Returns {@code call}, a comparison, BETWEEN or IN, with a century in each such operand. */
    static FunctionCall convertOperands(FunctionCall call) {
        List<Expression> operands = call.arguments();
        boolean isList = call.getName().equals("IN") || operands.size() > 2;
        int columnIndex = isList || isYearColumn(operands.getFirst()) ? 0 : 1;
        if (!isYearColumn(operands.get(columnIndex))
                || (call.getName().equals("IN") && operands.size() > 2)
                || !IntStream.range(0, operands.size())
                        .allMatch(index -> index == columnIndex
                                || operands.get(index).constant()
                                || isAssignedNumber(call, index))) {
            return call;
        }
        List<Expression> converted = IntStream.range(0, operands.size())
                .mapToObj(
                        index -> isAssignedNumber(call, index) ? addCentury(operands.get(index)) : operands.get(index))
                .toList();
        return new FunctionCall(call.syntax(), converted, call.binding());
    }

    private static boolean isYearColumn(Expression operand) {
        return operand.getKind() == TypeKind.YEAR && operand.isTableColumn();
    }

    private static boolean isAssignedNumber(FunctionCall call, int index) {
        Expression operand = call.getArgument(index);
        return !operand.constant()
                && operand.getKind().isNumeric()
                && isComputedFromLiterals(call.syntax().arguments().get(index));
    }

    private static boolean isComputedFromLiterals(Node node) {
        if (!(node instanceof Node.Call call)) {
            return node instanceof Node.Literal || node instanceof Node.Parameter;
        }
        return switch (call.name()) {
            case ":=" -> isComputedFromLiterals(call.arguments().getLast());
            case "+", "-", "*", "/", "DIV", "UNARY -" ->
                call.arguments().stream().allMatch(AssignedYears::isComputedFromLiterals);
            default -> false;
        };
    }

    private static Expression addCentury(Expression operand) {
        boolean isInteger = operand.getKind().isInteger();
        return operand.mapValue(isInteger ? operand.type() : ColumnType.DOUBLE, (value, _) -> {
            double number = ((Number) value).doubleValue();
            long rounded = Math.round(number);
            if (rounded < 1 || rounded > MAX_TWO_DIGIT_YEAR) {
                return isInteger ? value : (Object) number;
            }
            long year = Temporals.addCentury((int) rounded);
            return isInteger ? (Object) year : (Object) (double) year;
        });
    }
}
