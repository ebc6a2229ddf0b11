package io.quorate.workload.table;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** How a model value is bound to a statement and read from a result. */
public enum ValueType {
    /** A {@link Long}. */
    INTEGER,
    /** A {@link BigDecimal} with trailing zeros removed, so that it equals itself at any scale. */
    DECIMAL,
    /** A {@link LocalDateTime}. */
    DATETIME,
    /** A {@link String}. */
    TEXT;

    void bindValue(PreparedStatement statement, int index, @Nullable Object value) throws SQLException {
        switch (value) {
            case null -> statement.setNull(index, Types.NULL);
            case Long number -> statement.setLong(index, number);
            case String text -> statement.setString(index, text);
            case BigDecimal decimal -> statement.setBigDecimal(index, decimal);
            default -> statement.setObject(index, value);
        }
    }

    /** Converts a value from a {@link io.quorate.workload.client.BinlogConnection}. */
    @Nullable
    Object convertLoggedValue(@Nullable Object value) {
        return value == null
                ? null
                : switch (this) {
                    case INTEGER -> ((Number) value).longValue();
                    case DECIMAL -> ((BigDecimal) value).stripTrailingZeros();
                    case DATETIME -> LocalDateTime.ofInstant(Instant.ofEpochMilli((Long) value), ZoneOffset.UTC);
                    case TEXT -> new String((byte[]) value, StandardCharsets.UTF_8);
                };
    }

    @Nullable
    Object readValue(ResultSet rows, int index) throws SQLException {
        return switch (this) {
            case INTEGER -> {
                long number = rows.getLong(index);
                yield rows.wasNull() ? null : number;
            }
            case DECIMAL -> {
                BigDecimal decimal = rows.getBigDecimal(index);
                yield decimal == null ? null : decimal.stripTrailingZeros();
            }
            case DATETIME -> rows.getObject(index, LocalDateTime.class);
            case TEXT -> rows.getString(index);
        };
    }
}
