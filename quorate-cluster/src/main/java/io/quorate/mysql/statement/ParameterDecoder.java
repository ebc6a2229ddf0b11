package io.quorate.mysql.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.PayloadReader;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.ValueRange;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the parameters of one prepared statement. It keeps what the protocol carries over between commands: the
 * types of the previous execution, and the values from COM_STMT_SEND_LONG_DATA. Not thread-safe.
 */
public final class ParameterDecoder {
    private static final int UNSIGNED_FLAG = 0x80;
    private static final int MAX_DECIMAL_TEXT_LENGTH = 400;
    private static final int DATE_TIME_LENGTH = 11;

    private final int parameterCount;
    private final Map<Integer, ByteWriter> longData = new HashMap<>();

    /** A type code and a flag byte for each parameter; empty before the first execution. */
    private byte[] types;

    public ParameterDecoder(int parameterCount, byte[] types) {
        this.parameterCount = parameterCount;
        this.types = types;
    }

    /** Returns the current types, as the same array for as long as they do not change. */
    public byte[] getTypes() {
        return types;
    }

    public void appendLongData(int parameterIndex, byte[] bytes) {
        if (parameterIndex >= parameterCount) {
            throw createArgumentError(
                    "long data for index=%d, parameter count=%d".formatted(parameterIndex, parameterCount));
        }
        longData.computeIfAbsent(parameterIndex, _ -> new ByteWriter()).writeBytes(bytes);
    }

    public void clearLongData() {
        longData.clear();
    }

    /** Reads the part of COM_STMT_EXECUTE that follows the iteration count. */
    public @Nullable Object[] readParameters(PayloadReader reader, CharacterSet clientCharset) {
        @Nullable Object[] values = new Object[parameterCount];
        if (parameterCount == 0) {
            return values;
        }
        byte[] nullBitmap = reader.readBytes(Math.ceilDiv(parameterCount, Byte.SIZE));
        readTypes(reader);
        for (int index = 0; index < parameterCount; index++) {
            boolean isNull = (nullBitmap[index / Byte.SIZE] & (1 << (index % Byte.SIZE))) != 0;
            // Connector/J sends no types for as long as all values are NULL.
            if (types.length == 0 && !isNull) {
                throw createArgumentError("the first execution has no parameter types");
            }
            int type = types.length == 0 ? FieldType.NULL : types[2 * index] & 0xFF;
            ByteWriter sentEarlier = longData.get(index);
            if (sentEarlier != null) {
                values[index] = decodeString(sentEarlier.toByteArray(), type, clientCharset);
            } else if (!isNull && type != FieldType.NULL) {
                values[index] = readValue(reader, type, (types[2 * index + 1] & UNSIGNED_FLAG) != 0, clientCharset);
            }
        }
        return values;
    }

    private void readTypes(PayloadReader reader) {
        if (reader.readByte() != 0) {
            byte[] sentTypes = reader.readBytes(2L * parameterCount);
            if (!Arrays.equals(types, sentTypes)) {
                types = sentTypes;
            }
        }
    }

    private static Object readValue(PayloadReader reader, int type, boolean unsigned, CharacterSet clientCharset) {
        return switch (type) {
            case FieldType.TINY -> readInteger(reader, Byte.BYTES, unsigned);
            case FieldType.SHORT, FieldType.YEAR -> readInteger(reader, Short.BYTES, unsigned);
            case FieldType.LONG, FieldType.INT24 -> readInteger(reader, Integer.BYTES, unsigned);
            case FieldType.LONGLONG -> readInteger(reader, Long.BYTES, unsigned);
            case FieldType.FLOAT -> requireFinite(Float.intBitsToFloat(reader.readInt()));
            case FieldType.DOUBLE -> requireFinite(Double.longBitsToDouble(reader.readInteger(Double.BYTES)));
            case FieldType.DECIMAL, FieldType.NEWDECIMAL -> decodeDecimal(reader.readLengthEncodedBytes());
            case FieldType.DATE ->
                readDateTime(readZeroPadded(reader, DATE_TIME_LENGTH)).toLocalDate();
            case FieldType.DATETIME, FieldType.TIMESTAMP -> decodeDateTime(reader.readBytes(reader.readByte()));
            case FieldType.TIME -> readTime(reader);
            default -> decodeString(reader.readLengthEncodedBytes(), type, clientCharset);
        };
    }

    private static Number readInteger(PayloadReader reader, int byteCount, boolean unsigned) {
        long bits = reader.readInteger(byteCount);
        if (unsigned && bits < 0) {
            return new BigInteger(Long.toUnsignedString(bits));
        }
        int extensionBits = unsigned ? 0 : Long.SIZE - Byte.SIZE * byteCount;
        return (bits << extensionBits) >> extensionBits;
    }

    private static Double requireFinite(double value) {
        if (!Double.isFinite(value)) {
            throw createArgumentError("floating-point value=" + value + " is not finite");
        }
        return value;
    }

    /** Bounds length and exponent, since the cost of arithmetic on a {@code BigDecimal} grows with both. */
    private static BigDecimal decodeDecimal(byte[] bytes) {
        try {
            BigDecimal value = bytes.length > MAX_DECIMAL_TEXT_LENGTH ? null : new BigDecimal(new String(bytes, UTF_8));
            if (value == null || Math.abs((long) value.scale()) > MAX_DECIMAL_TEXT_LENGTH) {
                throw createArgumentError("a DECIMAL parameter has more than " + MAX_DECIMAL_TEXT_LENGTH + " digits");
            }
            return value.scale() < 0 ? value.setScale(0) : value;
        } catch (NumberFormatException e) {
            throw createArgumentError("a DECIMAL parameter is not a number");
        }
    }

    /** Several drivers send byte arrays with a text type, so text that is not valid UTF-8 is a binary string. */
    private static Object decodeString(byte[] bytes, int type, CharacterSet clientCharset) {
        boolean isBinary = switch (type) {
            case FieldType.TINY_BLOB, FieldType.BLOB, FieldType.MEDIUM_BLOB, FieldType.LONG_BLOB, FieldType.BIT -> true;
            default -> clientCharset == CharacterSet.BINARY;
        };
        if (isBinary) {
            return new Binary(bytes);
        }
        Text text = clientCharset.decodeText(bytes);
        return text.isAscii() || ByteBufUtil.isText(Unpooled.wrappedBuffer(text.bytes()), UTF_8)
                ? text
                : new Binary(bytes);
    }

    /** Returns a value that ends with a time zone offset in minutes as the text of its literal. */
    private static Object decodeDateTime(byte[] bytes) {
        PayloadReader fields = new PayloadReader(Arrays.copyOf(bytes, DATE_TIME_LENGTH + Short.BYTES));
        LocalDateTime dateTime = readDateTime(fields);
        if (bytes.length <= DATE_TIME_LENGTH) {
            return dateTime;
        }
        short minutes = (short) fields.readShort();
        return Text.of(String.format(
                Locale.ROOT,
                "%s%s%02d:%02d",
                ValueFormat.format(
                        dateTime,
                        dateTime.get(ChronoField.MICRO_OF_SECOND) == 0 ? 0 : ColumnType.MAX_TEMPORAL_SCALE,
                        ZoneOffset.UTC),
                minutes < 0 ? "-" : "+",
                Math.abs(minutes / 60),
                Math.abs(minutes % 60)));
    }

    private static LocalDateTime readDateTime(PayloadReader fields) {
        try {
            LocalDate date = LocalDate.of(fields.readShort(), fields.readByte(), fields.readByte());
            ValueRange.of(0, 9999).checkValidValue(date.getYear(), ChronoField.YEAR);
            return date.atTime(fields.readByte(), fields.readByte(), fields.readByte())
                    .with(ChronoField.MICRO_OF_SECOND, fields.readInt());
        } catch (DateTimeException e) {
            throw new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, "Incorrect datetime value: " + e.getMessage());
        }
    }

    private static Duration readTime(PayloadReader reader) {
        PayloadReader fields = readZeroPadded(reader, 12);
        boolean negative = fields.readByte() != 0;
        Duration magnitude = Duration.ofDays(fields.readInteger(Integer.BYTES))
                .plusHours(fields.readByte())
                .plusMinutes(fields.readByte())
                .plusSeconds(fields.readByte())
                .plus(fields.readInteger(Integer.BYTES), ChronoUnit.MICROS);
        if (magnitude.toHours() > 838) {
            throw new SqlException(
                    ErrorCode.TRUNCATED_INCORRECT_VALUE, "Incorrect time value: hours=" + magnitude.toHours());
        }
        return negative ? magnitude.negated() : magnitude;
    }

    /** Reads a temporal value, whose trailing zero fields the client may omit. */
    private static PayloadReader readZeroPadded(PayloadReader reader, int fullLength) {
        return new PayloadReader(Arrays.copyOf(reader.readBytes(reader.readByte()), fullLength));
    }

    private static SqlException createArgumentError(String cause) {
        return new SqlException(ErrorCode.INVALID_ARGUMENTS, "Incorrect arguments to COM_STMT_EXECUTE: " + cause);
    }
}
