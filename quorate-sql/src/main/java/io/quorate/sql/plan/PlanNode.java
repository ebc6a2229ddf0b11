package io.quorate.sql.plan;

import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.sql.access.ConstantCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator of a query's plan tree. A consumer may retain the rows that it gets, but not change them. */
public sealed interface PlanNode extends RowSource
        permits PlanNode.SingleRow,
                PlanNode.SystemTableScan,
                PlanNode.DerivedTable,
                PlanNode.Filter,
                PlanNode.ConstantFilter,
                PlanNode.Project,
                PlanNode.Distinct,
                PlanNode.Sort,
                PlanNode.Slice,
                PlanNode.Append,
                TableScan,
                NestedLoopJoin,
                OuterJoin,
                HashLookup,
                LateralTable,
                WindowEvaluation,
                Aggregate {
    /** The row from which a join starts: {@code width} NULLs, or the outer row in {@code outerSlot} if that is not -1. */
    record SingleRow(int width, int outerSlot) implements PlanNode {
        SingleRow(int width) {
            this(width, Evaluator.ColumnValue.NO_SLOT);
        }

        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return consumer.test(
                    outerSlot == Evaluator.ColumnValue.NO_SLOT ? new Object[width] : context.getOuterRow(outerSlot));
        }
    }

    record SystemTableScan(String database, String table, String alias) implements PlanNode {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return context.readSystemTable(database, table).allMatch(row -> {
                context.recordWork(1);
                return consumer.test(row);
            });
        }
    }

    /**
     * The result of another query.
     *
     * @param alias empty for a UNION outside a FROM clause
     * @param locksAllRows whether {@code input} runs to its end, for its locks, even if the consumer needs no more rows
     */
    record DerivedTable(PlanNode input, String alias, boolean locksAllRows) implements PlanNode {
        private static final class State {
            private @Nullable List<@Nullable Object[]> rows;
            private boolean hasRun;
        }

        public boolean hasRun(ExecutionContext context) {
            return context.getNodeState(this, State.class, State::new).hasRun;
        }

        /** Makes every later run of the execution produce the present rows. {@code input} must not be correlated. */
        public void materializeRows(ExecutionContext context) {
            State state = context.getNodeState(this, State.class, State::new);
            if (state.rows == null) {
                List<@Nullable Object[]> rows = new ArrayList<>();
                produceRows(context, row -> {
                    context.getStatementMemory().addAttemptBytes(MemoryAccount.estimateRowBytes(row));
                    return rows.add(row);
                });
                state.rows = rows;
            }
        }

        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            State state = context.getNodeState(this, State.class, State::new);
            state.hasRun = true;
            if (state.rows != null) {
                return state.rows.stream().allMatch(row -> {
                    context.recordWork(1);
                    return consumer.test(row);
                });
            }
            context.recordCachedRead(input);
            if (!locksAllRows) {
                return input.produceRows(context, consumer);
            }
            boolean[] needsRows = {true};
            input.produceRows(context, row -> {
                needsRows[0] = needsRows[0] && consumer.test(row);
                return true;
            });
            return needsRows[0];
        }
    }

    record Filter(PlanNode input, Expression condition) implements PlanNode {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return input.produceRows(context, row -> !condition.isTrue(row, context) || consumer.test(row));
        }
    }

    /** Does not run {@code input} if the constant {@code condition} is false. */
    record ConstantFilter(PlanNode input, Expression condition) implements PlanNode {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return ConstantCondition.evaluateOperand(condition, context) == ConstantCondition.Result.FALSE
                    || input.produceRows(context, consumer);
        }
    }

    record Project(PlanNode input, List<Expression> expressions) implements PlanNode {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return input.produceRows(context, row -> {
                long mark = context.getStatementMemory().openScope();
                try {
                    return consumer.test(RowSource.evaluateAll(expressions, row, context));
                } finally {
                    context.getStatementMemory().closeScope(mark);
                }
            });
        }
    }

    /** Keeps the first of the rows that have equal {@code keys}. */
    record Distinct(PlanNode input, List<Expression> keys) implements PlanNode {
        /** Compares the leading columns, which have {@code types}. If it {@code comparesBytes}, it ignores their collations. */
        static Distinct of(PlanNode input, List<ColumnType> types, boolean comparesBytes, Binding binding) {
            if (types.stream().anyMatch(type -> type.kind() == TypeKind.JSON)) {
                binding.recordNeedForJsonTypes();
            }
            return new Distinct(
                    input,
                    IntStream.range(0, types.size())
                            .mapToObj(position -> Expression.ofColumn(types.get(position), true, position))
                            .map(column -> comparesBytes && column.getKind().isText()
                                    ? column.mapValue(
                                            ColumnType.of(TypeKind.LONGBLOB),
                                            (text, _) -> new Binary(((Text) text).bytes()))
                                    : SortKeys.createEqualityKey(column))
                            .toList());
        }

        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            DistinctKeys seen = new DistinctKeys(keys, context);
            return input.produceRows(context, row -> !seen.addRow(row) || consumer.test(row));
        }
    }

    /** Sorts the rows up to the end of {@code limit}, and keeps of each the first {@code width} values. */
    record Sort(PlanNode input, Ordering ordering, Limit limit, int width) implements PlanNode {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            Ordering.Sorter<@Nullable Object[]> sorter = ordering.createSorter(context, limit.getEnd(context));
            input.produceRows(context, row -> {
                sorter.addItem(row, row.length == width ? row : Arrays.copyOf(row, width));
                return true;
            });
            return sorter.listItems().stream().allMatch(consumer);
        }
    }

    /** Applies LIMIT and OFFSET; the rows that the {@code isOutermost} one skips count toward FOUND_ROWS(). */
    record Slice(PlanNode input, Limit limit, boolean isOutermost) implements PlanNode {
        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return limit.produceRows(input, isOutermost, context, consumer);
        }
    }

    /** The rows of each input in turn. */
    record Append(List<PlanNode> inputs) implements PlanNode {
        static PlanNode of(List<PlanNode> inputs) {
            return inputs.size() == 1 ? inputs.getFirst() : new Append(List.copyOf(inputs));
        }

        @Override
        public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
            return inputs.stream().allMatch(input -> input.produceRows(context, consumer));
        }
    }
}
