package io.quorate.node.binlog;

import io.quorate.base.ByteWriter;
import io.quorate.mysql.PacketWriter;
import io.quorate.node.changes.RowChanges;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.RowCodec;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes the declared columns of the rows of one layout. Not thread-safe. */
final class TableEncoder {
    private static final int LAYOUT_VERSION_BITS = 22;
    private static final int TABLE_ID_BITS = 24;
    private static final int EXTRA_HEADER_BYTES = 2;

    private final long tableNumber;
    private final byte[] tableMap;
    private final ColumnType[] types;
    private final byte[] includedColumns;
    private final RowCodec codec;
    private final IndexKeyEncoder keys;
    private final int[] uniqueIndexNumbers;
    private final boolean isKeyless;
    private final ByteWriter key = new ByteWriter();

    TableEncoder(RowChanges.Table table) {
        TableDefinition definition = table.definition();
        // Some clients cache a table map under its number, so each layout gets another one.
        tableNumber = (table.layout().layoutVersion() % (1 << LAYOUT_VERSION_BITS) + 1) << TABLE_ID_BITS
                | table.layout().tableId() % (1 << TABLE_ID_BITS);
        tableMap = TableMap.encodeBody(tableNumber, definition);
        types = definition.declaredColumns().stream().map(Column::type).toArray(ColumnType[]::new);
        includedColumns = TableMap.encodeBitmap(types.length, _ -> true);
        codec = new RowCodec(definition);
        isKeyless = RowIdColumn.isIn(definition);
        keys = new IndexKeyEncoder(definition);
        uniqueIndexNumbers = IntStream.range(1, definition.indexes().size())
                .filter(number -> definition.indexes().get(number).unique())
                .toArray();
    }

    byte[] getTableMap() {
        return tableMap;
    }

    /** Appends the part of a row event that precedes its images, with no flags. */
    void writeRowsHeader(Event.Type type, PacketWriter out) {
        out.writeInteger(tableNumber, TableMap.TABLE_NUMBER_BYTES).writeShort(0).writeShort(EXTRA_HEADER_BYTES);
        out.writeLengthEncodedInteger(types.length).writeBytes(includedColumns);
        if (type == Event.Type.UPDATE_ROWS) {
            out.writeBytes(includedColumns);
        }
    }

    @Nullable
    Object[] decodeRow(byte[] image) {
        return codec.decodeRow(image);
    }

    boolean haveSameDeclaredValues(@Nullable Object[] first, @Nullable Object[] second) {
        return Arrays.equals(first, 0, types.length, second, 0, types.length);
    }

    void writeImage(@Nullable Object[] values, PacketWriter out) {
        out.writeBytes(TableMap.encodeBitmap(types.length, position -> values[position] == null));
        for (int position = 0; position < types.length; position++) {
            Object value = values[position];
            if (value != null) {
                ValueEncoder.writeValue(types[position], value, out);
            }
        }
    }

    boolean hasUniqueSecondaryIndex() {
        return uniqueIndexNumbers.length > 0;
    }

    /** Without a key, MySQL updates the rows of an event in the order of its scan, in which a unique value may not be free yet. */
    boolean hasUnorderedUpdates() {
        return isKeyless && hasUniqueSecondaryIndex();
    }

    /** Returns a hash of each unique secondary key that {@code image} has and {@code otherImage} lacks. */
    int[] hashExclusiveKeys(byte @Nullable [] image, byte @Nullable [] otherImage) {
        if (image == null) {
            return new int[0];
        }
        return Arrays.stream(uniqueIndexNumbers)
                .mapMulti((indexNumber, hashes) -> {
                    byte[] uniqueKey = encodeUniqueKey(image, indexNumber);
                    if (uniqueKey != null
                            && (otherImage == null
                                    || !Arrays.equals(uniqueKey, encodeUniqueKey(otherImage, indexNumber)))) {
                        CRC32C checksum = new CRC32C();
                        checksum.update(uniqueKey);
                        hashes.accept((int) checksum.getValue() + 31 * (Long.hashCode(tableNumber) * 31 + indexNumber));
                    }
                })
                .toArray();
    }

    private byte @Nullable [] encodeUniqueKey(byte[] image, int indexNumber) {
        keys.setRow(image, 0, image.length);
        key.reset();
        int length = keys.appendKey(indexNumber, key);
        keys.releaseRow();
        return length == IndexKeyEncoder.HAS_NULL ? null : Arrays.copyOf(key.array(), length);
    }
}
