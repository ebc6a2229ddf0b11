package io.quorate.sql.access;

import io.quorate.schema.SqlException;
import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.expression.Expression;
import io.quorate.sql.function.ExpressionBinder;
import io.quorate.sql.syntax.Node;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A condition without columns that a predicate implies, such as {@code 1 = 0}. If it is false, no row matches. */
@FunctionalInterface
interface ConstantCondition {
    boolean isFalse(EvaluationContext context);

    /** Returns null if {@code predicate} implies no such condition. */
    static @Nullable ConstantCondition deriveCondition(@Nullable Node predicate, ExpressionBinder binder) {
        if (predicate instanceof Node.Call call && List.of("AND", "OR").contains(call.name())) {
            List<ConstantCondition> operands = call.arguments().stream()
                    .map(operand -> deriveCondition(operand, binder))
                    .filter(Objects::nonNull)
                    .toList();
            if (call.name().equals("AND") && !operands.isEmpty()) {
                return context -> operands.stream().anyMatch(operand -> operand.isFalse(context));
            }
            return operands.size() < call.arguments().size()
                    ? null
                    : context -> operands.stream().allMatch(operand -> operand.isFalse(context));
        }
        if (predicate == null
                || predicate.containsNode(node -> node instanceof Node.ColumnName || AccessPlanner.isSubquery(node))) {
            return null;
        }
        Expression condition = binder.bindCondition(predicate);
        return condition.constant() ? context -> evaluatesToFalse(condition, context) : null;
    }

    private static boolean evaluatesToFalse(Expression condition, EvaluationContext context) {
        try {
            return !context.evaluateWithoutWarnings(condition);
        } catch (SqlException _) {
            // The scan reports the error or warning if the predicate of a row depends on this operand.
            return false;
        }
    }
}
