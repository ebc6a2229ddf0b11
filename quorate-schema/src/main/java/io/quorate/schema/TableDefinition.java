package io.quorate.schema;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The immutable layout of a table. Database and table names are case-sensitive; column and index names are not.
 *
 * @param id permanent; 0 until the store assigns it
 * @param columns in the order of {@code SELECT *}; a "position" is an index into this list
 * @param indexes the primary key, then the secondary indexes
 * @param nextColumnId above the id of every column that the table has ever had
 * @param collation the default for new columns
 * @param checks sorted by name, which is the order in which MySQL evaluates them
 * @param foreignKeys sorted by name
 */
public record TableDefinition(
        long id,
        String database,
        String name,
        List<Column> columns,
        List<IndexDefinition> indexes,
        int nextColumnId,
        Collation collation,
        String comment,
        List<CheckConstraint> checks,
        List<ForeignKey> foreignKeys) {

    public TableDefinition {
        columns = List.copyOf(columns);
        indexes = List.copyOf(indexes);
        checks = checks.stream()
                .sorted(Comparator.comparing(CheckConstraint::name, String.CASE_INSENSITIVE_ORDER))
                .toList();
        foreignKeys = foreignKeys.stream()
                .sorted(Comparator.comparing(ForeignKey::name, String.CASE_INSENSITIVE_ORDER))
                .toList();
        if (indexes.isEmpty() || !indexes.getFirst().isPrimary()) {
            throw new IllegalArgumentException("the first index must be the primary key: table=" + name);
        }
    }

    /** Creates a table without CHECK constraints and foreign keys. */
    public TableDefinition(
            long id,
            String database,
            String name,
            List<Column> columns,
            List<IndexDefinition> indexes,
            int nextColumnId,
            Collation collation,
            String comment) {
        this(id, database, name, columns, indexes, nextColumnId, collation, comment, List.of(), List.of());
    }

    public String getQualifiedName() {
        return database + "." + name;
    }

    public boolean hasName(String otherDatabase, String otherName) {
        return name.equals(otherName) && database.equals(otherDatabase);
    }

    public IndexDefinition primaryKey() {
        return indexes.getFirst();
    }

    public List<IndexDefinition> secondaryIndexes() {
        return indexes.subList(1, indexes.size());
    }

    /** Returns the columns that clients see. They precede the hidden ones. */
    public List<Column> declaredColumns() {
        return columns.stream().filter(column -> !column.isHidden()).toList();
    }

    /** Returns the indexes that clients see. */
    public List<IndexDefinition> declaredIndexes() {
        return primaryKey().isHidden() ? secondaryIndexes() : indexes;
    }

    /** Returns the position of the declared column named {@code columnName}, or -1. */
    public int findColumnPosition(String columnName) {
        return findPosition(column -> column.name().equalsIgnoreCase(columnName) && !column.isHidden());
    }

    /** Returns the position of the column with {@code columnId}, or -1. */
    public int findColumnPositionById(int columnId) {
        return findPosition(column -> column.id() == columnId);
    }

    /** Returns the position of the AUTO_INCREMENT column, or -1. */
    public int findAutoIncrementPosition() {
        return findPosition(Column::isAutoIncrement);
    }

    public Optional<Column> findColumnById(int columnId) {
        int position = findColumnPositionById(columnId);
        return position < 0 ? Optional.empty() : Optional.of(columns.get(position));
    }

    public List<Column> getIndexColumns(IndexDefinition index) {
        return index.columnIds().stream()
                .map(columnId -> findColumnById(columnId).orElseThrow())
                .toList();
    }

    public Optional<IndexDefinition> findIndex(String indexName) {
        return declaredIndexes().stream()
                .filter(index -> index.name().equalsIgnoreCase(indexName))
                .findFirst();
    }

    public TableDefinition withId(long newId) {
        return new TableDefinition(
                newId, database, name, columns, indexes, nextColumnId, collation, comment, checks, foreignKeys);
    }

    public TableDefinition withName(String newDatabase, String newName) {
        TableDefinition renamed = new TableDefinition(
                id,
                newDatabase,
                newName,
                columns,
                indexes,
                nextColumnId,
                collation,
                comment,
                checks.stream().map(check -> check.followRename(name, newName)).toList(),
                foreignKeys.stream().map(key -> key.followRename(name, newName)).toList());
        return renamed.followParent(this, renamed);
    }

    /** Returns this table with {@code newColumns}; {@code nextColumnId} never decreases. */
    public TableDefinition withColumns(List<Column> newColumns) {
        int newNextColumnId =
                newColumns.stream().mapToInt(column -> column.id() + 1).reduce(nextColumnId, Math::max);
        return new TableDefinition(
                id, database, name, newColumns, indexes, newNextColumnId, collation, comment, checks, foreignKeys);
    }

    /** {@code newNextColumnId} must exceed the id of every column. */
    public TableDefinition withNextColumnId(int newNextColumnId) {
        return new TableDefinition(
                id, database, name, columns, indexes, newNextColumnId, collation, comment, checks, foreignKeys);
    }

    /** Returns the layout before the columns with an id of {@code firstId} or more were added. Nothing may refer to them. */
    public TableDefinition omitColumnsFrom(int firstId) {
        return withColumns(
                        columns.stream().filter(column -> column.id() < firstId).toList())
                .withNextColumnId(firstId);
    }

    public TableDefinition withChecks(List<CheckConstraint> newChecks) {
        return new TableDefinition(
                id, database, name, columns, indexes, nextColumnId, collation, comment, newChecks, foreignKeys);
    }

    public TableDefinition withForeignKeys(List<ForeignKey> newKeys) {
        return new TableDefinition(
                id, database, name, columns, indexes, nextColumnId, collation, comment, checks, newKeys);
    }

    /** Returns this table with {@code edit} applied to each foreign key. */
    public TableDefinition editForeignKeys(UnaryOperator<ForeignKey> edit) {
        return foreignKeys.isEmpty()
                ? this
                : withForeignKeys(foreignKeys.stream().map(edit).toList());
    }

    /** Applies {@link ForeignKey#followParent} to each foreign key. */
    public TableDefinition followParent(TableDefinition source, TableDefinition target) {
        return editForeignKeys(key -> key.followParent(source, target));
    }

    public Optional<ForeignKey> findForeignKey(String keyName) {
        return foreignKeys.stream()
                .filter(key -> key.name().equalsIgnoreCase(keyName))
                .findFirst();
    }

    public TableDefinition withIndexes(List<IndexDefinition> newIndexes) {
        return new TableDefinition(
                id, database, name, columns, newIndexes, nextColumnId, collation, comment, checks, foreignKeys);
    }

    /**
     * Replaces each {@link IndexDefinition#UNASSIGNED} keyspace id, in index order, with one from {@code allocator}.
     */
    public TableDefinition assignKeyspaceIds(LongSupplier allocator) {
        List<IndexDefinition> assigned = new ArrayList<>(indexes);
        assigned.replaceAll(index ->
                index.keyspaceId() == IndexDefinition.UNASSIGNED ? index.withKeyspaceId(allocator.getAsLong()) : index);
        return withIndexes(assigned);
    }

    private int findPosition(Predicate<Column> predicate) {
        for (int position = 0; position < columns.size(); position++) {
            if (predicate.test(columns.get(position))) {
                return position;
            }
        }
        return -1;
    }
}
