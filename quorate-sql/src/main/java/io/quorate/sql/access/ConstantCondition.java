package io.quorate.sql.access;

import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The operands without columns of a predicate, such as {@code 1 = 0}. If they make it false, no row matches. */
@FunctionalInterface
public interface ConstantCondition {
    Set<String> CONNECTIVES = Set.of("AND", "OR", "NOT");
    Set<String> PER_ROW_FUNCTIONS = Set.of("RAND", "SLEEP", "SYSDATE", "UUID");
    Set<String> LOCK_FUNCTIONS =
            Set.of("GET_LOCK", "IS_FREE_LOCK", "IS_USED_LOCK", "RELEASE_ALL_LOCKS", "RELEASE_LOCK");

    enum Result {
        FALSE,
        TRUE,
        UNDECIDED,
        /** An operand changes between rows, or has a warning or an error, which only the scan may produce. */
        REQUIRES_SCAN
    }

    /** {@code literalsOnly} skips the operands that MySQL cannot evaluate while it resolves the statement. */
    Result evaluateOperands(EvaluationContext context, boolean literalsOnly);

    default boolean isFalse(EvaluationContext context) {
        return evaluateLiteralsFirst(context) == Result.FALSE;
    }

    private Result evaluateLiteralsFirst(EvaluationContext context) {
        Result result = evaluateOperands(context, true);
        return result == Result.UNDECIDED ? evaluateOperands(context, false) : result;
    }

    /** Makes the operands such as {@code GET_LOCK('a', 0)} run once. Call it before {@code predicate} is bound. */
    static void shareSideEffects(@Nullable Node predicate, ExpressionBinder binder) {
        if (predicate instanceof Node.Call call && CONNECTIVES.contains(call.name())) {
            call.arguments().forEach(operand -> shareSideEffects(operand, binder));
        } else if (predicate != null
                && predicate.containsNode(node -> isAssignment(node) || isSessionCall(node))
                && !dependsOnRows(predicate)
                && !predicate.containsNode(
                        node -> node instanceof Node.Call call && PER_ROW_FUNCTIONS.contains(call.name()))
                && !(binder.assignsVariables() && readsVariable(predicate))) {
            binder.getBinding().addSharedCondition(predicate, binder.bindCondition(predicate));
        }
    }

    /** Returns null if {@code predicate} has no such operands. */
    static @Nullable ConstantCondition deriveCondition(@Nullable Node predicate, ExpressionBinder binder) {
        return predicate == null ? null : deriveCondition(predicate, false, binder);
    }

    private static @Nullable ConstantCondition deriveCondition(
            Node predicate, boolean negated, ExpressionBinder binder) {
        if (predicate instanceof Node.Call call && CONNECTIVES.contains(call.name())) {
            return call.name().equals("NOT")
                    ? deriveCondition(call.arguments().getFirst(), !negated, binder)
                    : combineOperands(call, negated, binder);
        }
        if (dependsOnRows(predicate)) {
            return Contradictions.isImpossibleNullTest(predicate, binder)
                    ? (_, _) -> negated ? Result.TRUE : Result.FALSE
                    : null;
        }
        Expression condition = binder.bindCondition(negated ? Node.Call.of("NOT", predicate) : predicate);
        boolean isShared = binder.getBinding().findSharedCondition(predicate) != null;
        boolean hasParameter = predicate.containsNode(Node.Parameter.class::isInstance);
        boolean isLiteral = !readsVariable(predicate)
                && (condition.constant() || (isShared && !predicate.containsNode(ConstantCondition::isSessionCall)));
        return (context, literalsOnly) -> {
            if (literalsOnly
                    && (!isLiteral
                            || (hasParameter && context.getSessionAccess().isPreparedStatement()))) {
                return Result.UNDECIDED;
            }
            if (isShared) {
                return condition.isTrue(new Object[0], context) ? Result.TRUE : Result.FALSE;
            }
            return evaluateOperand(condition, context);
        };
    }

    private static @Nullable ConstantCondition combineOperands(
            Node.Call call, boolean negated, ExpressionBinder binder) {
        List<Node> nodes = call.splitOperands(call.name());
        List<ConstantCondition> operands = new ArrayList<>(nodes.stream()
                .map(operand -> deriveCondition(operand, negated, binder))
                .filter(Objects::nonNull)
                .toList());
        boolean hasOtherOperands = operands.size() < nodes.size();
        if (call.name().equals("AND") && !negated) {
            operands.addAll(Contradictions.listEqualityChecks(nodes, binder));
        }
        if (operands.isEmpty()) {
            return null;
        }
        Result identity = call.name().equals("AND") != negated ? Result.TRUE : Result.FALSE;
        return (context, literalsOnly) -> {
            Result combined = hasOtherOperands ? Result.UNDECIDED : identity;
            for (ConstantCondition operand : operands) {
                Result result =
                        literalsOnly ? operand.evaluateOperands(context, true) : operand.evaluateLiteralsFirst(context);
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

    private static boolean isSessionCall(Node node) {
        return node instanceof Node.Call call
                && (LOCK_FUNCTIONS.contains(call.name())
                        || (call.name().equals("LAST_INSERT_ID")
                                && !call.arguments().isEmpty()));
    }

    static boolean dependsOnRows(Node operand) {
        return operand.containsNode(node -> node instanceof Node.ColumnName || node.isSubquery());
    }

    private static boolean readsVariable(Node node) {
        return node instanceof Node.UserVariable
                || node instanceof Node.SystemVariable
                || node.getChildren().stream()
                        .skip(isAssignment(node) ? 1 : 0)
                        .anyMatch(ConstantCondition::readsVariable);
    }

    static Result evaluateOperand(Expression condition, EvaluationContext context) {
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
