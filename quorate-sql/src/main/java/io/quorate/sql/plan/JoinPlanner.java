package io.quorate.sql.plan;

import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableReference;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.AccessPlanner;
import io.quorate.sql.access.AccessRequest;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the FROM and WHERE clauses of a query as a chain of joins, and evaluates each conjunct as early as it can. */
final class JoinPlanner {
    private final FromClause from;
    private final Scope scope;
    private final JoinGraph graph;
    private final List<Statement.OrderItem> order;
    private final boolean limited;

    /** The table that has all columns of {@link #order}, or 0. */
    private final long orderTable;

    /** Whether the tables that are planned so far have at most one joined row, so the next one decides the order. */
    private boolean hasSingleRow = true;

    private boolean isOrdered;

    /** {@code order} is the preferred order of the rows, and {@code limited} whether the query ends early in it. */
    JoinPlanner(FromClause from, @Nullable Node where, List<Statement.OrderItem> order, boolean limited) {
        this.from = from;
        this.order = order;
        this.limited = limited;
        scope = from.getScope();
        graph = JoinGraph.of(from.createJoinGroup(where), from);
        long[] orderTables = order.stream()
                .mapToInt(item -> scope.findPosition(item.expression()))
                .mapToLong(position -> position < 0 ? 0 : 1L << from.findTableIndex(position))
                .distinct()
                .toArray();
        orderTable = orderTables.length == 1 ? orderTables[0] : 0;
        isOrdered = order.isEmpty();
    }

    /** Returns whether an equality with a column of an enclosing query restricts the first table. */
    boolean hasOuterEquality() {
        return graph.conjuncts().stream().anyMatch(conjunct -> conjunct.findHashOperand(1) >= 0);
    }

    /** {@code isRepeated} says whether one execution of the statement can run the join several times. */
    PlanNode planJoin(boolean isRepeated) {
        JoinOrder joinOrder = new JoinOrder(from);
        long streamingTables = !limited ? 0 : order.isEmpty() ? graph.getTables() : hasOrderIndex() ? orderTable : 0;
        PlanNode start = new PlanNode.SingleRow(scope.getEntries().size());
        return new Chain(joinOrder, isRepeated)
                .joinMembers(graph, joinOrder.orderMembers(graph, streamingTables), start, 0);
    }

    /** Returns whether the result of {@link #planJoin} has the preferred order. */
    boolean isOrdered() {
        return isOrdered;
    }

    private boolean hasOrderIndex() {
        int index = Long.numberOfTrailingZeros(orderTable);
        if (orderTable == 0 || !(from.getRelations().get(index) instanceof Relation.UserTable userTable)) {
            return false;
        }
        TableLayout table = userTable.use().table();
        int position = scope.findPosition(order.getFirst().expression()) - from.getOffset(index);
        return IntStream.range(0, table.getIndexCount())
                .anyMatch(number -> table.getColumnPositions(number)[0] == position);
    }

    private static PlanNode addFilters(PlanNode input, List<Conjunct> conjuncts) {
        // A subquery costs more than any other conjunct.
        List<Expression> conditions = conjuncts.stream()
                .sorted(Comparator.comparing(Conjunct::hasSubquery))
                .map(Conjunct::expression)
                .toList();
        if (conditions.size() <= 1) {
            return conditions.isEmpty() ? input : new PlanNode.Filter(input, conditions.getFirst());
        }
        return new PlanNode.Filter(input, Expression.deriveFrom(conditions, ColumnType.BIGINT, (row, context) -> {
            context.recordEvaluations(conditions.size());
            for (Expression condition : conditions) {
                if (!condition.isTrue(row, context)) {
                    return Conversions.FALSE;
                }
            }
            return Conversions.TRUE;
        }));
    }

    private static @Nullable Node combineConjuncts(Stream<Conjunct> conjuncts) {
        return Node.combineConjuncts(conjuncts.map(Conjunct::getNode).toList());
    }

    /** Returns whether a scan can evaluate {@code conjunct} on the row of its table. */
    private static boolean isPushable(Conjunct conjunct) {
        return !conjunct.hasSubquery() && !conjunct.inputs().isVolatile();
    }

    /** Builds the nodes for an order of the tables. */
    private final class Chain {
        private final JoinOrder joinOrder;
        private final boolean isRepeated;

        Chain(JoinOrder joinOrder, boolean isRepeated) {
            this.joinOrder = joinOrder;
            this.isRepeated = isRepeated;
        }

        PlanNode joinMembers(JoinGraph members, List<JoinGraph.Member> memberOrder, PlanNode start, long outerTables) {
            PlanNode rows = addFilters(
                    start,
                    members.conjuncts().stream()
                            .filter(conjunct -> members.isReady(conjunct, outerTables))
                            .toList());
            long tables = outerTables;
            for (JoinGraph.Member member : memberOrder) {
                List<Conjunct> conjuncts = members.listReadyConjuncts(tables, tables | member.tables());
                JoinGraph optional = member.optional();
                rows = optional == null
                        ? joinTable(rows, member, conjuncts, tables != 0)
                        : addFilters(joinOptional(rows, optional, tables), conjuncts);
                tables |= member.tables();
            }
            return rows;
        }

        private PlanNode joinOptional(PlanNode preserved, JoinGraph optional, long outerTables) {
            hasSingleRow = false;
            int slot = scope.getPlanning().references().allocateSlot();
            PlanNode start = new PlanNode.SingleRow(scope.getEntries().size(), slot);
            return new OuterJoin(
                    preserved,
                    joinMembers(optional, joinOrder.orderOptionalMembers(optional), start, outerTables),
                    slot);
        }

        private PlanNode joinTable(
                PlanNode outer, JoinGraph.Member member, List<Conjunct> conjuncts, boolean hasOuterTables) {
            int index = member.getTableIndex();
            int offset = from.getOffset(index);
            int slot = from.getRelations().get(index) instanceof Relation.Computed computed
                            && computed.rows() instanceof LateralTable lateral
                    ? lateral.slot()
                    : scope.getPlanning().references().allocateSlot();
            ScanScope scan = new ScanScope(
                    scope,
                    from.getRelations().get(index) instanceof Relation.UserTable table ? table.use() : null,
                    offset,
                    from.getOffset(index + 1),
                    slot);
            conjuncts.forEach(conjunct -> scan.addCondition(conjunct.condition()));
            List<Conjunct> local = conjuncts.stream()
                    .filter(conjunct -> conjunct.inputs().isLocalTo(member.tables()))
                    .toList();
            HashKeys keys = HashKeys.of(conjuncts, member.tables(), scan);
            boolean decidesOrder = hasSingleRow && member.tables() == orderTable;
            boolean hasSingleOuterRow = hasSingleRow && !isRepeated;
            boolean followsSingleRow = hasSingleRow;
            hasSingleRow = false;
            List<Conjunct> pushed = local;
            PlanNode inner;
            switch (from.getRelations().get(index)) {
                case Relation.UserTable table -> {
                    TableScan lookup = planScan(table, index, scan, conjuncts, decidesOrder);
                    AccessPath path = lookup.read().path();
                    if (hasSingleOuterRow
                            || path.hasCorrelatedEquality()
                            || (keys.build().isEmpty() && (path.isCorrelated() || !hasOuterTables))) {
                        isOrdered |= decidesOrder && path.isOrdered();
                        hasSingleRow = followsSingleRow && path.hasAtMostOneRow();
                        pushed = conjuncts;
                        inner = lookup;
                    } else {
                        inner = new HashLookup(
                                planScan(table, index, scan, local, false), keys.build(), keys.probe(), true);
                    }
                }
                case Relation.Computed table -> {
                    if (hasOuterTables) {
                        scope.getPlanning().tables().markInnerTable(table.rows());
                    }
                    Node filter = combineConjuncts(local.stream().filter(JoinPlanner::isPushable));
                    inner = filter == null
                            ? table.rows()
                            : new PlanNode.Filter(table.rows(), scan.getBinder().bindCondition(filter));
                    if (!hasSingleOuterRow && !table.isCorrelated()) {
                        inner = new HashLookup(inner, keys.build(), keys.probe(), false);
                    }
                }
            }
            Set<Conjunct> evaluated = Collections.newSetFromMap(new IdentityHashMap<>());
            pushed.stream().filter(JoinPlanner::isPushable).forEach(evaluated::add);
            if (inner instanceof HashLookup) {
                evaluated.addAll(keys.equalities());
            }
            return addFilters(
                    new NestedLoopJoin(outer, inner, offset, slot),
                    conjuncts.stream()
                            .filter(conjunct -> !evaluated.contains(conjunct))
                            .toList());
        }

        private TableScan planScan(
                Relation.UserTable table, int index, ScanScope scan, List<Conjunct> conjuncts, boolean decidesOrder) {
            TableUse use = table.use();
            AccessRequest request = new AccessRequest(
                    combineConjuncts(conjuncts.stream().filter(JoinPlanner::isPushable)),
                    combineConjuncts(conjuncts.stream()
                            .filter(conjunct ->
                                    conjunct.hasSubquery() && !conjunct.inputs().isVolatile())),
                    decidesOrder ? order : List.of(),
                    decidesOrder && limited,
                    use.getMode() == TableReference.Mode.SNAPSHOT
                            ? Arrays.copyOfRange(
                                    scope.getUsedColumns(), from.getOffset(index), from.getOffset(index + 1))
                            : null,
                    use.reference().source().hints());
            return TableScan.of(use, AccessPlanner.planAccess(use.table(), scan, request), request.where() != null);
        }
    }

    /** The two sides of the equalities between one table and outer rows, converted so that equal values are equal keys. */
    private record HashKeys(List<Conjunct> equalities, List<Expression> build, List<Expression> probe) {
        static HashKeys of(List<Conjunct> conjuncts, long table, ScanScope scan) {
            HashKeys keys = new HashKeys(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            for (Conjunct conjunct : conjuncts) {
                int index = conjunct.findHashOperand(table);
                if (index >= 0) {
                    List<Expression> operands = scan.getBinder().bindArguments((Node.Call) conjunct.getNode());
                    if (operands.stream().noneMatch(operand -> operand.getKind() == TypeKind.JSON)) {
                        Comparison comparison = Comparison.of(operands, "=");
                        keys.equalities.add(conjunct);
                        keys.build.add(comparison.createKey(operands.get(index)));
                        keys.probe.add(comparison.createKey(operands.get(1 - index)));
                    }
                }
            }
            return keys;
        }
    }
}
