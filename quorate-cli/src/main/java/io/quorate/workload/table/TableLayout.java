package io.quorate.workload.table;

import io.quorate.base.OperationException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The columns and indexes of the benchmark table, before or after a change. */
public record TableLayout(List<ColumnModel> columns, List<String> primaryKey, List<Index> indexes) {
    public static final String DATABASE = "quorate_bench";

    public static final String TABLE = DATABASE + ".orders";

    /** A secondary index. */
    public record Index(String name, boolean unique, List<String> columnNames) {}

    public static String joinNames(List<ColumnModel> columns, String suffix, String separator) {
        return columns.stream().map(column -> column.name() + suffix).collect(Collectors.joining(separator));
    }

    public static String formatInsert(List<ColumnModel> columns, int rowCount) {
        String row = "(" + String.join(", ", Collections.nCopies(columns.size(), "?")) + ")";
        return "INSERT INTO %s (%s) VALUES %s"
                .formatted(TABLE, joinNames(columns, "", ", "), String.join(", ", Collections.nCopies(rowCount, row)));
    }

    public String formatCreateTable(String tableName) {
        List<String> clauses = new ArrayList<>();
        columns.forEach(column -> clauses.add(column.name() + " " + column.definition()));
        clauses.add("PRIMARY KEY (" + String.join(", ", primaryKey) + ")");
        for (Index index : indexes) {
            clauses.add("%sKEY %s (%s)"
                    .formatted(index.unique() ? "UNIQUE " : "", index.name(), String.join(", ", index.columnNames())));
        }
        return "CREATE TABLE %s (%s)".formatted(tableName, String.join(", ", clauses));
    }

    /** Returns a WHERE clause with one parameter for each primary key column. */
    public String formatKeyPredicate() {
        return " WHERE " + joinNames(getKeyColumns(), " = ?", " AND ");
    }

    public String formatPointRead() {
        return "SELECT * FROM " + TABLE + formatKeyPredicate();
    }

    /** Returns a query that reads only the entries of {@code index}. */
    public String formatIndexScan(Index index) {
        List<String> selected =
                getEntryColumns(index).stream().map(ColumnModel::name).toList();
        String order =
                selected.containsAll(index.columnNames()) ? " ORDER BY " + String.join(", ", index.columnNames()) : "";
        return "SELECT %s FROM %s FORCE INDEX (%s)%s"
                .formatted(String.join(", ", selected), TABLE, index.name(), order);
    }

    public ColumnModel getColumn(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> OperationException.ofFailure(
                        "the table shape has no column %s; use the shape 'extended'".formatted(name)));
    }

    public List<ColumnModel> getColumns(ColumnModel.Role... roles) {
        return columns.stream()
                .filter(column -> List.of(roles).contains(column.role()))
                .toList();
    }

    public List<ColumnModel> getKeyColumns() {
        return primaryKey.stream().map(this::getColumn).toList();
    }

    /** Leaves out indexed text, of which an entry holds only the collation key: selecting it would read the row. */
    List<ColumnModel> getEntryColumns(Index index) {
        return Stream.concat(index.columnNames().stream(), primaryKey.stream())
                .distinct()
                .map(this::getColumn)
                .filter(column -> column.generator().type() != ValueType.TEXT || primaryKey.contains(column.name()))
                .toList();
    }

    TableLayout addColumn(ColumnModel column) {
        return new TableLayout(
                Stream.concat(columns.stream(), Stream.of(column)).toList(), primaryKey, indexes);
    }

    TableLayout dropColumn(String name) {
        ColumnModel dropped = getColumn(name);
        return new TableLayout(
                columns.stream().filter(column -> !column.equals(dropped)).toList(), primaryKey, indexes);
    }

    TableLayout modifyColumn(String name, String definition) {
        return modifyColumn(name, definition, getColumn(name).generator());
    }

    TableLayout modifyColumn(String name, String definition, ValueGenerator generator) {
        ColumnModel old = getColumn(name);
        return replaceColumn(old, new ColumnModel(name, definition, old.role(), generator, old.salt()));
    }

    TableLayout renameColumn(String name, String newName) {
        ColumnModel old = getColumn(name);
        return replaceColumn(old, new ColumnModel(newName, old.definition(), old.role(), old.generator(), old.salt()));
    }

    TableLayout replacePrimaryKey(String... columnNames) {
        return new TableLayout(columns, List.of(columnNames), indexes);
    }

    TableLayout addIndex(String name, String... columnNames) {
        return appendIndex(new Index(name, false, List.of(columnNames)));
    }

    TableLayout addUniqueIndex(String name, String... columnNames) {
        return appendIndex(new Index(name, true, List.of(columnNames)));
    }

    TableLayout dropIndex(String name) {
        return new TableLayout(
                columns,
                primaryKey,
                indexes.stream().filter(index -> !index.name().equals(name)).toList());
    }

    private TableLayout appendIndex(Index index) {
        return new TableLayout(
                columns,
                primaryKey,
                Stream.concat(indexes.stream(), Stream.of(index)).toList());
    }

    private TableLayout replaceColumn(ColumnModel old, ColumnModel replacement) {
        return new TableLayout(
                columns.stream()
                        .map(column -> column.equals(old) ? replacement : column)
                        .toList(),
                primaryKey,
                indexes);
    }
}
