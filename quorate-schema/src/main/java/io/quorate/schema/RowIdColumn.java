package io.quorate.schema;

import io.quorate.base.ByteWriter;
import io.quorate.schema.value.Binary;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The hidden primary key of a table that has no declared key to take that role. Its column follows the declared ones.
 *
 * <p>A row that predates the removal of a declared key has a zero byte and its former key as its id. Every node
 * therefore computes the same id from the row alone, and rows keep their order. If a column of that key is dropped, the
 * value of a {@link RowNumberColumn} replaces the key. An inserted row has a number from the
 * primary, after a byte with its length, and so follows all earlier rows.
 */
public final class RowIdColumn {
    /** The name of the column and its index. A declared name cannot end with a space. */
    public static final String NAME = "row id ";

    private static final ColumnType TYPE = ColumnType.of(TypeKind.VARBINARY, 65_535, 0);

    private RowIdColumn() {}

    public static boolean isIn(TableDefinition table) {
        return table.primaryKey().isHidden();
    }

    /** Returns the hidden key on the column with {@code columnId}. */
    public static IndexDefinition createIndex(int columnId) {
        return new IndexDefinition(IndexDefinition.UNASSIGNED, NAME, true, List.of(IndexPart.of(columnId)), false, "")
                .withPrimary(true);
    }

    /** Returns {@code declaredColumns}, followed by the column of {@code primaryKey} if that is hidden. */
    public static List<Column> completeColumns(List<Column> declaredColumns, IndexDefinition primaryKey) {
        List<Column> columns = new ArrayList<>(declaredColumns);
        if (primaryKey.isHidden()) {
            columns.add(Column.of(primaryKey.columnIds().getFirst(), NAME, TYPE, false));
        }
        return columns;
    }

    /** Returns {@code target} with the ids of the columns whose values its row ids hold, as the comment of its hidden column. */
    public static TableDefinition recordFormerKey(TableDefinition target, List<Integer> formerKeyColumnIds) {
        List<Column> columns = new ArrayList<>(target.columns());
        String columnIds = formerKeyColumnIds.stream().map(String::valueOf).collect(Collectors.joining(","));
        columns.add(columns.removeLast().withComment(columnIds));
        return target.withColumns(columns);
    }

    /** Returns {@code column} of a changed layout, with the record of the former key if it is the hidden one of {@code source}. */
    public static Column inheritFormerKey(TableDefinition source, Column column) {
        return findIn(source)
                .filter(previous -> previous.id() == column.id())
                .map(previous -> column.withComment(previous.comment()))
                .orElse(column);
    }

    /** Returns the columns of {@code table} without the comment that {@link #recordFormerKey} adds. */
    public static List<Column> omitFormerKey(TableDefinition table) {
        return table.columns().stream()
                .map(column -> column.name().equals(NAME) ? column.withComment("") : column)
                .toList();
    }

    /** Returns whether the recorded former key has a column that {@code table} no longer has. */
    public static boolean holdsDroppedColumn(TableDefinition table) {
        return listFormerKeyColumnIds(table).stream()
                .anyMatch(id -> table.findColumnById(id).isEmpty());
    }

    /** Returns the ids that {@link #recordFormerKey} has recorded. There are none from before group version 3. */
    public static List<Integer> listFormerKeyColumnIds(TableDefinition table) {
        return findIn(table).map(Column::comment).filter(columnIds -> !columnIds.isEmpty()).stream()
                .flatMap(columnIds -> Arrays.stream(columnIds.split(",", -1)))
                .map(Integer::valueOf)
                .toList();
    }

    public static Optional<Column> findIn(TableDefinition table) {
        return isIn(table) ? table.findColumnById(table.primaryKey().columnIds().getFirst()) : Optional.empty();
    }

    /** Appends the bytes that precede the former key in an id. */
    public static void appendFormerKeyPrefix(ByteWriter output) {
        output.writeByte(0);
    }

    /** Returns the id with the positive {@code number}. */
    public static Binary encodeNumber(long number) {
        byte[] digits = BigInteger.valueOf(number).toByteArray();
        return new Binary(ByteBuffer.allocate(1 + digits.length)
                .put((byte) digits.length)
                .put(digits)
                .array());
    }

    /** Returns the number of {@code id}, or 0 if it holds a former key. */
    public static long decodeNumber(Binary id) {
        int length = id.bytes()[0];
        return length == 0 ? 0 : new BigInteger(id.bytes(), 1, length).longValueExact();
    }
}
