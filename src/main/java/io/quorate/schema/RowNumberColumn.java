package io.quorate.schema;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The hidden column from which a new AUTO_INCREMENT column, or the hidden key that replaces a dropped key column, takes its values. Nodes convert rows independently and in
 * any order, so they cannot number them. The primary therefore stores a distinct number in every row, through the log,
 * before the build starts.
 *
 * <p>The column is the last one of its table. SQL statements see the table without it, and the table's next cut-over
 * removes it.
 */
public final class RowNumberColumn {
    /** The number of every row that is numbered after the counter has reached its maximum. */
    public static final BigInteger EXHAUSTED_VALUE =
            BigInteger.TWO.pow(Long.SIZE).subtract(BigInteger.ONE);

    /** The name of a user's column cannot end with a space. */
    private static final String NAME = "row number ";

    private RowNumberColumn() {}

    public static Optional<Column> findIn(TableDefinition table) {
        return Optional.of(table.columns().getLast())
                .filter(column -> column.name().equals(NAME));
    }

    /**
     * Returns {@code table} with the column of the migration {@code migrationId}, which its comment names. That replaces
     * the column of another migration. It is NULL in a row that has no number yet.
     */
    public static TableDefinition addTo(TableDefinition table, String migrationId) {
        return findIn(table)
                        .filter(column -> column.comment().equals(migrationId))
                        .isPresent()
                ? table
                : appendColumn(
                        table,
                        new Column(
                                table.nextColumnId(),
                                NAME,
                                ColumnType.BIGINT_UNSIGNED,
                                true,
                                new ColumnDefault.None(),
                                false,
                                migrationId,
                                null));
    }

    /** Returns {@code table}, which has the column, with the number 1 in each row without one. For checks of the other columns. */
    public static TableDefinition addWithPlaceholder(TableDefinition table) {
        return appendColumn(table, findIn(table).orElseThrow().withInitialValue(1L));
    }

    private static TableDefinition appendColumn(TableDefinition table, Column column) {
        List<Column> columns = new ArrayList<>(removeFrom(table).columns());
        columns.add(column);
        return table.withColumns(columns);
    }

    /** Returns {@code table} as SQL statements see it. */
    public static TableDefinition removeFrom(TableDefinition table) {
        return findIn(table).isEmpty()
                ? table
                : table.withColumns(table.columns().subList(0, table.columns().size() - 1));
    }

    /** Returns {@code target} with an AUTO_INCREMENT column that continues the row number column of {@code source}. */
    public static TableDefinition linkAutoIncrementColumn(TableDefinition source, TableDefinition target) {
        return linkColumn(source, target, target.findAutoIncrementPosition());
    }

    /** Returns {@code target} with a {@link RowIdColumn} that continues the row number column of {@code source}. */
    public static TableDefinition linkRowIdColumn(TableDefinition source, TableDefinition target) {
        return linkColumn(source, target, target.columns().size() - 1);
    }

    private static TableDefinition linkColumn(TableDefinition source, TableDefinition target, int position) {
        Column column = target.columns().get(position);
        int id = findIn(source).orElseThrow().id();
        List<Column> columns = new ArrayList<>(target.columns());
        columns.set(position, column.withId(id));
        UnaryOperator<IndexPart> linkPart = part ->
                part.columnId() == column.id() ? new IndexPart(id, part.prefixLength(), part.descending()) : part;
        return target.withColumns(columns)
                .withIndexes(target.indexes().stream()
                        .map(index -> index.withParts(
                                index.parts().stream().map(linkPart).toList()))
                        .toList());
    }
}
