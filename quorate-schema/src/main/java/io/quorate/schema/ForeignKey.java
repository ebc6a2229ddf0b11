package io.quorate.schema;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A foreign key, which belongs to the child table. It names its parent, because that need not exist under {@code
 * foreign_key_checks=0} (journal/foreign-keys.md).
 *
 * @param matchOption NONE, PARTIAL or FULL. As in MySQL, it has no effect.
 * @param isWidened whether a child column has a wider integer type than its parent column or, from group version 5 on,
 *     an ENUM or SET of another size. MySQL refuses both. The catalog maintains it.
 */
public record ForeignKey(
        String name,
        List<Integer> columnIds,
        Parent parent,
        Action onDelete,
        Action onUpdate,
        String matchOption,
        boolean isWidened) {

    /** The referenced table and columns. */
    public record Parent(String database, String table, List<String> columns) {
        public Parent {
            columns = List.copyOf(columns);
        }
    }

    /** The effect of a parent row's change on its child rows. The definition stores the name. */
    public enum Action {
        NO_ACTION,
        RESTRICT,
        /** As in InnoDB, it restricts. */
        SET_DEFAULT,
        CASCADE,
        SET_NULL;

        public boolean changesChildRows() {
            return this == CASCADE || this == SET_NULL;
        }

        public String toSql() {
            return name().replace('_', ' ');
        }
    }

    public ForeignKey {
        columnIds = List.copyOf(columnIds);
    }

    /** Returns the start of the names that unnamed foreign keys get in the table {@code tableName}. */
    public static String getNamePrefix(String tableName) {
        return tableName + "_ibfk_";
    }

    public boolean referencesTable(TableDefinition table) {
        return table.hasName(parent.database(), parent.table());
    }

    /** Returns whether a change of a parent row can change or delete child rows. */
    public boolean changesChildRows() {
        return onDelete.changesChildRows() || onUpdate.changesChildRows();
    }

    /** Returns whether a change of a parent row can assign the child's columns. */
    public boolean assignsChildColumns() {
        return onDelete == Action.SET_NULL || onUpdate.changesChildRows();
    }

    /** Returns the position of the first index of {@code child} that starts with the whole columns, or -1. */
    public int findChildIndex(TableDefinition child) {
        return IntStream.range(0, child.indexes().size())
                .filter(number -> child.indexes().get(number).startsWithColumns(columnIds))
                .findFirst()
                .orElse(-1);
    }

    public ForeignKey withColumnIds(List<Integer> newColumnIds) {
        return new ForeignKey(name, newColumnIds, parent, onDelete, onUpdate, matchOption, isWidened);
    }

    public ForeignKey withParent(Parent newParent) {
        return new ForeignKey(name, columnIds, newParent, onDelete, onUpdate, matchOption, isWidened);
    }

    public ForeignKey withWidened(boolean widened) {
        return new ForeignKey(name, columnIds, parent, onDelete, onUpdate, matchOption, widened);
    }

    /** As in MySQL, a name that is derived from the child's name changes with it. */
    public ForeignKey followRename(String oldTableName, String newTableName) {
        String newName = ConstraintNames.replacePrefix(name, getNamePrefix(oldTableName), getNamePrefix(newTableName));
        return new ForeignKey(newName, columnIds, parent, onDelete, onUpdate, matchOption, isWidened);
    }

    /** If {@code source} is the parent, returns this key with the names that it and its columns have in {@code target}. */
    public ForeignKey followParent(TableDefinition source, TableDefinition target) {
        if (!referencesTable(source)) {
            return this;
        }
        List<String> columns = parent.columns().stream()
                .map(column -> followColumn(column, source, target))
                .toList();
        return withParent(new Parent(target.database(), target.name(), columns));
    }

    private static String followColumn(String name, TableDefinition source, TableDefinition target) {
        int position = source.findColumnPosition(name);
        return position < 0
                ? name
                : target.findColumnById(source.columns().get(position).id())
                        .map(Column::name)
                        .filter(newName -> !newName.equalsIgnoreCase(name))
                        .orElse(name);
    }

    /** Returns the constraint as SHOW CREATE TABLE prints it for {@code child}. */
    public String toSql(TableDefinition child) {
        return formatDefinition(child, false, action -> action != Action.NO_ACTION);
    }

    /** Like {@link #toSql}, and always names the parent's database. */
    public String toQualifiedSql(TableDefinition child) {
        return formatDefinition(child, true, action -> action != Action.NO_ACTION);
    }

    /** Returns error 1452, for a row of {@code child} that has no parent row. */
    public SqlException createOrphanError(TableDefinition child) {
        return createViolation(ErrorCode.NO_REFERENCED_ROW, "add or update a child", child);
    }

    /** Returns error 1451, for a parent row that a row of {@code child} references. */
    public SqlException createReferencedRowError(TableDefinition child) {
        return createViolation(ErrorCode.ROW_IS_REFERENCED, "delete or update a parent", child);
    }

    /** Returns error 1824. */
    public SqlException createMissingParentError() {
        return new SqlException(
                ErrorCode.MISSING_PARENT_TABLE, "Failed to open the referenced table '" + parent.table() + "'");
    }

    private SqlException createViolation(ErrorCode code, String operation, TableDefinition child) {
        return new SqlException(
                code,
                "Cannot %s row: a foreign key constraint fails (%s.%s, %s)"
                        .formatted(
                                operation,
                                quoteIdentifier(child.database()),
                                quoteIdentifier(child.name()),
                                formatDefinition(
                                        child,
                                        false,
                                        action -> action != Action.NO_ACTION && action != Action.SET_DEFAULT)));
    }

    private String formatDefinition(TableDefinition child, boolean isQualified, Predicate<Action> isPrinted) {
        boolean namesDatabase = isQualified || !parent.database().equals(child.database());
        return "CONSTRAINT %s FOREIGN KEY %s REFERENCES %s%s %s%s%s"
                .formatted(
                        quoteIdentifier(name),
                        formatNames(columnIds.stream()
                                .map(id ->
                                        child.findColumnById(id).orElseThrow().name())),
                        namesDatabase ? quoteIdentifier(parent.database()) + "." : "",
                        quoteIdentifier(parent.table()),
                        formatNames(parent.columns().stream()),
                        isPrinted.test(onDelete) ? " ON DELETE " + onDelete.toSql() : "",
                        isPrinted.test(onUpdate) ? " ON UPDATE " + onUpdate.toSql() : "");
    }

    private static String formatNames(Stream<String> names) {
        return names.map(SqlQuoting::quoteIdentifier).collect(joining(", ", "(", ")"));
    }
}
