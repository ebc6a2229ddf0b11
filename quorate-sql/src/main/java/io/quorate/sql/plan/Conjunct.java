package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.sql.access.ConstantCondition;
import java.util.ArrayList;
import java.util.List;

/**
 * A condition of a join, with what it reads. A set of tables is a mask as in {@link JoinGroup}.
 *
 * @param expression its value for a joined row
 * @param operands those of a comparison that can restrict a key, and otherwise empty
 */
record Conjunct(JoinGroup.Condition condition, Expression expression, Inputs inputs, List<Operand> operands) {
    /** The tables of the join that an expression reads, and whether it reads columns of an enclosing query. */
    record Inputs(long tables, boolean readsOuterQuery, boolean isVolatile) {
        /** Returns whether the value depends only on the row of the one table in {@code table}. */
        boolean isLocalTo(long table) {
            return (tables & ~table) == 0 && !readsOuterQuery && !isVolatile;
        }
    }

    /** {@code position} is that of a column of the join, or -1 for any other expression. */
    record Operand(Inputs inputs, int position) {}

    static Conjunct of(JoinGroup.Condition condition, FromClause from) {
        Scope scope = condition.scope();
        ExpressionBinder binder = scope.createBinder(condition.clause());
        ConstantCondition.shareSideEffects(condition.node(), binder);
        List<Expression> bound = new ArrayList<>(1);
        Inputs inputs = findInputs(from, () -> bound.add(binder.bindCondition(condition.node())));
        List<Operand> operands = new ArrayList<>();
        if (condition.isBinaryComparison()) {
            condition
                    .node()
                    .getChildren()
                    .forEach(node -> operands.add(
                            new Operand(findInputs(from, () -> binder.bindNode(node)), scope.findPosition(node))));
        } else if (condition.isListComparison()) {
            // The second operand stands for all values, which are assumed not to read the table of the first.
            Node subject = condition.node().getChildren().getFirst();
            Inputs subjectInputs = findInputs(from, () -> binder.bindNode(subject));
            boolean isCorrelatedQuery = scope.getPlanning().subqueries().listReferences(condition.node()).stream()
                    .anyMatch(reference -> reference.depth() == scope.getDepth());
            long valueTables = isCorrelatedQuery ? inputs.tables() : inputs.tables() & ~subjectInputs.tables();
            operands.add(new Operand(subjectInputs, scope.findPosition(subject)));
            operands.add(new Operand(new Inputs(valueTables, inputs.readsOuterQuery(), inputs.isVolatile()), -1));
        }
        return new Conjunct(condition, bound.getFirst(), inputs, operands);
    }

    /** Returns what the expressions that {@code binding} binds read. */
    private static Inputs findInputs(FromClause from, Runnable binding) {
        Scope scope = from.getScope();
        PlanningContext planning = scope.getPlanning();
        int mark = planning.references().getMark();
        int previousVolatileCount = planning.binding().getVolatileCount();
        binding.run();
        long tables = 0;
        boolean readsOuterQuery = false;
        for (ColumnReferences.Reference reference : planning.references().listReferences(mark)) {
            if (reference.depth() == scope.getDepth()) {
                tables |= 1L << from.findTableIndex(reference.position());
            } else {
                readsOuterQuery = true;
            }
        }
        return new Inputs(tables, readsOuterQuery, planning.binding().getVolatileCount() != previousVolatileCount);
    }

    Node getNode() {
        return condition.node();
    }

    /** Returns the operator of a comparison with {@link #operands}; an IN subquery has that of a list. */
    String getOperator() {
        return getNode() instanceof Node.Call call ? call.name() : "IN";
    }

    boolean hasSubquery() {
        return getNode().containsNode(Node::isSubquery);
    }

    /**
     * Returns the index of the operand that reads only {@code table}, if this is an equality whose other operand comes
     * from outer rows, and otherwise -1.
     */
    int findHashOperand(long table) {
        if (operands.isEmpty() || !getOperator().equals("=") || inputs.isVolatile() || hasSubquery()) {
            return -1;
        }
        for (int index = 0; index < 2; index++) {
            Inputs own = operands.get(index).inputs();
            Inputs other = operands.get(1 - index).inputs();
            if (own.tables() == table
                    && !own.readsOuterQuery()
                    && (other.tables() & table) == 0
                    && (other.tables() != 0 || other.readsOuterQuery())) {
                return index;
            }
        }
        return -1;
    }
}
