package io.quorate.node.binlog;

import io.quorate.base.ByteWriter;
import io.quorate.mysql.PacketWriter;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** Writes values as MySQL's row events hold them. */
final class ValueEncoder {
    private static final int DIGITS_PER_GROUP = 9;
    private static final int[] BYTES_BY_DIGIT_COUNT = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
    private static final int YEAR_OFFSET = 1900;
    private static final long DATETIME_OFFSET = 1L << 39;
    private static final int NANOS_PER_MICRO = 1000;

    private ValueEncoder() {}

    static void writeValue(ColumnType type, Object value, PacketWriter out) {
        switch (type.kind()) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
                out.writeInteger(((Number) value).longValue(), type.kind().getByteWidth());
            case BIT -> writeBigEndian(((Number) value).longValue(), Math.ceilDiv(type.length(), Byte.SIZE), out);
            case YEAR -> out.writeByte(Math.max(0, ((Number) value).intValue() - YEAR_OFFSET));
            case DECIMAL -> out.writeBytes(encodeDecimal(type, (BigDecimal) value));
            case FLOAT -> out.writeInt(Float.floatToRawIntBits(((Number) value).floatValue()));
            case DOUBLE -> out.writeInteger(Double.doubleToRawLongBits(((Number) value).doubleValue()), Long.BYTES);
            case CHAR, VARCHAR, TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT ->
                writeString(type, type.collation().getCharacterSet().encodeText((Text) value), out);
            case BINARY, VARBINARY, TINYBLOB, BLOB, MEDIUMBLOB, LONGBLOB ->
                writeString(type, ((Binary) value).bytes(), out);
            case JSON -> writeString(type, JsonEncoder.encodeDocument((Text) value), out);
            case ENUM, SET -> out.writeInteger(((EnumValue) value).index(), getLabelIndexBytes(type));
            case DATE -> {
                LocalDate date = (LocalDate) value;
                out.writeInteger(date.getYear() << 9 | date.getMonthValue() << 5 | date.getDayOfMonth(), 3);
            }
            case TIME -> writeTime((Duration) value, type.scale(), out);
            case DATETIME -> writeDateTime((LocalDateTime) value, type.scale(), out);
            case TIMESTAMP -> {
                Instant instant = (Instant) value;
                writeBigEndian(instant.getEpochSecond(), Integer.BYTES, out);
                writeFraction(instant.getNano(), type.scale(), out);
            }
        }
    }

    /** Returns the size of a value of an ENUM or SET type. */
    static int getLabelIndexBytes(ColumnType type) {
        int labelCount = type.enumValues().size();
        if (type.kind() == TypeKind.ENUM) {
            return labelCount < 256 ? 1 : 2;
        }
        return labelCount > Integer.SIZE ? Long.BYTES : Math.ceilDiv(labelCount, Byte.SIZE);
    }

    private static void writeString(ColumnType type, byte[] bytes, PacketWriter out) {
        int lengthBytes =
                type.kind().isLargeObject() ? type.kind().getByteWidth() : type.getMaxByteLength() < 256 ? 1 : 2;
        out.writeInteger(bytes.length, lengthBytes).writeBytes(bytes);
    }

    private static void writeBigEndian(long value, int byteCount, PacketWriter out) {
        if (byteCount > 0) {
            out.writeInteger(Long.reverseBytes(value << (Long.SIZE - Byte.SIZE * byteCount)), byteCount);
        }
    }

    /** The magnitude is one fixed-point number, whose two's complement is stored with the sign bit inverted. */
    private static void writeTime(Duration time, int scale, PacketWriter out) {
        Duration magnitude = time.abs();
        int fractionBits = Byte.SIZE * getFractionBytes(scale);
        long packed =
                packTime(magnitude.toHours(), magnitude.toMinutesPart(), magnitude.toSecondsPart()) << fractionBits
                        | scaleFraction(magnitude.toNanosPart(), scale);
        writeBigEndian(
                (time.isNegative() ? -packed : packed) + (1L << (23 + fractionBits)), 3 + getFractionBytes(scale), out);
    }

    private static void writeDateTime(LocalDateTime time, int scale, PacketWriter out) {
        long date = (time.getYear() * 13L + time.getMonthValue()) << 5 | time.getDayOfMonth();
        writeBigEndian(
                DATETIME_OFFSET + (date << 17 | packTime(time.getHour(), time.getMinute(), time.getSecond())), 5, out);
        writeFraction(time.getNano(), scale, out);
    }

    private static long packTime(long hours, int minutes, int seconds) {
        return hours << 12 | (long) minutes << 6 | seconds;
    }

    private static void writeFraction(int nanos, int scale, PacketWriter out) {
        writeBigEndian(scaleFraction(nanos, scale), getFractionBytes(scale), out);
    }

    private static int getFractionBytes(int scale) {
        return Math.ceilDiv(scale, 2);
    }

    /** A fraction has two digits for each of its bytes. */
    private static int scaleFraction(int nanos, int scale) {
        return nanos / NANOS_PER_MICRO / Math.powExact(100, 3 - getFractionBytes(scale));
    }

    /** Groups of nine digits extend from the decimal point. A negative number has every bit inverted, and so has the sign. */
    static byte[] encodeDecimal(ColumnType type, BigDecimal value) {
        String significantDigits =
                value.setScale(type.scale()).unscaledValue().abs().toString();
        String digits = "0".repeat(type.length() - significantDigits.length()) + significantDigits;
        int leadingCount = (type.length() - type.scale()) % DIGITS_PER_GROUP;
        ByteWriter out = new ByteWriter(type.length() + Long.BYTES);
        for (int start = 0; start < digits.length(); ) {
            int end =
                    Math.min(digits.length(), start == 0 && leadingCount > 0 ? leadingCount : start + DIGITS_PER_GROUP);
            int group = Integer.parseInt(digits, start, end, 10);
            out.writeLowBytes(value.signum() < 0 ? ~group : group, BYTES_BY_DIGIT_COUNT[end - start]);
            start = end;
        }
        out.array()[0] ^= (byte) 0x80;
        return out.toByteArray();
    }
}
