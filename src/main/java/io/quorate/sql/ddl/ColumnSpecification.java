package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A column definition as written.
 *
 * @param nullable null if neither NULL nor NOT NULL was given
 */
public record ColumnSpecification(
        String name,
        TypeSpecification type,
        CollationClause collation,
        @Nullable Boolean nullable,
        @Nullable DefaultClause defaultValue,
        DefaultClause.@Nullable CurrentTimestamp onUpdate,
        boolean autoIncrement,
        String comment) {

    Column buildColumn(int id, Collation tableCollation, ZoneId zone) {
        ColumnType columnType = type.resolveType(name, collation.resolveCollation(tableCollation));
        if (onUpdate != null && !onUpdate.isValidFor(columnType)) {
            throw new SqlException(ErrorCode.INVALID_ON_UPDATE, "Invalid ON UPDATE clause for '" + name + "' column");
        }
        if (autoIncrement
                && (!columnType.kind().isInteger() || columnType.kind().isBitOrYear())) {
            throw TypeSpecification.createSpecifierError(name);
        }
        ColumnDefault implicitDefault = autoIncrement ? new ColumnDefault.AutoIncrement() : new ColumnDefault.None();
        Column column = new Column(
                id,
                name,
                columnType,
                requireNonNullElse(nullable, true),
                implicitDefault,
                onUpdate != null,
                comment,
                null);
        return defaultValue == null ? column : column.withDefault(defaultValue.resolveDefault(column, zone));
    }

    /** Returns whether the definition asks for NULL, which a primary key column must not. */
    boolean isExplicitlyNullable() {
        return nullable != null ? nullable : new DefaultClause.Literal(null).equals(defaultValue);
    }
}
