package io.quorate.mysql.statement;

import io.quorate.mysql.PacketWriter;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.BitAndYearValues;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes result sets of one shape. Immutable; the column definitions are encoded once and reused. */
public final class ResultSetEncoder {
    private static final int NULL_MARKER = 0xFB;
    private static final int NULL_BITMAP_OFFSET = 2;
    private static final int NANOS_PER_MICRO = 1_000;

    private final ColumnType[] types;
    private final CharacterSet[] valueCharsets;
    private final List<byte[]> definitionPayloads;

    /** A binary {@code resultsCharset} leaves each column in its own character set. */
    public ResultSetEncoder(List<ColumnDefinition> columns, CharacterSet resultsCharset) {
        types = columns.stream().map(ColumnDefinition::type).toArray(ColumnType[]::new);
        valueCharsets = columns.stream()
                .map(column -> column.getValueCharset(resultsCharset))
                .toArray(CharacterSet[]::new);
        PacketWriter scratch = new PacketWriter();
        definitionPayloads = columns.stream()
                .map(column -> column.writePayload(scratch, resultsCharset).drainBytes())
                .toList();
    }

    public void writeColumnCount(PacketWriter out) {
        out.beginPacket().writeLengthEncodedInteger(types.length).endPacket();
    }

    public void writeDefinitions(PacketWriter out) {
        for (byte[] payload : definitionPayloads) {
            out.beginPacket().writeBytes(payload).endPacket();
        }
    }

    /** Appends the payload of a row of COM_QUERY. */
    public void writeTextRow(PacketWriter out, @Nullable Object[] values, ZoneId zone) {
        for (int index = 0; index < types.length; index++) {
            Object value = values[index];
            if (value == null) {
                out.writeByte(NULL_MARKER);
            } else {
                writeText(out, index, value, zone);
            }
        }
    }

    /** Appends the payload of a row of COM_STMT_EXECUTE. */
    public void writeBinaryRow(PacketWriter out, @Nullable Object[] values, ZoneId zone) {
        byte[] nullBitmap = new byte[Math.ceilDiv(types.length + NULL_BITMAP_OFFSET, Byte.SIZE)];
        for (int index = 0; index < types.length; index++) {
            if (values[index] == null) {
                int bit = index + NULL_BITMAP_OFFSET;
                nullBitmap[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        out.writeByte(0).writeBytes(nullBitmap);
        for (int index = 0; index < types.length; index++) {
            Object value = values[index];
            if (value != null) {
                writeBinary(out, index, value, zone);
            }
        }
    }

    private void writeText(PacketWriter out, int index, Object value, ZoneId zone) {
        byte[] bytes = switch (value) {
            case Text text -> valueCharsets[index].encodeText(text);
            case EnumValue enumValue -> valueCharsets[index].encodeText(enumValue.label());
            case Number number when types[index].kind().isBitOrYear() -> BitAndYearValues.toBytes(number, types[index]);
            default -> ValueFormat.toBytes(value, types[index].scale(), zone);
        };
        out.writeLengthEncodedBytes(bytes);
    }

    private void writeBinary(PacketWriter out, int index, Object value, ZoneId zone) {
        TypeKind kind = types[index].kind();
        switch (kind == TypeKind.BIT ? TypeKind.Family.BINARY : kind.getFamily()) {
            case INTEGER ->
                out.writeInteger(
                        ((Number) value).longValue(), kind == TypeKind.MEDIUMINT ? Integer.BYTES : kind.getByteWidth());
            case FLOAT -> out.writeInt(Float.floatToIntBits(((Number) value).floatValue()));
            case DOUBLE -> out.writeInteger(Double.doubleToLongBits(((Number) value).doubleValue()), Double.BYTES);
            case DATE -> writeDateTime(out, ((LocalDate) value).atStartOfDay());
            case DATETIME -> writeDateTime(out, (LocalDateTime) value);
            case TIMESTAMP -> writeDateTime(out, LocalDateTime.ofInstant((Instant) value, zone));
            case TIME -> writeTime(out, (Duration) value);
            case DECIMAL, TEXT, BINARY, ENUM, JSON -> writeText(out, index, value, zone);
        }
    }

    /** Omits trailing zero fields as MySQL does, since some clients format only the fields that are present. */
    private static void writeDateTime(PacketWriter out, LocalDateTime value) {
        int microseconds = value.get(ChronoField.MICRO_OF_SECOND);
        boolean hasTime = !value.toLocalTime().equals(LocalTime.MIDNIGHT);
        out.writeByte(4 + (hasTime ? 3 : 0) + (microseconds != 0 ? Integer.BYTES : 0));
        out.writeShort(value.getYear()).writeByte(value.getMonthValue()).writeByte(value.getDayOfMonth());
        if (hasTime) {
            out.writeByte(value.getHour()).writeByte(value.getMinute()).writeByte(value.getSecond());
        }
        if (microseconds != 0) {
            out.writeInt(microseconds);
        }
    }

    private static void writeTime(PacketWriter out, Duration value) {
        if (value.isZero()) {
            out.writeByte(0);
            return;
        }
        Duration magnitude = value.abs();
        int microseconds = magnitude.toNanosPart() / NANOS_PER_MICRO;
        out.writeByte(microseconds != 0 ? 12 : 8).writeByte(value.isNegative() ? 1 : 0);
        out.writeInt((int) magnitude.toDays()).writeByte(magnitude.toHoursPart());
        out.writeByte(magnitude.toMinutesPart()).writeByte(magnitude.toSecondsPart());
        if (microseconds != 0) {
            out.writeInt(microseconds);
        }
    }
}
