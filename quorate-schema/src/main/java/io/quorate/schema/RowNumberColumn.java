package io.quorate.schema;

import io.quorate.base.ByteWriter;
import io.quorate.schema.value.Binary;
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

    private static final ColumnType ROW_ID_NUMBER_TYPE = ColumnType.of(TypeKind.VARBINARY, 2 * (1 + Long.BYTES), 0);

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
        return addTo(table, migrationId, ColumnType.BIGINT_UNSIGNED);
    }

    /** Like {@link #addTo}, for numbers that need not be consecutive and so leave the table's counter alone. */
    public static TableDefinition addForRowIds(TableDefinition table, String migrationId) {
        return addTo(table, migrationId, ROW_ID_NUMBER_TYPE);
    }

    /** Returns whether {@code table} has the column of {@link #addForRowIds}. */
    public static boolean isForRowIds(TableDefinition table) {
        return findIn(table).filter(column -> column.type().kind().isBinary()).isPresent();
    }

    /** Returns a value of such a column. Values sort by the primary's {@code epoch}, and then by {@code sequence}. */
    public static Binary encodeRowIdNumber(long epoch, long sequence) {
        ByteWriter output = new ByteWriter();
        output.writeBytes(RowIdColumn.encodeNumber(epoch).bytes());
        output.writeBytes(RowIdColumn.encodeNumber(sequence).bytes());
        return new Binary(output.toByteArray());
    }

    private static TableDefinition addTo(TableDefinition table, String migrationId, ColumnType type) {
        return findIn(table)
                        .filter(column -> column.comment().equals(migrationId)
                                && column.type().equals(type))
                        .isPresent()
                ? table
                : appendColumn(
                        table,
                        new Column(
                                table.nextColumnId(),
                                NAME,
                                type,
                                true,
                                new ColumnDefault.None(),
                                false,
                                migrationId,
                                null));
    }

    /** Returns {@code table}, which has the column, with the number 1 in each row without one. For checks of the other columns. */
    public static TableDefinition addWithPlaceholder(TableDefinition table) {
        return appendColumn(
                table,
                findIn(table)
                        .orElseThrow()
                        .withInitialValue(isForRowIds(table) ? encodeRowIdNumber(1, 1) : (Object) 1L));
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
        return numberRowIds(source, linkColumn(source, target, target.columns().size() - 1));
    }

    /** Returns {@code target} with a {@link RowIdColumn} in which the row numbers of {@code source} replace the former keys. */
    public static TableDefinition numberRowIds(TableDefinition source, TableDefinition target) {
        TableDefinition linked = RowIdColumn.recordFormerKey(
                target, List.of(findIn(source).orElseThrow().id()));
        // New row ids change the entries of every index.
        return new TableChange(source, linked).planTarget(false);
    }

    private static TableDefinition linkColumn(TableDefinition source, TableDefinition target, int position) {
        Column column = target.columns().get(position);
        int id = findIn(source).orElseThrow().id();
        List<Column> columns = new ArrayList<>(target.columns());
        columns.set(position, column.withId(id));
        UnaryOperator<IndexPart> linkPart = part ->
                part.columnId() == column.id() ? new IndexPart(id, part.prefixLength(), part.descending()) : part;
        return target.withColumns(columns)
                .editForeignKeys(key -> key.withColumnIds(key.columnIds().stream()
                        .map(each -> each == column.id() ? id : each)
                        .toList()))
                .withIndexes(target.indexes().stream()
                        .map(index -> index.withParts(
                                index.parts().stream().map(linkPart).toList()))
                        .toList());
    }
}
