package io.quorate.schema;

import io.quorate.schema.value.Binary;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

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
