package io.quorate.mysql.statement;

import io.quorate.mysql.PacketWriter;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.List;

/**
 * The metadata of a result column or a parameter. Names that do not apply are empty.
 *
 * @param flags the flags that do not follow from {@code type}
 */
public record ColumnDefinition(
        String database,
        String tableAlias,
        String table,
        String name,
        String originalName,
        ColumnType type,
        int flags) {
    public static final int NOT_NULL = 1;
    public static final int PRIMARY_KEY = 1 << 1;
    public static final int UNIQUE_KEY = 1 << 2;
    public static final int MULTIPLE_KEY = 1 << 3;
    public static final int AUTO_INCREMENT = 1 << 9;

    /** Parameter types are not inferred: each execution states its own. */
    public static final ColumnDefinition PARAMETER = ofExpression("?", ColumnType.of(TypeKind.VARBINARY), 0);

    private static final int BLOB = 1 << 4;
    private static final int UNSIGNED = 1 << 5;
    private static final int ZEROFILL = 1 << 6;
    private static final int BINARY = 1 << 7;
    private static final int ENUM = 1 << 8;
    private static final int SET = 1 << 11;
    private static final int FIXED_FIELD_BYTES = 12;
    private static final int VARIABLE_SCALE = 31;
    private static final long MAX_LENGTH = 0xFFFF_FFFFL;

    /** Drivers choose a value's class by this type, so the narrow type that YEAR has within expressions is not sent. */
    public ColumnDefinition {
        type = type.equals(ColumnType.COMPUTED_YEAR) ? ColumnType.BIGINT : type;
    }

    public static ColumnDefinition ofExpression(String name, ColumnType type, int flags) {
        return new ColumnDefinition("", "", "", name, "", type, flags);
    }

    /** Returns the character set of this column's values, given {@code character_set_results}. */
    CharacterSet getValueCharset(CharacterSet resultsCharset) {
        return (type.hasCollation() || type.kind() == TypeKind.JSON) && resultsCharset != CharacterSet.BINARY
                ? resultsCharset
                : type.collation().getCharacterSet();
    }

    /** Appends the payload of a column definition packet. A binary {@code resultsCharset} means no conversion. */
    public PacketWriter writePayload(PacketWriter out, CharacterSet resultsCharset) {
        for (String text : List.of("def", database, tableAlias, table, name, originalName)) {
            out.writeLengthEncodedBytes(resultsCharset.encodeText(Text.of(text)));
        }
        long length = Math.min(computeDisplayLength(getValueCharset(resultsCharset)), MAX_LENGTH);
        out.writeByte(FIXED_FIELD_BYTES)
                .writeShort(getCollation(resultsCharset).getId())
                .writeInt((int) length);
        out.writeByte(type.equals(ColumnType.NULL) ? FieldType.NULL : FieldType.fromKind(type.kind()))
                .writeShort(flags | computeTypeFlags());
        return out.writeByte(type.kind().isFloatingPoint() ? VARIABLE_SCALE : type.scale())
                .writeShort(0);
    }

    private Collation getCollation(CharacterSet resultsCharset) {
        boolean isJsonExpression = type.kind() == TypeKind.JSON && table.isEmpty();
        if (!type.hasCollation() && !isJsonExpression) {
            return Collation.BINARY;
        }
        return resultsCharset == CharacterSet.BINARY ? type.collation() : resultsCharset.getDefaultCollation();
    }

    private int computeTypeFlags() {
        boolean isBinary =
                type.kind().isNumeric() ? table.isEmpty() : !type.collation().isCaseInsensitive();
        return (type.kind().isLargeObject() ? BLOB : 0)
                | (type.kind() == TypeKind.YEAR ? ZEROFILL : 0)
                | (type.unsigned() ? UNSIGNED : 0)
                | (isBinary ? BINARY : 0)
                | (type.kind() == TypeKind.ENUM ? ENUM : 0)
                | (type.kind() == TypeKind.SET ? SET : 0);
    }

    private long computeDisplayLength(CharacterSet valueCharset) {
        long signLength = type.unsigned() ? 0 : 1;
        long fractionLength = type.scale() == 0 ? 0 : type.scale() + 1;
        long characterBytes = valueCharset.getMaxBytesPerCharacter();
        return switch (type.kind().getFamily()) {
            case INTEGER -> type.equals(ColumnType.BOOLEAN) ? 1 : type.getPrecision() + signLength;
            case DECIMAL -> type.length() + signLength + (type.scale() == 0 ? 0 : 1);
            case FLOAT, DOUBLE -> type.getPrecision();
            case TEXT -> (type.kind().isLargeObject() ? type.getMaxByteLength() : type.length()) * characterBytes;
            case BINARY, JSON -> type.getMaxByteLength();
            case DATE -> "YYYY-MM-DD".length();
            case TIME -> "-hhh:mm:ss".length() + fractionLength;
            case DATETIME, TIMESTAMP -> "YYYY-MM-DD hh:mm:ss".length() + fractionLength;
            case ENUM -> type.getMaxLabelLength() * characterBytes;
        };
    }
}
