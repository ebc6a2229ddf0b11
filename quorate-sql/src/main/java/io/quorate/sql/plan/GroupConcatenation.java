package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of GROUP_CONCAT for one group. */
final class GroupConcatenation implements AggregateFunction.Accumulator {
    private final List<Expression> strings;
    private final Text separator;
    private final ExecutionContext context;
    private final int maxLength;
    private final Ordering.Sorter<List<@Nullable Object>> sorter;

    private GroupConcatenation(List<Expression> strings, Ordering ordering, Text separator, ExecutionContext context) {
        this.strings = strings;
        this.separator = separator;
        this.context = context;
        maxLength = (int) Math.min(
                ((Number) requireNonNull(context.getSessionAccess().getSystemVariable("group_concat_max_len", false)))
                        .doubleValue(),
                SqlLimits.MAX_STRING_BYTES);
        // With a separator, each value after the first adds at least one byte.
        sorter = ordering.createSorter(context, separator.bytes().length == 0 ? Long.MAX_VALUE : maxLength + 2L);
    }

    static AggregateFunction bindCall(
            Node.Aggregate call, List<Expression> arguments, ExpressionBinder binder, Collation collation) {
        List<Expression> strings = arguments.stream()
                .map(argument -> Conversions.toStringOf(
                        argument.constant() ? argument : Conversions.toDeclaredScale(argument), collation))
                .toList();
        Ordering ordering = new Ordering(
                call.orderBy().stream()
                        .map(item -> bindSortKey(item.expression(), arguments, binder))
                        .toList(),
                call.orderBy());
        return new AggregateFunction(
                Types.createStringType(SqlLimits.MAX_STRING_BYTES, collation),
                context -> new GroupConcatenation(strings, ordering, call.separator(), context));
    }

    private static Expression bindSortKey(Node key, List<Expression> arguments, ExpressionBinder binder) {
        if (!(key instanceof Node.Literal literal && literal.value() instanceof Long position)) {
            return binder.bindNode(key);
        }
        if (position < 1 || position > arguments.size()) {
            throw Scope.createUnknownColumnError(position.toString(), "order clause");
        }
        return arguments.get(position.intValue() - 1);
    }

    @Override
    public void addRow(@Nullable Object[] row) {
        List<@Nullable Object> values = Arrays.asList(RowSource.evaluateAll(strings, row, context));
        if (!values.contains(null)) {
            sorter.addItem(row, values);
        }
    }

    @Override
    public @Nullable Object getResult() {
        List<List<@Nullable Object>> items = sorter.listItems();
        ByteWriter output = new ByteWriter();
        for (int i = 0; i < items.size() && output.length() <= maxLength; i++) {
            ValueAccounting.reserveForBuffer(
                    MemoryAccount.estimateRowBytes(items.get(i).toArray()) + separator.bytes().length + output.length(),
                    context);
            output.writeBytes(separator.bytes(), 0, i == 0 ? 0 : separator.bytes().length);
            items.get(i).forEach(value -> output.writeBytes(Conversions.getBytes(requireNonNull(value))));
        }
        Collation collation = strings.getFirst().type().collation();
        if (output.length() > maxLength) {
            context.reportInvalidData(new SqlException(
                    ErrorCode.GROUP_CONCAT_TRUNCATED,
                    "The result of GROUP_CONCAT() was cut at group_concat_max_len=" + maxLength));
            int length = maxLength;
            while (collation != Collation.BINARY && length > 0 && (output.array()[length] & 0xC0) == 0x80) {
                length--;
            }
            output.truncate(length);
        }
        return items.isEmpty() ? null : Conversions.createString(output.toByteArray(), collation);
    }
}
