package io.quorate.schema.codec;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.ValueFormat;
import java.util.List;
import java.util.Objects;

/**
 * Builds the same keys as {@link KeyCodec} from encoded rows, without allocating. Not thread-safe.
 *
 * <p>An {@code indexNumber} is a position in {@link TableDefinition#indexes()}; 0 is the primary key.
 */
public final class IndexKeyEncoder {
    /** Returned in place of a prefix length if an index column is NULL, so the key cannot violate uniqueness. */
    public static final int HAS_NULL = -1;

    private final TableDefinition table;
    private final KeyPart[][] parts;
    private final int[][] columnIds;
    private final ParsedRow row;

    public IndexKeyEncoder(TableDefinition table) {
        this.table = table;
        List<IndexDefinition> indexes = table.indexes();
        parts = indexes.stream()
                .map(index -> KeyPart.streamParts(table, index).toArray(KeyPart[]::new))
                .toArray(KeyPart[][]::new);
        columnIds = indexes.stream()
                .map(index ->
                        index.columnIds().stream().mapToInt(Integer::intValue).toArray())
                .toArray(int[][]::new);
        List<Column> indexedColumns = indexes.stream()
                .flatMap(index -> table.getIndexColumns(index).stream())
                .toList();
        row = new ParsedRow(table, RowCodec.countFields(indexedColumns));
    }

    /** Parses the row for the following calls, until which its bytes must not change. */
    public void setRow(byte[] bytes, int offset, int length) {
        row.setRow(bytes, offset, length);
    }

    /** Appends the current row's stored key, and returns the length of its index columns or {@link #HAS_NULL}. */
    public int appendKey(int indexNumber, ByteWriter output) {
        int prefixLength = appendColumns(indexNumber, output);
        if (indexNumber != 0) {
            appendColumns(0, output);
        }
        return prefixLength;
    }

    private int appendColumns(int indexNumber, ByteWriter output) {
        KeyPart[] indexParts = parts[indexNumber];
        int[] ids = columnIds[indexNumber];
        byte[] bytes = row.getBytes();
        int keyStart = output.length();
        boolean hasNull = false;
        for (int i = 0; i < ids.length; i++) {
            int start = row.getOffset(ids[i]);
            hasNull |= bytes[start] == Fields.NULL;
            int end = row.getOffset(ids[i] + 1);
            if (indexParts[i].copiesFields()) {
                output.writeShortBytes(bytes, start, end - start);
            } else {
                indexParts[i].appendField(bytes, start, end, output);
            }
        }
        return hasNull ? HAS_NULL : output.length() - keyStart;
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
