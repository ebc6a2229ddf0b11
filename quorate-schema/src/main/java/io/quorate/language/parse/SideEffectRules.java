package io.quorate.language.parse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import java.util.Set;

/** Refuses the predicates whose effect depends on how often, and in which order, MySQL's optimizer evaluates them. */
final class SideEffectRules {
    private static final Set<String> FUNCTIONS = Set.of(":=", "GET_LOCK", "RELEASE_ALL_LOCKS", "RELEASE_LOCK");

    private SideEffectRules() {}

    static void checkStatement(Statement statement) {
        if (statement instanceof Statement.Select select) {
            StatementWalker.visitPredicates(select, SideEffectRules::checkOperandOrder);
        } else if (statement instanceof Statement.DataStatement write) {
            StatementWalker.visitPredicates(write, predicate -> {
                if (hasSideEffect(predicate)) {
                    throw SqlException.unsupported(
                            "an assignment or a change of a named lock in a condition of a write; use a separate statement");
                }
            });
        }
    }

    /** MySQL moves the tests of columns before an operand that it evaluates for each row. */
    private static void checkOperandOrder(Node predicate) {
        if (!predicate.containsNode(SideEffectRules::isSideEffectCall)) {
            return;
        }
        for (Node node : predicate.listNodes()) {
            if (node instanceof Node.Call call && call.name().equals("AND")) {
                boolean followsSideEffect = false;
                for (Node operand : call.arguments()) {
                    if (followsSideEffect && operand.containsNode(Node.ColumnName.class::isInstance)) {
                        throw SqlException.unsupported(
                                "an assignment of a column, or a named lock of one, before a test of a column; put the test first");
                    }
                    followsSideEffect |= operand.containsNode(SideEffectRules::isSideEffectOfColumn);
                }
            }
        }
    }

    private static boolean hasSideEffect(Node expression) {
        return StatementWalker.containsNode(expression, SideEffectRules::isSideEffectCall);
    }

    private static boolean isSideEffectOfColumn(Node node) {
        return isSideEffectCall(node) && node.containsNode(Node.ColumnName.class::isInstance);
    }

    private static boolean isSideEffectCall(Node node) {
        return node instanceof Node.Call call && FUNCTIONS.contains(call.name());
    }
}
