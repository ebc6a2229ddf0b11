package io.quorate.node.binlog;

import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.statement.FieldType;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Encodes the body of the event that describes a table, with the metadata of {@code binlog_row_metadata=FULL}. */
final class TableMap {
    static final int TABLE_NUMBER_BYTES = 6;

    private static final int EXACT_BIT_LENGTH_FLAG = 1;
    private static final int STRING_TYPE = 254;
    private static final int ENUM_TYPE = 247;
    private static final int SET_TYPE = 248;

    // The codes of the optional fields.
    private static final int SIGNEDNESS = 1;
    private static final int COLUMN_COLLATIONS = 3;
    private static final int COLUMN_NAMES = 4;
    private static final int SET_LABELS = 5;
    private static final int ENUM_LABELS = 6;
    private static final int PRIMARY_KEY = 8;
    private static final int PRIMARY_KEY_WITH_PREFIXES = 9;
    private static final int LABEL_COLLATIONS = 11;
    private static final int VISIBILITY = 12;

    private final TableDefinition table;
    private final List<Column> columns;
    private final PacketWriter out = new PacketWriter();

    private TableMap(TableDefinition table) {
        this.table = table;
        columns = table.declaredColumns();
    }

    static byte[] encodeBody(long tableNumber, TableDefinition table) {
        TableMap map = new TableMap(table);
        map.writeRequiredFields(tableNumber);
        map.writeOptionalFields();
        return map.out.drainBytes();
    }

    /** Returns {@code bitCount} bits, the first of which is the lowest of its byte. */
    static byte[] encodeBitmap(int bitCount, IntPredicate isSet) {
        byte[] bitmap = new byte[Math.ceilDiv(bitCount, Byte.SIZE)];
        for (int bit = 0; bit < bitCount; bit++) {
            if (isSet.test(bit)) {
                bitmap[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        return bitmap;
    }

    private void writeRequiredFields(long tableNumber) {
        out.writeInteger(tableNumber, TABLE_NUMBER_BYTES).writeShort(EXACT_BIT_LENGTH_FLAG);
        out.writeLengthEncodedString(table.database()).writeByte(0);
        out.writeLengthEncodedString(table.name()).writeByte(0);
        out.writeLengthEncodedInteger(columns.size());
        PacketWriter parameters = new PacketWriter();
        for (Column column : columns) {
            out.writeByte(getTypeCode(column.type().kind()));
            writeTypeParameters(column.type(), parameters);
        }
        out.writeLengthEncodedBytes(parameters.drainBytes());
        out.writeBytes(
                encodeBitmap(columns.size(), position -> columns.get(position).nullable()));
    }

    /** These differ from the codes of result sets for VARCHAR and the types with fractional seconds. */
    private static int getTypeCode(TypeKind kind) {
        return switch (kind) {
            case VARCHAR, VARBINARY -> 15;
            case TIMESTAMP -> 17;
            case DATETIME -> 18;
            case TIME -> 19;
            default -> FieldType.fromKind(kind);
        };
    }

    private static void writeTypeParameters(ColumnType type, PacketWriter parameters) {
        switch (type.kind()) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR, DATE -> {}
            case BIT -> parameters.writeByte(type.length() % Byte.SIZE).writeByte(type.length() / Byte.SIZE);
            case DECIMAL -> parameters.writeByte(type.length()).writeByte(type.scale());
            case FLOAT, DOUBLE, TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT, TINYBLOB, BLOB, MEDIUMBLOB, LONGBLOB, JSON ->
                parameters.writeByte(type.kind().getByteWidth());
            case VARCHAR, VARBINARY -> parameters.writeShort((int) type.getMaxByteLength());
            case CHAR, BINARY -> {
                // Bits 8 and 9 of the length are in the type code.
                int byteCount = (int) type.getMaxByteLength();
                parameters.writeByte(STRING_TYPE ^ ((byteCount & 0x300) >> 4)).writeByte(byteCount);
            }
            case TIME, DATETIME, TIMESTAMP -> parameters.writeByte(type.scale());
            case ENUM, SET ->
                parameters
                        .writeByte(type.kind() == TypeKind.ENUM ? ENUM_TYPE : SET_TYPE)
                        .writeByte(ValueEncoder.getLabelIndexBytes(type));
        }
    }

    private void writeOptionalFields() {
        writeFlags(
                SIGNEDNESS,
                selectColumns(kind -> kind.isNumeric() && kind != TypeKind.BIT),
                column -> column.type().unsigned());
        writeField(COLUMN_COLLATIONS, selectColumns(TypeKind::isString), TableMap::writeCollation);
        writeField(COLUMN_NAMES, columns, (column, field) -> field.writeLengthEncodedString(column.name()));
        writeField(LABEL_COLLATIONS, selectColumns(TypeKind::isEnumOrSet), TableMap::writeCollation);
        writeField(SET_LABELS, selectColumns(TypeKind.SET::equals), TableMap::writeLabels);
        writeField(ENUM_LABELS, selectColumns(TypeKind.ENUM::equals), TableMap::writeLabels);
        IndexDefinition key = table.primaryKey();
        writeField(
                key.hasPrefixPart() ? PRIMARY_KEY_WITH_PREFIXES : PRIMARY_KEY,
                key.isHidden() ? List.of() : key.parts(),
                (part, field) -> {
                    field.writeLengthEncodedInteger(table.findColumnPositionById(part.columnId()));
                    if (key.hasPrefixPart()) {
                        field.writeLengthEncodedInteger(part.prefixLength());
                    }
                });
        writeFlags(VISIBILITY, columns, _ -> true);
    }

    private List<Column> selectColumns(Predicate<TypeKind> condition) {
        return columns.stream()
                .filter(column -> condition.test(column.type().kind()))
                .toList();
    }

    private <T> void writeField(int code, List<T> elements, BiConsumer<T, PacketWriter> elementWriter) {
        if (!elements.isEmpty()) {
            PacketWriter field = new PacketWriter();
            elements.forEach(element -> elementWriter.accept(element, field));
            out.writeByte(code).writeLengthEncodedBytes(field.drainBytes());
        }
    }

    /** In an optional field, the first bit is the highest of its byte. */
    private void writeFlags(int code, List<Column> selected, Predicate<Column> flag) {
        if (!selected.isEmpty()) {
            byte[] bitmap = encodeBitmap(selected.size(), position -> flag.test(selected.get(position)));
            out.writeByte(code).writeLengthEncodedInteger(bitmap.length);
            for (byte bits : bitmap) {
                out.writeByte(Integer.reverse(bits) >>> (Integer.SIZE - Byte.SIZE));
            }
        }
    }

    private static void writeCollation(Column column, PacketWriter field) {
        field.writeLengthEncodedInteger(column.type().collation().getId());
    }

    private static void writeLabels(Column column, PacketWriter field) {
        ColumnType type = column.type();
        field.writeLengthEncodedInteger(type.enumValues().size());
        type.enumValues()
                .forEach(label -> field.writeLengthEncodedBytes(
                        type.collation().getCharacterSet().encodeText(Text.of(label))));
    }
}
