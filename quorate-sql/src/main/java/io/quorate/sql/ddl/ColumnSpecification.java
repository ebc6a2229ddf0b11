package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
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

    /** Throws the errors of {@link #buildColumn} that MySQL finds in its parser, before the implicit commit. */
    void checkDeclaration(ZoneId zone) {
        try {
            buildColumn(0, Collation.DEFAULT, zone);
        } catch (SqlException e) {
            if (isParserError(e.getCode())) {
                throw e;
            }
        }
    }

    private boolean isParserError(ErrorCode code) {
        return switch (code) {
            case PRECISION_TOO_BIG,
                    SCALE_TOO_BIG,
                    SCALE_EXCEEDS_PRECISION,
                    DISPLAY_WIDTH_TOO_BIG,
                    INVALID_COLUMN_SPECIFIER,
                    INVALID_ON_UPDATE,
                    BLOB_CANNOT_HAVE_DEFAULT,
                    COLLATION_CHARACTER_SET_MISMATCH,
                    GENERATED_COLUMN_FUNCTION,
                    GENERATED_COLUMN_SUBQUERY,
                    GENERATED_COLUMN_VARIABLE,
                    INCORRECT_PARAMETER_COUNT -> true;
            case INVALID_DEFAULT ->
                hasNullDefault() || autoIncrement || defaultValue instanceof DefaultClause.CurrentTimestamp;
            case COLUMN_LENGTH_TOO_BIG -> type.kind() == TypeKind.CHAR || type.kind() == TypeKind.BINARY;
            default -> false;
        };
    }

    private boolean hasNullDefault() {
        return new DefaultClause.Literal(null).equals(defaultValue);
    }

    /** Returns whether the definition asks for NULL, which a primary key column must not. */
    boolean isExplicitlyNullable() {
        return nullable != null ? nullable : hasNullDefault();
    }
}
