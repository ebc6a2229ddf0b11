package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the queries whose result depends on which row of a group is chosen, as ONLY_FULL_GROUP_BY does. */
record GroupingRules(
        Statement.Select query,
        SelectList selectList,
        List<Node> groupBy,
        @Nullable TableLayout table) {
    void checkQuery(boolean grouped, List<Statement.OrderItem> orderBy) {
        checkHavingColumns();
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

    /** Outside aggregates, HAVING sees only the select list and the grouping columns. */
    private void checkHavingColumns() {
        if (query.having() != null) {
            Stream<Node> aliases =
                    selectList.items().stream().map(item -> new Node.ColumnName(null, null, item.name()));
            List<Node> visible = Stream.of(aliases, selectList.listExpressions().stream(), groupBy.stream())
                    .flatMap(Function.identity())
                    .toList();
            findFreeColumn(query.having(), visible).ifPresent(column -> {
                throw Scope.createUnknownColumnError(column, "having clause");
            });
        }
    }

    private void checkDetermined(List<Node> nodes, List<Node> determined, ErrorCode errorCode, String reason) {
        for (Node node : nodes) {
            findFreeColumn(node, determined).ifPresent(column -> {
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
                : node.getChildren().stream()
                        .flatMap(child -> findFreeColumn(child, determined).stream())
                        .findFirst();
    }

    /** Returns the grouping expressions and the columns that they determine through equalities, generated columns and unique keys. */
    private List<Node> listDependentColumns() {
        List<Node> determined = new ArrayList<>(groupBy);
        Node where = query.selection().where();
        int previousCount;
        do {
            previousCount = determined.size();
            for (Node conjunct : where == null ? List.<Node>of() : where.splitOperands("AND")) {
                if (conjunct instanceof Node.Call equality && equality.name().equals("=")) {
                    addEqualColumn(equality.arguments(), determined);
                    addEqualColumn(equality.arguments().reversed(), determined);
                }
            }
            if (table != null) {
                addGeneratedColumns(table.getDefinition(), determined);
            }
        } while (determined.size() > previousCount);
        if (table != null && determinesRow(table.getDefinition(), determined)) {
            table.getDefinition()
                    .declaredColumns()
                    .forEach(column -> determined.add(new Node.ColumnName(null, null, column.name())));
        }
        return determined;
    }

    private void addGeneratedColumns(TableDefinition definition, List<Node> determined) {
        Predicate<Column> isDetermined =
                column -> findFreeColumn(new Node.ColumnName(null, null, column.name()), determined)
                        .isEmpty();
        for (Column column : definition.columns()) {
            if (column.findExpression()
                            .filter(expression -> expression.columnIds().stream()
                                    .allMatch(id -> isDetermined.test(
                                            definition.findColumnById(id).orElseThrow())))
                            .isPresent()
                    && !isDetermined.test(column)) {
                determined.add(new Node.ColumnName(null, null, column.name()));
            }
        }
    }

    private void addEqualColumn(List<Node> sides, List<Node> determined) {
        if (sides.getFirst() instanceof Node.ColumnName column
                && findFreeColumn(column, determined).isPresent()
                && findFreeColumn(sides.getLast(), determined).isEmpty()) {
            determined.add(column);
        }
    }

    private boolean determinesRow(TableDefinition definition, List<Node> determined) {
        return definition.declaredIndexes().stream()
                .filter(IndexDefinition::unique)
                .anyMatch(index -> definition.getIndexColumns(index).stream()
                        .allMatch(column -> !column.nullable()
                                && findFreeColumn(new Node.ColumnName(null, null, column.name()), determined)
                                        .isEmpty()));
    }
}
