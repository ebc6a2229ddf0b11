package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.api.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@code column IN (subquery)} by a lookup of the column's value in an index of the subquery's table, for as
 * long as that has cost less than reading the whole subquery would.
 *
 * @param rows the subquery, restricted to the rows that have the value in {@code valueSlot} or NULL
 * @param maxLookupCount the number of lookups in one execution after which the whole subquery is read
 */
record MembershipLookup(PlanNode rows, int valueSlot, long maxLookupCount) {
    private static final Node.ColumnName VALUE = new Node.ColumnName(null, "#in", "#value");

    /** The cost of a lookup in units of one row of the whole subquery. */
    private static final int LOOKUP_COST = 8;

    private static final class State {
        private long lookupCount;
    }

    /** Returns null unless {@code membership} has a simple query, whose {@code plan} a lookup can improve on. */
    static @Nullable MembershipLookup planLookup(
            Node.InSubquery membership, Expression operand, QueryPlan plan, boolean isConstant, Scope scope) {
        Statement.Select query = membership.query();
        Node where = query.selection().where();
        if (!(membership.operand() instanceof Node.ColumnName)
                || !(query.from() instanceof TableSource.Named)
                || !(query.items().getFirst().expression() instanceof Node.ColumnName column)
                || plan.columns().getFirst().origin() == null
                || !query.groupBy().isEmpty()
                || query.having() != null
                || !query.selection().orderBy().isEmpty()
                || (where != null && where.containsNode(Node::isSubquery))) {
            return null;
        }
        TableScan wholeScan = findFirstScan(plan.rows());
        if (wholeScan == null || !wholeScan.read().path().isFullScan()) {
            return null;
        }
        Node match = Node.Call.of("=", column, VALUE);
        if (plan.columns().getFirst().nullable()) {
            match = Node.Call.of("OR", match, Node.Call.of("ISNULL", column));
        }
        PlanningContext planning = scope.getPlanning();
        ResultColumn value = ResultColumn.of(VALUE.name(), operand.type());
        Scope valueScope =
                new Scope(planning, List.of(new Scope.Entry(null, "#in", value, false, operand.coercibility())), scope);
        int mark = planning.references().getMark();
        PlanNode rows = QueryPlanner.planNestedQuery(
                        query.withSelection(
                                Statement.Selection.of(where == null ? match : Node.Call.of("AND", match, where))),
                        planning,
                        valueScope)
                .rows();
        planning.references().retainOuterReferences(mark, scope);
        TableScan scan = findFirstScan(rows);
        if (scan == null || !scan.read().path().isCorrelated()) {
            return null;
        }
        return new MembershipLookup(
                rows,
                valueScope.getSlot(),
                isConstant ? planning.estimateRowCount(scan.table()) / LOOKUP_COST : Long.MAX_VALUE);
    }

    /** Returns the scan that a plan starts with, or null if it starts with another source. */
    static @Nullable TableScan findFirstScan(PlanNode root) {
        PlanNode node = root;
        while (!PlanPrinter.listInputs(node).isEmpty()) {
            node = PlanPrinter.listInputs(node).getFirst();
        }
        return node instanceof TableScan scan ? scan : null;
    }

    /** Returns whether {@link #rows} is to be run for {@code value}. For NULL, the result depends on all rows. */
    boolean prepareLookup(@Nullable Object value, ExecutionContext context) {
        if (value == null) {
            return false;
        }
        // A locking read of the whole subquery would precede the locks of later outer rows, and so deadlock with their
        // holders or miss their rows.
        if (context.getNodeState(rows, State.class, State::new).lookupCount++ >= maxLookupCount
                && !context.locksRows(requireNonNull(findFirstScan(rows)).table())) {
            return false;
        }
        context.setOuterRow(valueSlot, new Object[] {value});
        return true;
    }
}
