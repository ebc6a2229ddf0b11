package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.Column;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Applies the index clauses of one statement to a table whose columns are final. */
final class IndexListEditor {
    /** Leaves room for a suffix within the limit on the length of a name. */
    private static final int MAX_GENERATED_PREFIX_LENGTH = 61;

    private final List<Column> columns;
    private final TableClauses clauses;
    private final List<IndexDefinition> indexes = new ArrayList<>();

    IndexListEditor(List<Column> columns, TableClauses clauses) {
        this.columns = columns;
        this.clauses = clauses;
    }

    /** Takes over the indexes of {@code source}, with the statement's drops and renames. */
    void inheritIndexes(TableDefinition source) {
        indexes.addAll(source.indexes());
        for (TableClause.DropIndex drop : clauses.listAll(TableClause.DropIndex.class)) {
            if (!indexes.removeIf(index -> index.name().equalsIgnoreCase(drop.name()))) {
                throw ColumnListEditor.createDropError(drop.name());
            }
        }
        for (TableClause.RenameIndex rename : clauses.listAll(TableClause.RenameIndex.class)) {
            IndexDefinition index = source.findIndex(rename.name())
                    .filter(indexes::contains)
                    .filter(candidate ->
                            !removeDroppedColumns(source, candidate).columnIds().isEmpty())
                    .orElseThrow(() -> new SqlException(
                            ErrorCode.UNKNOWN_KEY,
                            "Key '%s' doesn't exist in table '%s'".formatted(rename.name(), source.name())));
            indexes.set(indexes.indexOf(index), index.withName(rename.newName()));
        }
        indexes.replaceAll(index -> removeDroppedColumns(source, index));
        indexes.removeIf(index -> index.columnIds().isEmpty());
    }

    /** Adds the statement's indexes, and returns all indexes in MySQL's order. */
    List<IndexDefinition> addIndexes() {
        for (TableClause.AddIndex clause : clauses.listAll(TableClause.AddIndex.class)) {
            List<Column> keyColumns = clause.columnNames().stream()
                    .map(this::getKeyColumn)
                    .map(TableValidator::checkIndexable)
                    .toList();
            String name = requireNonNullElse(
                    clause.name(), generateName(keyColumns.getFirst().name()));
            indexes.add(new IndexDefinition(
                    IndexDefinition.UNASSIGNED,
                    name,
                    clause.unique(),
                    keyColumns.stream().map(Column::id).toList(),
                    clause.comment()));
        }
        TableValidator.validateIndexNames(indexes);
        return indexes.stream()
                .sorted(Comparator.comparing((IndexDefinition index) -> !index.isPrimary())
                        .thenComparing(index -> !index.unique())
                        .thenComparing(index -> index.unique() && hasNullableColumn(index)))
                .toList();
    }

    private boolean hasNullableColumn(IndexDefinition index) {
        List<Integer> primaryKeyIds = indexes.stream()
                .filter(IndexDefinition::isPrimary)
                .findFirst()
                .orElseThrow()
                .columnIds();
        return columns.stream()
                .anyMatch(column -> column.nullable()
                        && index.columnIds().contains(column.id())
                        && !primaryKeyIds.contains(column.id()));
    }

    /** As in MySQL, a column that is dropped and added again in one statement stays in its indexes. */
    private IndexDefinition removeDroppedColumns(TableDefinition source, IndexDefinition index) {
        List<Integer> columnIds = new ArrayList<>();
        for (Column oldColumn : source.getIndexColumns(index)) {
            columns.stream()
                    .filter(column -> column.id() == oldColumn.id())
                    .findFirst()
                    .or(() -> findColumn(oldColumn.name()).filter(column -> column.id() >= source.nextColumnId()))
                    .ifPresent(column -> columnIds.add(column.id()));
        }
        return new IndexDefinition(index.keyspaceId(), index.name(), index.unique(), columnIds, index.comment());
    }

    private Optional<Column> findColumn(String name) {
        return columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    private Column getKeyColumn(String name) {
        return findColumn(name)
                .orElseThrow(() -> new SqlException(
                        ErrorCode.UNKNOWN_KEY_COLUMN, "Key column '" + name + "' doesn't exist in table"));
    }

    private String generateName(String columnName) {
        String prefix = columnName.substring(0, Math.min(columnName.length(), MAX_GENERATED_PREFIX_LENGTH));
        String name = columnName;
        for (int suffix = 2; isNameUsed(name); suffix++) {
            name = prefix + "_" + suffix;
        }
        return name;
    }

    private boolean isNameUsed(String name) {
        return name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME)
                || indexes.stream().anyMatch(index -> index.name().equalsIgnoreCase(name));
    }
}
