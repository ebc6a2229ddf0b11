package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between arrays of values, indexed by column position, and encoded rows. Thread-safe.
 *
 * <p>An encoded row is one {@linkplain Fields field} for each column id, in order. A row may end early, in which case
 * the remaining columns have their initial values, and the field of a dropped column is ignored. Adding, dropping,
 * renaming and reordering columns therefore leaves stored rows valid.
 */
public final class RowCodec {
    private final Column[] columns;

    /** The position of each column id, or -1 for a dropped column. */
    private final int[] positions;

    public RowCodec(TableDefinition table) {
        columns = table.columns().toArray(Column[]::new);
        positions = new int[countFields(table.columns())];
        Arrays.setAll(positions, table::findColumnPositionById);
    }

    /** Returns the number of leading fields of a row that includes all of {@code columns}. */
    static int countFields(List<Column> columns) {
        return columns.stream().mapToInt(Column::id).max().orElseThrow() + 1;
    }

    public byte[] encodeRow(@Nullable Object[] values) {
        ByteWriter output = new ByteWriter();
        encodeRow(values, output);
        return output.toByteArray();
    }

    /** Appends a row of {@code values}, which must already have been coerced to their columns. */
    public void encodeRow(@Nullable Object[] values, ByteWriter output) {
        for (int position : positions) {
            if (position < 0) {
                output.writeByte(Fields.NULL);
            } else {
                ValueCodec.writeField(columns[position], values[position], output);
            }
        }
    }

    public @Nullable Object[] decodeRow(byte[] row) {
        return decodeRow(row, 0, row.length);
    }

    public @Nullable Object[] decodeRow(byte[] row, int offset, int length) {
        return decodeColumns(row, offset, length, null);
    }

    /** Decodes the columns whose positions are {@code selected}, or all if that is null, and leaves the others null. */
    public @Nullable Object[] decodeColumns(byte[] row, int offset, int length, boolean @Nullable [] selected) {
        @Nullable Object[] values = new @Nullable Object[columns.length];
        int fieldOffset = offset;
        for (int position : positions) {
            boolean isStored = fieldOffset < offset + length;
            if (position >= 0 && (selected == null || selected[position])) {
                Column column = columns[position];
                values[position] = isStored ? ValueCodec.readField(column, row, fieldOffset) : column.initialValue();
            }
            if (isStored) {
                fieldOffset = Fields.skipField(row, fieldOffset);
            }
        }
        return values;
    }
}
