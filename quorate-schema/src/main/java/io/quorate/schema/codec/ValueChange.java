package io.quorate.schema.codec;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.value.ValueFormat;
import org.jspecify.annotations.Nullable;

/** A stored value that the conversion of its column rounds, truncates or replaces, so that it cannot be restored. */
public record ValueChange(
        Column source,
        Column target,
        @Nullable Object value,
        @Nullable Object converted) {
    private static final String OVERRIDE_HINT = ", which needs --accept-data-loss at the start or at a retry";

    public String describeValues() {
        return "'%s' would become '%s'".formatted(describeValue(value, source), describeValue(converted, target));
    }

    /** Widens a {@code Float}, because its usual six digits can hide the change. */
    private static String describeValue(@Nullable Object value, Column column) {
        return ValueFormat.describeValue(
                value instanceof Float number ? number.doubleValue() : value,
                column.type().scale());
    }

    /** Returns the reason why the row does not fit if values must stay exact. */
    public SqlException createError() {
        return new SqlException(
                ErrorCode.DATA_TRUNCATED,
                "Data truncated for column '%s': %s%s".formatted(target.name(), describeValues(), OVERRIDE_HINT));
    }

    /** Returns the reason why the row does not fit if {@code column} may only be dropped with its initial value. */
    static SqlException createDroppedValueError(Column column, @Nullable Object value) {
        return new SqlException(
                ErrorCode.DATA_TRUNCATED,
                "Data truncated for column '%s': '%s' would be dropped with the column%s"
                        .formatted(column.name(), describeValue(value, column), OVERRIDE_HINT));
    }
}
