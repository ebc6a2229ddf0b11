package io.quorate.sql.ddl;

import io.quorate.language.syntax.Node;
import io.quorate.schema.ForeignKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element or option of CREATE TABLE, or an action of ALTER TABLE. */
public sealed interface TableClause {
    /** A clause that defines a column. */
    sealed interface ColumnClause extends TableClause {
        ColumnSpecification column();

        @Nullable
        Position position();
    }

    /** AFTER {@code precedingColumn}, or FIRST if that is null. */
    record Position(@Nullable String precedingColumn) {}

    /** A clause that applies to the existing column {@code name}. */
    sealed interface ColumnEdit extends TableClause {
        String name();
    }

    record AddColumn(ColumnSpecification column, @Nullable Position position) implements ColumnClause {}

    record ChangeColumn(
            String name,
            ColumnSpecification column,
            @Nullable Position position) implements ColumnClause, ColumnEdit {}

    record RenameColumn(String name, String newName) implements ColumnEdit {}

    /** SET DEFAULT, or DROP DEFAULT if {@code defaultValue} is null. */
    record AlterDefault(String name, @Nullable DefaultClause defaultValue) implements ColumnEdit {}

    record DropColumn(String name) implements TableClause {}

    /** A column of an index as written; {@code prefixLength} is 0 if it is omitted. */
    record KeyColumn(String name, int prefixLength, boolean descending) {}

    /** A null {@code name} is derived from the first column. An {@code implicit} index accompanies a foreign key. */
    record AddIndex(
            @Nullable String name,
            boolean unique,
            List<KeyColumn> columns,
            boolean visible,
            String comment,
            boolean implicit)
            implements TableClause {
        AddIndex(@Nullable String name, boolean unique, List<KeyColumn> columns, boolean visible, String comment) {
            this(name, unique, columns, visible, comment, false);
        }

        /** Returns the index that the attribute PRIMARY KEY or UNIQUE of a column declares. */
        static AddIndex ofColumnAttribute(@Nullable String name, String columnName) {
            return new AddIndex(name, true, List.of(new KeyColumn(columnName, 0, false)), true, "");
        }
    }

    record SetIndexVisibility(String name, boolean visible) implements TableClause {}

    /** Drops a primary key, a unique index, a foreign key or a CHECK constraint. */
    record DropConstraint(String name) implements TableClause {}

    record DropIndex(String name) implements TableClause {}

    record RenameIndex(String name, String newName) implements TableClause {}

    record RenameTable(TableName target) implements TableClause {}

    record SetCollation(CollationClause collation) implements TableClause {}

    /** Gives every text column {@code collation}. */
    record ConvertColumns(CollationClause collation) implements TableClause {}

    record SetEngine(String name) implements TableClause {}

    /** A null {@code name} is derived from the table's. {@code columnName} is null unless this is a column's attribute. */
    record AddCheck(
            @Nullable String name,
            Node condition,
            boolean isVersion2,
            boolean enforced,
            @Nullable String columnName) implements TableClause {}

    /** A null {@code name} is derived from the table's. */
    record AddForeignKey(@Nullable String name, List<KeyColumn> columns, Reference reference) implements TableClause {}

    /** A REFERENCES clause. A null {@code database} is the child's. */
    record Reference(
            @Nullable String database,
            String table,
            List<String> columns,
            ForeignKey.Action onDelete,
            ForeignKey.Action onUpdate,
            String matchOption) {}

    record DropForeignKey(String name) implements TableClause {}

    record DropCheck(String name) implements TableClause {}

    /** ALTER CHECK if {@code namesCheck}, and otherwise ALTER CONSTRAINT. */
    record SetEnforcement(String name, boolean enforced, boolean namesCheck) implements TableClause {}

    record SetComment(String comment) implements TableClause {}

    record SetAutoIncrement(long nextValue) implements TableClause {}

    /** {@code FORCE}, or {@code ALGORITHM=COPY}. */
    record ForceRewrite(boolean isCopy) implements TableClause {}

    record RequireInstant() implements TableClause {}
}
