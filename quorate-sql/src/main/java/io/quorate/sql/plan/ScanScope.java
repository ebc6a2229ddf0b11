package io.quorate.sql.plan;

import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.access.AccessRequest;
import io.quorate.sql.access.ScanBindings;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Binds conditions for the rows of one table of a scope. The columns of its other tables, which a join has read earlier,
 * come from an outer row.
 */
public final class ScanScope implements ScanBindings {
    /** The number of values of an IN subquery that reads only a part of its table. */
    private static final int ASSUMED_VALUE_COUNT = 20;

    private final Scope scope;
    private final @Nullable TableUse table;
    private final int offset;
    private final int end;
    private final int slot;
    private final ExpressionBinder binder;

    /** The scopes of the names and subqueries that belong to an ON clause. */
    private final IdentityHashMap<Node, Scope> scopesByNode = new IdentityHashMap<>(1);

    /** The table has the positions from {@code offset} to {@code end}, and {@code slot} holds the outer row. */
    ScanScope(Scope scope, @Nullable TableUse table, int offset, int end, int slot) {
        this.table = table;
        this.scope = scope;
        this.offset = offset;
        this.end = end;
        this.slot = slot;
        binder = scope.createBinder(this::resolveNode);
    }

    /** Returns the bindings for the only table of {@code scope}. */
    public static ScanScope of(Scope scope, TableUse table) {
        return new ScanScope(scope, table, 0, scope.getEntries().size(), Evaluator.ColumnValue.NO_SLOT);
    }

    /** Returns a request for the only table, in which the conjuncts that read other tables are the residual. */
    public static AccessRequest createRequest(
            @Nullable Node where,
            List<Statement.OrderItem> order,
            boolean limited,
            boolean @Nullable [] columns,
            TableUse table) {
        List<TableSource.IndexHint> hints = table.reference().source().hints();
        if (where == null || !where.containsNode(Node::isSubquery) || !StatementWalker.namesTable(where)) {
            return new AccessRequest(where, null, order, limited, columns, hints);
        }
        List<Node> pushed = new ArrayList<>();
        List<Node> residual = new ArrayList<>();
        where.splitOperands("AND").forEach(node -> (StatementWalker.namesTable(node) ? residual : pushed).add(node));
        return new AccessRequest(
                Node.combineConjuncts(pushed), Node.combineConjuncts(residual), order, limited, columns, hints);
    }

    /** Call it before the access is planned, which must know the columns that the residual reads. */
    public @Nullable Expression bindResidual(AccessRequest request) {
        return request.residual() == null ? null : binder.bindCondition(request.residual());
    }

    void addCondition(JoinGroup.Condition condition) {
        for (Node node : condition.node().listNodes()) {
            if (node instanceof Node.ColumnName || node.isSubquery()) {
                scopesByNode.put(node, condition.scope());
            }
        }
    }

    @Override
    public ExpressionBinder getBinder() {
        return binder;
    }

    @Override
    public boolean isInvariant(Node value) {
        return bindIfInvariant(() -> binder.bindNode(value)) != null;
    }

    @Override
    public @Nullable Candidates bindCandidates(Node.InSubquery membership) {
        // MySQL replaces a query without a table by its item, which it converts as a constant.
        if (membership.query().from() == null || table == null) {
            return null;
        }
        PlanningContext planning = scope.getPlanning();
        Expression values =
                bindIfInvariant(() -> planning.subqueries().bindValues(membership, findScope(membership), slot));
        if (values == null
                || planning.subqueries().needsBranchTypes(membership, binder.bindNode(membership.operand()))) {
            return null;
        }
        TableUse scanned = planning.subqueries().findScannedTable(membership);
        long valueCount = scanned == null ? 0 : planning.estimateRowCount(scanned);
        return valueCount > ASSUMED_VALUE_COUNT && valueCount > planning.estimateRowCount(table)
                ? null
                : new Candidates(
                        values,
                        Math.clamp(valueCount, ASSUMED_VALUE_COUNT, Integer.MAX_VALUE),
                        membership.query().from() instanceof TableSource.Derived union
                                && union.alias().isEmpty()
                                && union.branches().size() > 1);
    }

    private @Nullable Expression bindIfInvariant(Supplier<Expression> binding) {
        PlanningContext planning = scope.getPlanning();
        int mark = planning.references().getMark();
        int previousVolatileCount = planning.binding().getVolatileCount();
        Expression expression = binding.get();
        boolean readsRow = planning.references().listReferences(mark).stream()
                .anyMatch(reference -> reference.depth() == scope.getDepth() && isOwnColumn(reference.position()));
        return readsRow || planning.binding().getVolatileCount() != previousVolatileCount ? null : expression;
    }

    private boolean isOwnColumn(int position) {
        return position >= offset && position < end;
    }

    private Scope findScope(Node node) {
        return scopesByNode.getOrDefault(node, scope);
    }

    private Expression resolveNode(Node node, ExpressionBinder nodeBinder) {
        Scope nodeScope = findScope(node);
        if (node.isSubquery()) {
            return scope.getPlanning().subqueries().bindSubquery(node, nodeScope, nodeBinder, slot);
        }
        int position = nodeScope.findPosition(node);
        if (position < 0) {
            return nodeScope.resolveNode(node, nodeBinder, "where clause");
        }
        return isOwnColumn(position)
                ? nodeScope.bindColumn(position).withEvaluator(new Evaluator.ColumnValue(position - offset))
                : nodeScope.bindOuterColumn(position, slot);
    }
}
