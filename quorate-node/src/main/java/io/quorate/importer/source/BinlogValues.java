package io.quorate.importer.source;

import com.github.shyiko.mysql.binlog.event.deserialization.AbstractRowsEventDataDeserializer;
import io.quorate.base.ByteReader;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.Arrays;

/**
 * Decodes the values of row events. The library's decoders lose the sign of a TIME, the YEAR 0000 and zero dates, and do
 * not know whether an integer is unsigned.
 */
final class BinlogValues {
    private static final int DIGITS_PER_DECIMAL_WORD = 9;
    private static final int NANOS_PER_MICRO = 1_000;
    /** The microseconds in one unit of a fraction of 0 to 3 bytes. */
    private static final int[] FRACTION_UNITS = {0, 10_000, 100, 1};

    private BinlogValues() {}

    static Object readValue(ByteReader input, ColumnType type, boolean jsonAsText) {
        int width = type.kind().getByteWidth();
        int fractionBytes = (type.scale() + 1) / 2;
        return switch (type.kind()) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
                SourceValues.createNumber(
                        type, type.unsigned() ? readUnsigned(input, width) : readSigned(input, width));
            case BIT -> SourceValues.createNumber(type, readBigEndian(input, Math.ceilDiv(type.length(), Byte.SIZE)));
            case YEAR -> {
                long offset = input.readByte();
                yield offset == 0 ? 0 : 1900 + offset;
            }
            case ENUM ->
                EnumValue.of(type, readUnsigned(input, type.enumValues().size() < 256 ? 1 : 2));
            case SET -> {
                int byteCount = Math.ceilDiv(type.enumValues().size(), Byte.SIZE);
                yield EnumValue.of(type, readUnsigned(input, byteCount > Integer.BYTES ? Long.BYTES : byteCount));
            }
            case DECIMAL -> readDecimal(input, type.length(), type.scale());
            case FLOAT -> Float.intBitsToFloat((int) readUnsigned(input, width));
            case DOUBLE -> Double.longBitsToDouble(readUnsigned(input, width));
            case CHAR, VARCHAR, TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT ->
                SourceValues.createText(type, readString(input, type));
            // The binary log omits the padding.
            case BINARY -> new Binary(Arrays.copyOf(readString(input, type), type.length()));
            case VARBINARY, TINYBLOB, BLOB, MEDIUMBLOB, LONGBLOB -> new Binary(readString(input, type));
            case JSON -> BinaryJson.formatDocument(readString(input, type), jsonAsText);
            case DATE -> {
                int packed = (int) readUnsigned(input, width);
                yield SourceValues.createDate(packed >> 9, (packed >> 5) & 15, packed & 31);
            }
            case TIME -> unpackTime(readOffsetBinary(input, width + fractionBytes), fractionBytes);
            case DATETIME -> unpackDateTime(readOffsetBinary(input, width + fractionBytes), fractionBytes);
            case TIMESTAMP -> {
                long seconds = readBigEndian(input, width);
                if (seconds == 0) {
                    throw new IllegalArgumentException("0000-00-00 is not a valid date");
                }
                yield Instant.ofEpochSecond(seconds, extractNanos(readBigEndian(input, fractionBytes), fractionBytes));
            }
        };
    }

    static BigDecimal readDecimal(ByteReader input, int precision, int scale) {
        byte[] digits = input.readBytes(countDecimalBytes(precision - scale) + countDecimalBytes(scale));
        return AbstractRowsEventDataDeserializer.asBigDecimal(precision, scale, digits)
                .setScale(scale);
    }

    private static int countDecimalBytes(int digitCount) {
        return digitCount / DIGITS_PER_DECIMAL_WORD * Integer.BYTES + (digitCount % DIGITS_PER_DECIMAL_WORD + 1) / 2;
    }

    /** The magnitude of {@code packed} is the hours, 6 bits each of minutes and seconds, and the fraction. */
    static Duration unpackTime(long packed, int fractionBytes) {
        long fields = Math.abs(packed) >> (Byte.SIZE * fractionBytes);
        long seconds = (fields >> 12) * 3600 + ((fields >> 6) & 63) * 60 + (fields & 63);
        Duration time = Duration.ofSeconds(seconds, extractNanos(Math.abs(packed), fractionBytes));
        return packed < 0 ? time.negated() : time;
    }

    /** {@code packed} is year * 13 + month, 5 bits of the day, and a packed time with 5 bits of hours. */
    static LocalDateTime unpackDateTime(long packed, int fractionBytes) {
        int timeBits = 17 + Byte.SIZE * fractionBytes;
        int date = (int) (packed >> timeBits);
        return SourceValues.createDate((date >> 5) / 13, (date >> 5) % 13, date & 31)
                .atStartOfDay()
                .plus(unpackTime(packed & ((1L << timeBits) - 1), fractionBytes));
    }

    private static long extractNanos(long packed, int fractionBytes) {
        return (packed & ((1L << (Byte.SIZE * fractionBytes)) - 1)) * FRACTION_UNITS[fractionBytes] * NANOS_PER_MICRO;
    }

    private static byte[] readString(ByteReader input, ColumnType type) {
        int lengthBytes =
                type.kind().isLargeObject() ? type.kind().getByteWidth() : type.getMaxByteLength() < 256 ? 1 : 2;
        return input.readBytes((int) readUnsigned(input, lengthBytes));
    }

    /** Reads a little-endian integer. */
    static long readUnsigned(ByteReader input, int byteCount) {
        return Long.reverseBytes(readBigEndian(input, byteCount)) >>> (Long.SIZE - Byte.SIZE * byteCount);
    }

    static long readSigned(ByteReader input, int byteCount) {
        return Long.reverseBytes(readBigEndian(input, byteCount)) >> (Long.SIZE - Byte.SIZE * byteCount);
    }

    /** Reads a length-encoded integer of the MySQL protocol. */
    static long readPacked(ByteReader input) {
        int first = input.readByte();
        return switch (first) {
            case 0xFC -> readUnsigned(input, 2);
            case 0xFD -> readUnsigned(input, 3);
            case 0xFE -> readUnsigned(input, 8);
            default -> first;
        };
    }

    private static long readOffsetBinary(ByteReader input, int byteCount) {
        return readBigEndian(input, byteCount) - (1L << (Byte.SIZE * byteCount - 1));
    }

    private static long readBigEndian(ByteReader input, int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value = (value << Byte.SIZE) | input.readByte();
        }
        return value;
    }
}
