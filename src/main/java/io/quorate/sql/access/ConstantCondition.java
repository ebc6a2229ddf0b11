package io.quorate.sql.access;

import io.quorate.schema.SqlException;
import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.expression.Expression;
import io.quorate.sql.function.ExpressionBinder;
import io.quorate.sql.syntax.Node;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operands without columns of a predicate, such as {@code 1 = 0}. If they make it false, no row matches. */
@FunctionalInterface
interface ConstantCondition {
    enum Result {
        FALSE,
        TRUE,
        UNDECIDED,
        /** An operand has a side effect, a warning or an error, which only the scan may produce. */
        REQUIRES_SCAN
    }

    /** {@code literalsOnly} skips the operands that MySQL cannot evaluate while it resolves the statement. */
    Result evaluateOperands(EvaluationContext context, boolean literalsOnly);

    default boolean isFalse(EvaluationContext context) {
        Result result = evaluateOperands(context, true);
        return (result == Result.UNDECIDED ? evaluateOperands(context, false) : result) == Result.FALSE;
    }

    /** Returns null if {@code predicate} has no such operands. */
    static @Nullable ConstantCondition deriveCondition(@Nullable Node predicate, ExpressionBinder binder) {
        if (predicate instanceof Node.Call call && List.of("AND", "OR").contains(call.name())) {
            return combineOperands(call, binder);
        }
        if (predicate == null
                || predicate.containsNode(node -> node instanceof Node.ColumnName || AccessPlanner.isSubquery(node))) {
            return null;
        }
        Expression condition = binder.bindCondition(predicate);
        boolean isLiteral = !readsVariable(predicate)
                && (condition.constant() || predicate.containsNode(ConstantCondition::isAssignment));
        return (context, literalsOnly) ->
                literalsOnly && !isLiteral ? Result.UNDECIDED : evaluateOperand(condition, context);
    }

    private static @Nullable ConstantCondition combineOperands(Node.Call call, ExpressionBinder binder) {
        List<ConstantCondition> operands = call.arguments().stream()
                .map(operand -> deriveCondition(operand, binder))
                .filter(Objects::nonNull)
                .toList();
        if (operands.isEmpty()) {
            return null;
        }
        Result identity = call.name().equals("AND") ? Result.TRUE : Result.FALSE;
        return (context, literalsOnly) -> {
            Result combined = operands.size() < call.arguments().size() ? Result.UNDECIDED : identity;
            for (ConstantCondition operand : operands) {
                Result result = operand.evaluateOperands(context, literalsOnly);
                if (result == Result.UNDECIDED) {
                    combined = result;
                } else if (result != identity) {
                    return result;
                }
            }
            return combined;
        };
    }

    private static boolean isAssignment(Node node) {
        return node instanceof Node.Call call && call.name().equals(":=");
    }

    /** A parameter counts as a literal, because the statement cache replaces literals with parameters. */
    private static boolean readsVariable(Node node) {
        return node instanceof Node.UserVariable
                || node instanceof Node.SystemVariable
                || node.getChildren().stream()
                        .skip(isAssignment(node) ? 1 : 0)
                        .anyMatch(ConstantCondition::readsVariable);
    }

    private static Result evaluateOperand(Expression condition, EvaluationContext context) {
        if (!condition.constant()) {
            return Result.REQUIRES_SCAN;
        }
        try {
            return context.evaluateWithoutWarnings(condition) ? Result.TRUE : Result.FALSE;
        } catch (SqlException _) {
            // The scan reports the error or warning if the predicate of a row depends on this operand.
            return Result.REQUIRES_SCAN;
        }
    }
}
