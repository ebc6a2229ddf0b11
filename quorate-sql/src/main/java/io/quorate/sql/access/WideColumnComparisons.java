package io.quorate.sql.access;

import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExactOperands;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Gives the comparisons of a column that has more digits than a double one result for every access path.
 *
 * <p>Where MySQL compares such a column with constants as doubles, its table scan matches the neighbors of a constant,
 * and its index does not. The rewritten predicate matches what the index finds. Only a floating-point constant beside a
 * DECIMAL column with a fraction remains approximate, and {@link ConditionAnalyzer} widens its key range.
 */
public final class WideColumnComparisons {
    /** All decimals of up to this many digits have distinct doubles. */
    private static final int DOUBLE_DIGITS = 15;

    private static final Set<String> COMPARISON_OPERATORS = Set.of("=", "<=>", "<=", ">=", "<>", "<", ">");
    private static final Set<String> LOGICAL_OPERATORS =
            Set.of("AND", "OR", "XOR", "NOT", "IS TRUE", "IS FALSE", "ISNULL");

    private WideColumnComparisons() {}

    public static boolean isWide(ColumnType type) {
        return (type.kind() == TypeKind.BIGINT || type.kind() == TypeKind.DECIMAL)
                && type.getPrecision() > DOUBLE_DIGITS;
    }

    /** Rewrites the comparisons in {@code predicate} from which a key could be derived, and their negations, which must match the other rows. */
    static Node rewritePredicate(Node predicate, ExpressionBinder binder) {
        if (!(predicate instanceof Node.Call call) || !call.containsNode(Node.ColumnName.class::isInstance)) {
            return predicate;
        }
        if (LOGICAL_OPERATORS.contains(call.name())) {
            return new Node.Call(
                    call.name(),
                    call.arguments().stream()
                            .map(operand -> rewritePredicate(operand, binder))
                            .toList());
        }
        boolean isList = call.name().equals("IN") || call.name().equals("BETWEEN");
        if (!isList && !COMPARISON_OPERATORS.contains(call.name())) {
            return call;
        }
        int columnIndex = isList || call.arguments().getFirst() instanceof Node.ColumnName ? 0 : 1;
        if (!(call.arguments().get(columnIndex) instanceof Node.ColumnName column)) {
            return call;
        }
        ColumnType type = binder.bindNode(column).type();
        boolean mayRound =
                isList || type.kind() == TypeKind.DECIMAL || call.containsNode(Node.UserVariable.class::isInstance);
        return isWide(type) && mayRound ? rewriteComparison(call, columnIndex, type, binder) : call;
    }

    private static Node rewriteComparison(Node.Call call, int columnIndex, ColumnType type, ExpressionBinder binder) {
        List<Expression> operands = binder.bindArguments(call);
        List<Node> nodes = new ArrayList<>(call.arguments());
        boolean hasApproximateValue = false;
        for (int index = 0; index < nodes.size(); index++) {
            Expression value = operands.get(index);
            if (value.isNullLiteral() && call.name().equals("BETWEEN")) {
                // No row satisfies this, so its negation can round as in MySQL.
                return call;
            }
            if (index == columnIndex || value.isNullLiteral()) {
                continue;
            }
            if (!value.constant()) {
                return call;
            }
            boolean isText = value.getKind().isString() && value.coercibility() != Coercibility.HEXADECIMAL;
            boolean isDouble = value.getKind().isFloatingPoint();
            if (isText || (isDouble && type.scale() == 0)) {
                nodes.set(index, ExactOperands.convertConstant(nodes.get(index), type));
            } else {
                hasApproximateValue |= isDouble;
            }
        }
        // BETWEEN would round its exact bound together with the other one.
        return hasApproximateValue && call.name().equals("BETWEEN")
                ? Node.Call.of(
                        "AND",
                        Node.Call.of(">=", nodes.get(0), nodes.get(1)),
                        Node.Call.of("<=", nodes.get(0), nodes.get(2)))
                : new Node.Call(call.name(), nodes);
    }
}
