package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The grouping of one query. A group's row is its first input row, followed by the values of the volatile keys and of the aggregates. */
final class Aggregation {

    private final Scope scope;
    private final List<Node> groupBy;
    private final List<Expression> groupKeys = new ArrayList<>();
    private final List<Node> volatileKeyNodes = new ArrayList<>();
    private final List<Expression> volatileKeys = new ArrayList<>();
    private final SequencedMap<Node.Aggregate, Integer> indexesByCall = new LinkedHashMap<>();
    private final List<AggregateFunction> functions = new ArrayList<>();
    /** Whether an expression outside the aggregates may read the first input row of a group. */
    private boolean readsFirstRow;

    Aggregation(Scope scope, List<Node> groupBy) {
        this.scope = scope;
        this.groupBy = groupBy;
        if (groupBy.stream().anyMatch(key -> key.containsNode(Node.Aggregate.class::isInstance))) {
            throw new SqlException(ErrorCode.INVALID_GROUP_COLUMN, "Can't group on an aggregate function");
        }
        if (groupBy.stream().anyMatch(key -> key.containsNode(Node.WindowCall.class::isInstance))) {
            throw SqlException.unsupported("grouping by a window function, as in MySQL; put it in a derived table");
        }
        Binding binding = scope.getPlanning().binding();
        for (Node node : groupBy) {
            int previousVolatileCount = binding.getVolatileCount();
            Expression key = Conversions.toDeclaredScale(
                    Conversions.toOutput(scope.createBinder("group statement").bindNode(node)));
            if (binding.getVolatileCount() != previousVolatileCount) {
                volatileKeyNodes.add(node);
                volatileKeys.add(key);
                key = bindVolatileKey(volatileKeys.size() - 1);
            }
            groupKeys.add(SortKeys.createKey(key));
        }
    }

    /** Binds a result or sort column. A volatile key of GROUP BY has the value by which its row was grouped. */
    Expression bindOutput(Node node, String clause, Windows windows) {
        Expression key = findVolatileKey(node);
        ExpressionBinder.Resolver resolver = createResolver(clause);
        if (key != null) {
            return key;
        }
        return scope.createBinder(new ExpressionBinder.Resolver() {
                    @Override
                    public Expression resolveNode(Node operand, ExpressionBinder binder) {
                        return operand instanceof Node.WindowCall call
                                ? windows.bindCall(call, scope.createBinder(resolver))
                                : windows.convertOperand(operand, resolver.resolveNode(operand, binder));
                    }

                    @Override
                    public List<Expression> convertArguments(Node.Call call, List<Expression> arguments) {
                        return windows.convertArguments(call, arguments);
                    }
                })
                .bindNode(node);
    }

    /** Binds a HAVING clause, in which a volatile key has that value at any depth. */
    Expression bindHaving(Node condition) {
        ExpressionBinder.Resolver resolver = createResolver("having clause");
        return scope.createBinder(new ExpressionBinder.Resolver() {
                    @Override
                    public Expression resolveNode(Node node, ExpressionBinder binder) {
                        return resolver.resolveNode(node, binder);
                    }

                    @Override
                    public @Nullable Expression findComputedValue(Node node) {
                        return findVolatileKey(node);
                    }
                })
                .bindCondition(condition);
    }

    private @Nullable Expression findVolatileKey(Node node) {
        for (int index = 0; index < volatileKeys.size(); index++) {
            if (scope.areEquivalent(volatileKeyNodes.get(index), node)) {
                return bindVolatileKey(index);
            }
        }
        return null;
    }

    private Expression bindVolatileKey(int index) {
        return volatileKeys.get(index).toResultColumn(scope.getEntries().size() + index);
    }

    /** Returns a resolver that also accepts aggregates. */
    private ExpressionBinder.Resolver createResolver(String clause) {
        return (node, binder) -> {
            if (node instanceof Node.Aggregate call) {
                return bindAggregate(call, clause);
            }
            readsFirstRow = true;
            int previousAggregateCount = scope.getSubqueryAggregateCount();
            Expression expression = scope.resolveNode(node, binder, clause);
            if (scope.getSubqueryAggregateCount() != previousAggregateCount) {
                // MySQL computes it over the rows of the enclosing query.
                throw SqlException.unsupported("an aggregate in a subquery that reads only columns of an outer query");
            }
            return expression;
        };
    }

    boolean isGrouped() {
        return !groupBy.isEmpty() || !indexesByCall.isEmpty();
    }

    /** Returns whether input in the order of {@link #listGroupOrder} gives groups in the order of {@code orderBy}. */
    boolean preservesOrder(List<Statement.OrderItem> orderBy) {
        return !orderBy.isEmpty()
                && orderBy.size() <= groupBy.size()
                && volatileKeys.isEmpty()
                && IntStream.range(0, orderBy.size())
                        .allMatch(index -> orderBy.get(index).descending()
                                        == orderBy.getFirst().descending()
                                && scope.areEquivalent(
                                        groupBy.get(index), orderBy.get(index).expression()));
    }

    List<Statement.OrderItem> listGroupOrder(List<Statement.OrderItem> orderBy) {
        boolean descending = preservesOrder(orderBy) && orderBy.getFirst().descending();
        return groupBy.stream()
                .map(key -> new Statement.OrderItem(key, descending))
                .toList();
    }

    /** Returns the order that puts the value of each aggregate first, if the query has only MIN and MAX of columns. */
    List<Statement.OrderItem> listExtremumOrders() {
        boolean onlyExtrema = groupBy.isEmpty()
                && !readsFirstRow
                && indexesByCall.keySet().stream()
                        .allMatch(call -> List.of("MIN", "MAX").contains(call.name())
                                && call.arguments().getFirst() instanceof Node.ColumnName column
                                && scope.findPosition(column) >= 0
                                && !scope.bindColumn(scope.findPosition(column))
                                        .getKind()
                                        .isEnumOrSet());
        return onlyExtrema
                ? indexesByCall.keySet().stream()
                        .map(call -> new Statement.OrderItem(
                                call.arguments().getFirst(), call.name().equals("MAX")))
                        .toList()
                : List.of();
    }

    PlanNode groupRows(PlanNode input, boolean inputOrdered) {
        int width = scope.getEntries().size();
        List<Expression> extendedRow = Stream.concat(
                        IntStream.range(0, volatileKeys.isEmpty() ? 0 : width)
                                .mapToObj(position -> Expression.ofColumn(
                                        scope.getColumn(position).type(), true, position)),
                        volatileKeys.stream())
                .toList();
        return new Aggregate(
                extendedRow.isEmpty() ? input : new PlanNode.Project(input, extendedRow),
                width,
                inputOrdered,
                List.copyOf(groupKeys),
                List.copyOf(functions));
    }

    private Expression bindAggregate(Node.Aggregate call, String clause) {
        // Calls with equal hash codes are all compared.
        scope.getPlanning().binding().recordComparisons(indexesByCall.size());
        Integer index = indexesByCall.get(call);
        if (index == null) {
            index = functions.size();
            functions.add(AggregateFunction.bindCall(call, scope.createBinder(clause), UnaryOperator.identity()));
            indexesByCall.put(call, index);
        }
        if (call.containsNode(Node.ColumnName.class::isInstance)
                && !call.containsNode(node -> node instanceof Node.ColumnName && scope.findPosition(node) >= 0)) {
            scope.recordOuterAggregate();
        }
        int position = scope.getEntries().size() + volatileKeys.size() + index;
        AggregateFunction function = functions.get(index);
        return Expression.ofColumn(function.type(), !call.name().equals("COUNT"), position, function.coercibility())
                .withEvaluator(new Evaluator.ColumnValue(position, true, Evaluator.ColumnValue.NO_SLOT));
    }
}
