package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.function.JsonConstruction;
import io.quorate.language.json.JsonContainer;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state of JSON_ARRAYAGG or JSON_OBJECTAGG for one group; {@code key} is null for the former. */
record JsonAggregation(@Nullable Expression key, Expression value, JsonContainer container, ExecutionContext context)
        implements AggregateFunction.Accumulator {
    static AggregateFunction bindCall(
            Node.Aggregate call, ExpressionBinder binder, UnaryOperator<Expression> conversion) {
        if (JsonConstruction.isTruthValue(call.arguments().getLast())) {
            // MySQL gives true or 1, depending on whether its plan has a temporary table.
            throw SqlException.unsupported(
                    "a condition as the value of " + call.name() + "; add 0 to make it a number");
        }
        List<Expression> arguments =
                binder.bindAll(call.arguments()).stream().map(conversion).toList();
        Expression key = arguments.size() == 1 ? null : JsonConstruction.toKey(arguments.getFirst());
        Expression value =
                JsonConstruction.toValue(call.arguments().getLast(), arguments.getLast(), binder.getBinding());
        return new AggregateFunction(
                ColumnType.JSON, context -> new JsonAggregation(key, value, new JsonContainer(key != null), context));
    }

    @Override
    public void addRow(@Nullable Object[] row) {
        long previousBytes = container.estimateBytes();
        container.addItem(key == null ? null : (Text) key.evaluate(row, context), (Text)
                requireNonNull(value.evaluate(row, context)));
        context.getMemory().addBytes(container.estimateBytes() - previousBytes);
    }

    @Override
    public @Nullable Object getResult() {
        if (container.getTextLength() > SqlLimits.MAX_STRING_BYTES) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The result of a JSON aggregate exceeds limit=%d bytes".formatted(SqlLimits.MAX_STRING_BYTES));
        }
        return container.isEmpty() ? null : JsonConstruction.createDocument(container, context);
    }
}
