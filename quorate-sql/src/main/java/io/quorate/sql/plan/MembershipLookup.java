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
 * @param rows the rows of the subquery that have the value in {@code valueSlot}, and then those with NULL. The first
 *     one decides the result.
 * @param maxLookupCount the number of lookups in one execution after which the whole subquery is read
 */
record MembershipLookup(PlanNode rows, int valueSlot, long maxLookupCount) {
    private static final Node.ColumnName VALUE = new Node.ColumnName(null, "#in", "#value");

    /** The cost of a lookup in units of one row of the whole subquery. */
    private static final int LOOKUP_COST = 8;

    /** Lookups that take more work than this on average pass over many rows that the subquery's predicate rejects. */
    private static final int MAX_WORK_PER_LOOKUP = 64;

    /** The work that the first lookups may take in addition, such as for the sorting of other transactions' writes. */
    private static final int INITIAL_WORK = 16_384;

    private static final class State {
        private long lookupCount;
        private long work;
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

        PlanningContext planning = scope.getPlanning();
        ResultColumn value = ResultColumn.of(VALUE.name(), operand.type());
        Scope valueScope =
                new Scope(planning, List.of(new Scope.Entry(null, "#in", value, false, operand.coercibility())), scope);
        int mark = planning.references().getMark();
        PlanNode rows = planRestrictedQuery(query, Node.Call.of("=", column, VALUE), valueScope);
        if (plan.columns().getFirst().nullable()) {
            rows = PlanNode.Append.of(
                    List.of(rows, planRestrictedQuery(query, Node.Call.of("ISNULL", column), valueScope)));
        }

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

    private static PlanNode planRestrictedQuery(Statement.Select query, Node condition, Scope valueScope) {
        Node where = query.selection().where();
        Statement.Selection selection =
                Statement.Selection.of(where == null ? condition : Node.Call.of("AND", condition, where));
        return QueryPlanner.planNestedQuery(query.withSelection(selection), valueScope.getPlanning(), valueScope)
                .rows();
    }

    /** Returns the scan that a plan starts with, or null if it starts with another source. */
    static @Nullable TableScan findFirstScan(PlanNode root) {
        PlanNode node = root;
        while (!PlanPrinter.listInputs(node).isEmpty()) {
            node = PlanPrinter.listInputs(node).getFirst();
        }
        return node instanceof TableScan scan ? scan : null;
    }

    /** Returns the value of {@code single}, which runs {@link #rows}, or of {@code whole}. For NULL, the result depends on all rows. */
    @Nullable
    Object evaluateMembership(
            @Nullable Object value,
            Expression single,
            Expression whole,
            @Nullable Object[] row,
            ExecutionContext context) {
        State state = context.getNodeState(rows, State.class, State::new);
        if (value == null || !isLookupPreferred(state, context)) {
            return whole.evaluate(row, context);
        }
        context.setOuterRow(valueSlot, new Object[] {value});
        long previousWork = context.getWork();
        Object result = single.evaluate(row, context);
        state.lookupCount++;
        state.work += context.getWork() - previousWork;
        return result;
    }

    private boolean isLookupPreferred(State state, ExecutionContext context) {
        // A locking read of the whole subquery would precede the locks of later outer rows, and so deadlock with their
        // holders or miss their rows.
        return (state.lookupCount < maxLookupCount
                        || context.locksRows(requireNonNull(findFirstScan(rows)).table()))
                && (state.work - INITIAL_WORK) / MAX_WORK_PER_LOOKUP - state.lookupCount <= maxLookupCount;
    }
}
