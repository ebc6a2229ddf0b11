package io.quorate.schema.value;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TypeKind;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * Converts a stored value when its column changes type, as MySQL's ALTER TABLE does. It differs from {@link Coercion}
 * where MySQL's result depends on the source type.
 */
public final class ColumnConversion {
    private ColumnConversion() {}

    /**
     * Returns {@code value} in the representation of {@code target}.
     *
     * @throws SqlException naming the column and the value if it does not fit
     */
    public static @Nullable Object convertValue(
            @Nullable Object value, ColumnType sourceType, Column target, ZoneId zone) {
        if (value == null) {
            if (target.nullable()) {
                return null;
            }
            throw new SqlException(
                    ErrorCode.INVALID_USE_OF_NULL, "Invalid use of NULL value for column '" + target.name() + "'");
        }
        try {
            checkSupported(sourceType, target.type());
            return Coercion.coerce(adaptValue(value, sourceType, target.type(), zone), target, zone, 0);
        } catch (SqlException e) {
            throw new SqlException(
                    e.getCode(),
                    "%s: value='%s'".formatted(e.getMessage(), ValueFormat.describeValue(value, sourceType.scale())),
                    e);
        }
    }

    /** Throws error 1235 for a change of type that {@link #convertValue} does not implement. */
    public static void checkSupported(ColumnType source, ColumnType target) {
        // The result would depend on the date on which each node converts the row.
        if (source.kind() == TypeKind.TIME && target.kind().isTemporal() && target.kind() != TypeKind.TIME) {
            throw SqlException.unsupported("converting a column from " + source.toSql() + " to " + target.toSql());
        }
    }

    private static Object adaptValue(Object value, ColumnType source, ColumnType target, ZoneId zone) {
        if (source.hasCollation() && target.kind().isBinary()) {
            return new Binary(
                    source.collation().getCharacterSet().encodeText(new Text(ValueFormat.toBytes(value, 0, zone))));
        }
        return source.kind().isTemporal() && target.kind().isString()
                ? new Text(ValueFormat.toBytes(value, source.scale(), zone))
                : value;
    }
}
