package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The offsets of the leading fields of one encoded row at a time. Not thread-safe. */
final class ParsedRow {
    private final byte[][] initialFields;
    private final int[] parsedOffsets;
    private int[] offsets;
    private ByteWriter completedRow = new ByteWriter(0);
    private byte[] bytes = completedRow.array();

    ParsedRow(TableDefinition table, int fieldCount) {
        initialFields = new byte[fieldCount][];
        Arrays.setAll(
                initialFields,
                id -> table.findColumnById(id)
                        .map(ValueCodec::encodeInitialValue)
                        .orElse(new byte[] {Fields.NULL}));
        parsedOffsets = new int[fieldCount + 1];
        offsets = parsedOffsets;
    }

    /** Adopts a complete row whose {@code fieldOffsets} are known. */
    void setRow(byte[] row, int[] fieldOffsets) {
        // A reference store has a write barrier, and a scan passes the same arrays for all rows.
        if (bytes != row) {
            bytes = row;
        }
        if (offsets != fieldOffsets) {
            offsets = fieldOffsets;
        }
    }

    void setRow(byte[] row, int offset, int length) {
        setRow(row, parsedOffsets);
        int position = offset;
        for (int id = 0; id < initialFields.length; id++) {
            if (position >= offset + length) {
                completeRow(row, offset, length, id);
                return;
            }
            offsets[id] = position;
            position = Fields.skipField(row, position);
        }
        offsets[initialFields.length] = position;
    }

    void releaseRow() {
        completedRow = new ByteWriter(0);
        bytes = completedRow.array();
    }

    /** Parses a copy of a row that predates some columns, extended with their initial values. */
    private void completeRow(byte[] row, int offset, int length, int storedFieldCount) {
        completedRow.reset();
        completedRow.writeBytes(row, offset, length);
        for (int id = storedFieldCount; id < initialFields.length; id++) {
            completedRow.writeBytes(initialFields[id]);
        }
        setRow(completedRow.array(), 0, completedRow.length());
    }

    byte[] getBytes() {
        return bytes;
    }

    /** Returns the offset of the field of {@code columnId}, which is also the end of the field before it. */
    int getOffset(int columnId) {
        return offsets[columnId];
    }

    /** Appends the fields from {@code firstId} up to, but excluding, {@code endId}. */
    void copyFields(int firstId, int endId, ByteWriter output) {
        output.writeBytes(bytes, offsets[firstId], offsets[endId] - offsets[firstId]);
    }

    @Nullable
    Object readValue(Column column) {
        return ValueCodec.readField(column, bytes, offsets[column.id()]);
    }
}
