package io.quorate.sql.api;

import io.quorate.schema.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result set. Its values have the Java class of {@code type}'s family.
 *
 * @param origin the table column that it shows, or null for a computed value
 */
public record ResultColumn(
        String name,
        ColumnType type,
        boolean nullable,
        @Nullable Origin origin) {
    /** A table column and its membership in the table's indexes. */
    public record Origin(
            String database,
            String tableAlias,
            String table,
            String column,
            boolean primaryKey,
            boolean uniqueKey,
            boolean multipleKey,
            boolean autoIncrement) {}

    /** Returns a nullable computed column. */
    public static ResultColumn of(String name, ColumnType type) {
        return new ResultColumn(name, type, true, null);
    }

    public ResultColumn withName(String newName) {
        return new ResultColumn(newName, type, nullable, origin);
    }
}
