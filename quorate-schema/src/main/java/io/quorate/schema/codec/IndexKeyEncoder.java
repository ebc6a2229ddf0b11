package io.quorate.schema.codec;

import static java.util.stream.Collectors.joining;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.ValueFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds the same keys as {@link KeyCodec} from encoded rows, without allocating. Not thread-safe.
 *
 * <p>An {@code indexNumber} is a position in {@link TableDefinition#indexes()}; 0 is the primary key.
 */
public final class IndexKeyEncoder {
    /** Returned in place of a prefix length if an index column is NULL, so the key cannot violate uniqueness. */
    public static final int HAS_NULL = -1;

    private static final int MAX_RETAINED_ROW_BYTES = 1024;

    private record KeyField(KeyPart part, int columnId, boolean isCopied, boolean isIndexColumn) {}

    private final TableDefinition table;
    private final KeyPart[][] parts;
    /** By index number, its columns and then those of the primary key. */
    private final KeyField[][] storedFields;

    private final ParsedRow row;

    public IndexKeyEncoder(TableDefinition table) {
        this.table = table;
        List<IndexDefinition> indexes = table.indexes();
        parts = indexes.stream()
                .map(index -> KeyPart.streamParts(table, index).toArray(KeyPart[]::new))
                .toArray(KeyPart[][]::new);
        storedFields = IntStream.range(0, parts.length)
                .mapToObj(this::listStoredFields)
                .toArray(KeyField[][]::new);
        List<Column> indexedColumns = indexes.stream()
                .flatMap(index -> table.getIndexColumns(index).stream())
                .toList();
        if (indexedColumns.stream().anyMatch(column -> column.addedScale() != 0)) {
            throw new IllegalArgumentException("an index has a column with an added scale: table=" + table.name());
        }
        row = new ParsedRow(table, RowCodec.countFields(indexedColumns));
    }

    /** Parses the row for the following calls, until which its bytes must not change. */
    public void setRow(byte[] bytes, int offset, int length) {
        row.setRow(bytes, offset, length);
    }

    /** Ends the use of the current row. An encoder that is kept for each table must not retain a large one. */
    public void releaseRow() {
        if (row.getBytes().length > MAX_RETAINED_ROW_BYTES) {
            row.releaseRow();
        }
    }

    void setRow(byte[] bytes, int[] fieldOffsets) {
        row.setRow(bytes, fieldOffsets);
    }

    /** Appends the current row's stored key, and returns the length of its index columns or {@link #HAS_NULL}. */
    public int appendKey(int indexNumber, ByteWriter output) {
        byte[] bytes = row.getBytes();
        int keyStart = output.length();
        int prefixEnd = keyStart;
        boolean hasNull = false;
        for (KeyField field : storedFields[indexNumber]) {
            int start = row.getOffset(field.columnId);
            int end = row.getOffset(field.columnId + 1);
            if (field.isCopied) {
                output.writeShortBytes(bytes, start, end - start);
            } else {
                field.part.appendField(bytes, start, end, output);
            }
            if (field.isIndexColumn) {
                hasNull |= bytes[start] == Fields.NULL;
                prefixEnd = output.length();
            }
        }
        return hasNull ? HAS_NULL : prefixEnd - keyStart;
    }

    private KeyField[] listStoredFields(int indexNumber) {
        return Stream.concat(
                        streamFields(indexNumber, true), indexNumber == 0 ? Stream.empty() : streamFields(0, false))
                .toArray(KeyField[]::new);
    }

    private Stream<KeyField> streamFields(int indexNumber, boolean isIndexColumn) {
        List<Integer> columnIds = table.indexes().get(indexNumber).columnIds();
        KeyPart[] indexParts = parts[indexNumber];
        return IntStream.range(0, indexParts.length)
                .mapToObj(i ->
                        new KeyField(indexParts[i], columnIds.get(i), indexParts[i].copiesFields(), isIndexColumn));
    }

    /** Returns the length of the index columns of a stored key, or {@link #HAS_NULL}. */
    public int getUniquePrefixLength(int indexNumber, byte[] key, int offset, int length) {
        int position = offset;
        for (KeyPart part : parts[indexNumber]) {
            if (part.isNull(key, position)) {
                return HAS_NULL;
            }
            position = part.skipPart(key, position);
        }
        return Objects.checkIndex(position - offset, length + 1);
    }

    /** Returns the length of the index columns of a stored key; in a secondary key, the primary key follows them. */
    public int getIndexColumnsLength(int indexNumber, byte[] key, int offset, int length) {
        int position = offset;
        for (KeyPart part : parts[indexNumber]) {
            position = part.skipPart(key, position);
        }
        return Objects.checkIndex(position - offset, length + 1);
    }

    /** Returns the current row's index values as MySQL prints them in a duplicate-entry error. */
    public String describeKey(int indexNumber) {
        return table.getIndexColumns(table.indexes().get(indexNumber)).stream()
                .map(column -> ValueFormat.describeValue(
                        row.readValue(column), column.type().scale()))
                .collect(joining("-"));
    }
}
