package io.quorate.sql.access;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.schema.Column;
import io.quorate.schema.codec.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The predicate of a scan and the columns to decode for it, by position.
 *
 * @param nullTestedColumns the NOT NULL columns whose IS NULL can make {@code constantCondition} false
 * @param outputColumns the columns that the statement uses, or null for all
 * @param conditionColumns if most rows are expected to fail, the columns to decode before the others; otherwise null
 */
record RowFilter(
        Expression condition,
        @Nullable ConstantCondition constantCondition,
        List<Column> nullTestedColumns,
        boolean @Nullable [] outputColumns,
        boolean @Nullable [] conditionColumns) {
    /** Returns the values of a row that satisfies the condition, and otherwise null. */
    @Nullable
    Object @Nullable [] decodeIfMatching(RowCodec codec, byte[] image, EvaluationContext context) {
        @Nullable
        Object[] values = codec.decodeColumns(
                image, 0, image.length, conditionColumns == null ? outputColumns : conditionColumns);
        if (!condition.isTrue(values, context)) {
            return null;
        }
        return conditionColumns == null ? values : codec.decodeColumns(image, 0, image.length, outputColumns);
    }
}
