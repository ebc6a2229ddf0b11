package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the queries whose result depends on which row of a group is chosen, as ONLY_FULL_GROUP_BY does. */
record GroupingRules(Statement.Select query, SelectList selectList, List<Node> groupBy, FromClause from) {
    /** {@code having} and {@code orderBy} have their aliases replaced. */
    void checkQuery(boolean grouped, @Nullable Node having, List<Statement.OrderItem> orderBy) {
        if (having != null) {
            checkHavingColumns(having, grouped);
        }
        if (!selectList.scope().getPlanning().onlyFullGroupBy()) {
            return;
        }
        List<Node> sortKeys =
                orderBy.stream().map(Statement.OrderItem::expression).toList();
        if (grouped && groupBy.isEmpty()) {
            checkDetermined(
                    selectList.listExpressions(),
                    listDependentColumns(),
                    ErrorCode.MIXED_AGGREGATE_AND_COLUMN,
                    "in an aggregated query without GROUP BY");
        } else if (grouped) {
            checkDetermined(
                    Stream.concat(selectList.listExpressions().stream(), sortKeys.stream())
                            .toList(),
                    listDependentColumns(),
                    ErrorCode.COLUMN_NOT_IN_GROUP_BY,
                    "which is not functionally dependent on columns in GROUP BY clause");
        } else if (query.distinct()) {
            checkDetermined(
                    sortKeys,
                    selectList.listExpressions(),
                    ErrorCode.ORDER_BY_NOT_IN_DISTINCT,
                    "in ORDER BY which is not in the list of SELECT DISTINCT");
        }
    }

    /** Outside aggregates, HAVING sees only the select list and the grouping columns, as do its subqueries if grouped. */
    private void checkHavingColumns(Node having, boolean grouped) {
        Stream<Node> subqueries =
                grouped ? Stream.empty() : having.listNodes().stream().filter(Node::isSubquery);
        List<Node> visible = Stream.of(selectList.listExpressions().stream(), groupBy.stream(), subqueries)
                .flatMap(Function.identity())
                .toList();
        findFreeColumn(having, visible).ifPresent(column -> {
            throw Scope.createUnknownColumnError(column, "having clause");
        });
    }

    private void checkDetermined(List<Node> nodes, List<Node> determined, ErrorCode errorCode, String reason) {
        for (Node node : nodes) {
            findFreeColumn(node, determined).ifPresent(column -> {
                if (errorCode != ErrorCode.ORDER_BY_NOT_IN_DISTINCT
                        && from.getRelations().stream()
                                .anyMatch(relation -> relation instanceof Relation.Computed table
                                        && !(table.rows() instanceof PlanNode.SystemTableScan))) {
                    // MySQL also derives dependencies from the query of a derived table.
                    throw SqlException.unsupported(
                            "nonaggregated column '%s' beside a derived table; add it to GROUP BY"
                                    .formatted(column.getQualifiedName()));
                }
                throw new SqlException(
                        errorCode,
                        "Query contains nonaggregated column '" + column.getQualifiedName() + "' " + reason
                                + "; this is incompatible with sql_mode=only_full_group_by");
            });
        }
    }

    private Optional<Node.ColumnName> findFreeColumn(Node node, List<Node> determined) {
        if (node instanceof Node.Aggregate
                || (node instanceof Node.Call call && call.name().equals("ANY_VALUE"))
                || determined.stream().anyMatch(candidate -> selectList.scope().areEquivalent(candidate, node))) {
            return Optional.empty();
        }
        return node instanceof Node.ColumnName column && selectList.scope().findPosition(column) >= 0
                ? Optional.of(column)
                : Stream.concat(node.getChildren().stream(), listCorrelatedColumns(node))
                        .flatMap(child -> findFreeColumn(child, determined).stream())
                        .findFirst();
    }

    /** Returns the columns of this query that {@code node} reads if it is a subquery. */
    private Stream<Node> listCorrelatedColumns(Node node) {
        Scope scope = from.getScope();
        return scope.getPlanning().subqueries().listReferences(node).stream()
                .filter(reference -> reference.depth() == scope.getDepth())
                .map(reference -> scope.nameColumn(reference.position()));
    }

    /** Returns the grouping expressions and the columns that they determine through equalities, generated columns and unique keys. */
    private List<Node> listDependentColumns() {
        List<Node> determined = new ArrayList<>(groupBy);
        JoinGroup group = from.createJoinGroup(query.selection().where());
        BitSet notNullPositions = new BitSet();
        addNotNullColumns(group, notNullPositions);
        int previousCount;
        do {
            previousCount = determined.size();
            addEqualColumns(group, determined);
            for (int index = 0; index < from.getRelations().size(); index++) {
                if (from.getRelations().get(index) instanceof Relation.UserTable table) {
                    addTableColumns(
                            table.use().table().getDefinition(), from.getOffset(index), determined, notNullPositions);
                }
            }
        } while (determined.size() > previousCount);
        return determined;
    }

    /** The ON clause of an outer join determines only optional columns, and only if its other columns are determined. */
    private void addEqualColumns(JoinGroup group, List<Node> determined) {
        long tables = group.getTables();
        for (JoinGroup.Condition condition : group.conditions()) {
            if (condition.node() instanceof Node.Call equality
                    && equality.name().equals("=")) {
                addEqualColumn(equality.arguments(), condition.scope(), tables, determined);
                addEqualColumn(equality.arguments().reversed(), condition.scope(), tables, determined);
            }
        }
        for (JoinGroup.Member member : group.members()) {
            JoinGroup optional = member.optional();
            if (optional != null
                    && optional.conditions().stream()
                            .flatMapToInt(condition -> listPositions(condition.node(), condition.scope()))
                            .allMatch(position ->
                                    isInTables(position, member.tables()) || isDetermined(position, determined))) {
                addEqualColumns(optional, determined);
            }
        }
    }

    /** Adds the columns that the conditions allow to be NULL only where an outer join makes their whole table NULL. */
    private void addNotNullColumns(JoinGroup group, BitSet positions) {
        for (JoinGroup.Condition condition : group.conditions()) {
            listNotNullOperands(condition.node()).stream()
                    .mapToInt(condition.scope()::findPosition)
                    .filter(position -> position >= 0 && isInTables(position, group.getTables()))
                    .forEach(positions::set);
        }
        for (JoinGroup.Member member : group.members()) {
            JoinGroup optional = member.optional();
            if (optional != null) {
                addNotNullColumns(optional, positions);
            }
        }
    }

    /** Returns the operands for whose NULL {@code condition} is not true. */
    private static List<Node> listNotNullOperands(Node condition) {
        if (!(condition instanceof Node.Call call)) {
            return List.of();
        }
        return switch (call.name()) {
            case "=", "<>", "<", "<=", ">", ">=", "LIKE" -> call.arguments();
            case "IN", "BETWEEN" -> call.arguments().subList(0, 1);
            case "NOT" ->
                call.arguments().getFirst() instanceof Node.Call test
                                && test.name().equals("ISNULL")
                        ? test.arguments()
                        : List.of();
            default -> List.of();
        };
    }

    private void addEqualColumn(List<Node> sides, Scope scope, long tables, List<Node> determined) {
        int position = scope.findPosition(sides.getFirst());
        Node value = sides.getLast();
        if (position >= 0
                && isInTables(position, tables)
                && !isDetermined(position, determined)
                && !(value.containsNode(Node::isSubquery) && StatementWalker.namesTable(value))
                && (scope.equals(from.getScope())
                        ? findFreeColumn(value, determined).isEmpty()
                        : listPositions(value, scope).allMatch(other -> isDetermined(other, determined)))) {
            determined.add(from.getScope().nameColumn(position));
        }
    }

    private static IntStream listPositions(Node expression, Scope scope) {
        return expression.listNodes().stream().mapToInt(scope::findPosition).filter(position -> position >= 0);
    }

    private boolean isInTables(int position, long tables) {
        return (tables & 1L << from.findTableIndex(position)) != 0;
    }

    private boolean isDetermined(int position, List<Node> determined) {
        return determined.stream().anyMatch(node -> from.getScope().findPosition(node) == position);
    }

    /** Adds the generated columns of determined ones, and all columns if a unique key is determined and has no NULL. */
    private void addTableColumns(TableDefinition table, int offset, List<Node> determined, BitSet notNullPositions) {
        IntPredicate isDetermined = id -> isDetermined(offset + table.findColumnPositionById(id), determined);
        boolean determinesRow = table.declaredIndexes().stream()
                .filter(IndexDefinition::unique)
                .anyMatch(index -> table.getIndexColumns(index).stream()
                        .allMatch(column -> (!column.nullable()
                                        || notNullPositions.get(offset + table.findColumnPositionById(column.id())))
                                && isDetermined.test(column.id())));
        for (Column column : table.declaredColumns()) {
            boolean isComputable = column.findExpression()
                    .filter(expression -> expression.columnIds().stream().allMatch(isDetermined::test))
                    .isPresent();
            if ((determinesRow || isComputable) && !isDetermined.test(column.id())) {
                determined.add(from.getScope().nameColumn(offset + table.findColumnPositionById(column.id())));
            }
        }
    }
}
