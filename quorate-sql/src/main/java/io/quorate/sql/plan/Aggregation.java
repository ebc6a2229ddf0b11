package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The grouping of one query. A group's row is its first input row, followed by the values of the volatile keys and of the aggregates. */
final class Aggregation {
    private static final int ACCUMULATOR_BYTES = 96;

    private final Scope scope;
    private final List<Node> groupBy;
    private final List<Expression> groupKeys = new ArrayList<>();
    private final List<Node> volatileKeyNodes = new ArrayList<>();
    private final List<Expression> volatileKeys = new ArrayList<>();
    private final SequencedMap<Node.Aggregate, Integer> indexesByCall = new LinkedHashMap<>();
    private final List<AggregateFunction> functions = new ArrayList<>();
    /** Whether an expression outside the aggregates may read the first input row of a group. */
    private boolean readsFirstRow;

    /** The state of one group. */
    private static final class Group {
        private final @Nullable Object[] firstRow;
        private final AggregateFunction.Accumulator[] accumulators;
        private final ExecutionContext context;
        private final MemoryAccount memory;
        private long accumulatedBytes;

        Group(@Nullable Object[] firstRow, List<AggregateFunction> functions, ExecutionContext context) {
            this.firstRow = firstRow;
            this.context = context;
            memory = context.getMemory();
            accumulators = new AggregateFunction.Accumulator[functions.size()];
            Arrays.setAll(accumulators, index -> functions.get(index).factory().apply(context));
        }

        boolean addRow(@Nullable Object[] row) {
            context.recordEvaluations(accumulators.length);
            long previousBytes = memory.getUsedBytes();
            for (AggregateFunction.Accumulator accumulator : accumulators) {
                accumulator.addRow(row);
            }
            accumulatedBytes += memory.getUsedBytes() - previousBytes;
            return true;
        }

        /** Returns the group's row, and releases the memory of its accumulators. */
        @Nullable
        Object[] finishRow() {

            @Nullable Object[] row = Arrays.copyOf(firstRow, firstRow.length + accumulators.length);
            for (int i = 0; i < accumulators.length; i++) {
                Object result = accumulators[i].getResult();
                row[firstRow.length + i] = result;
                accumulatedBytes += MemoryAccount.getStringLength(result);
                memory.addBytes(MemoryAccount.getStringLength(result));
            }
            memory.addBytes(-accumulatedBytes);
            return row;
        }
    }

    /** Groups rows in a hash table, which holds only the current group if the input is ordered by the keys. */
    private record GroupedRows(
            RowSource input, boolean inputOrdered, List<Expression> keys, List<AggregateFunction> functions)
            implements RowSource {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            SequencedMap<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
            boolean exhausted = input.produceRows(context, row -> {
                @Nullable Object[] key = RowSource.evaluateAll(keys, row, context);
                Group group = groups.get(Arrays.asList(key));
                if (group == null) {
                    if (!inputOrdered) {
                        context.getMemory()
                                .addBytes(MemoryAccount.estimateRowBytes(row)
                                        + MemoryAccount.estimateRowBytes(key)
                                        + (long) ACCUMULATOR_BYTES * functions.size());
                    } else if (!groups.isEmpty()
                            && !consumer.test(groups.pollFirstEntry().getValue().finishRow())) {
                        return false;
                    }
                    group = new Group(row, functions, context);
                    groups.put(Arrays.asList(key), group);
                }
                return group.addRow(row);
            });
            while (exhausted && !groups.isEmpty()) {
                exhausted = consumer.test(groups.pollFirstEntry().getValue().finishRow());
            }
            return exhausted;
        }
    }

    Aggregation(Scope scope, List<Node> groupBy) {
        this.scope = scope;
        this.groupBy = groupBy;
        if (groupBy.stream().anyMatch(key -> key.containsNode(Node.Aggregate.class::isInstance))) {
            throw new SqlException(ErrorCode.INVALID_GROUP_COLUMN, "Can't group on an aggregate function");
        }
        Binding binding = scope.getPlanning().binding();
        for (Node node : groupBy) {
            int previousVolatileCount = binding.getVolatileCount();
            Expression key =
                    Conversions.toOutput(scope.createBinder("group statement").bindNode(node));
            if (binding.getVolatileCount() != previousVolatileCount) {
                volatileKeyNodes.add(node);
                volatileKeys.add(key);
                key = bindVolatileKey(volatileKeys.size() - 1);
            }
            groupKeys.add(SortKeys.createKey(key));
        }
    }

    /** Binds a result or sort column. A volatile key of GROUP BY has the value by which its row was grouped. */
    Expression bindOutput(Node node, String clause) {
        Expression key = findVolatileKey(node);
        return key != null ? key : scope.createBinder(createResolver(clause)).bindNode(node);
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
        return Expression.ofColumn(
                volatileKeys.get(index).type(), true, scope.getEntries().size() + index);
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

    List<Statement.OrderItem> listGroupOrder() {
        return groupBy.stream().map(key -> new Statement.OrderItem(key, false)).toList();
    }

    /** Returns the order that puts the value of each aggregate first, if the query has only MIN and MAX of columns. */
    List<Statement.OrderItem> listExtremumOrders() {
        boolean onlyExtrema = groupBy.isEmpty()
                && !readsFirstRow
                && indexesByCall.keySet().stream()
                        .allMatch(call -> List.of("MIN", "MAX").contains(call.name())
                                && call.arguments().getFirst() instanceof Node.ColumnName column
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

    RowSource groupRows(RowSource input, boolean inputOrdered) {
        return groupBy.isEmpty()
                ? aggregateAllRows(input, scope.getEntries().size(), functions)
                : new GroupedRows(appendValues(input, volatileKeys), inputOrdered, groupKeys, functions);
    }

    private static RowSource appendValues(RowSource input, List<Expression> expressions) {
        return expressions.isEmpty()
                ? input
                : (context, consumer) -> input.produceRows(context, row -> {
                    long mark = context.getStatementMemory().openScope();
                    try {
                        @Nullable Object[] extended = Arrays.copyOf(row, row.length + expressions.size());
                        System.arraycopy(
                                RowSource.evaluateAll(expressions, row, context),
                                0,
                                extended,
                                row.length,
                                expressions.size());
                        return consumer.test(extended);
                    } finally {
                        context.getStatementMemory().closeScope(mark);
                    }
                });
    }

    private static RowSource aggregateAllRows(RowSource input, int width, List<AggregateFunction> functions) {
        return (context, consumer) -> {
            List<Group> groups = new ArrayList<>(1);
            input.produceRows(context, row -> {
                if (groups.isEmpty()) {
                    groups.add(new Group(row, functions, context));
                }
                return groups.getFirst().addRow(row);
            });
            return consumer.test(
                    (groups.isEmpty() ? new Group(new Object[width], functions, context) : groups.getFirst())
                            .finishRow());
        };
    }

    private Expression bindAggregate(Node.Aggregate call, String clause) {
        // Calls with equal hash codes are all compared.
        scope.getPlanning().binding().recordComparisons(indexesByCall.size());
        Integer index = indexesByCall.get(call);
        if (index == null) {
            index = functions.size();
            functions.add(AggregateFunction.bindCall(
                    call,
                    scope.createBinder(clause),
                    scope.getPlanning().binding().getConnectionCollation()));
            indexesByCall.put(call, index);
        }
        if (call.containsNode(Node.ColumnName.class::isInstance)
                && !call.containsNode(node -> node instanceof Node.ColumnName && scope.findPosition(node) >= 0)) {
            scope.recordOuterAggregate();
        }
        int position = scope.getEntries().size() + volatileKeys.size() + index;
        return Expression.ofColumn(functions.get(index).type(), !call.name().equals("COUNT"), position)
                .withEvaluator(new Evaluator.ColumnValue(position, true));
    }
}
