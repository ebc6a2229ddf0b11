package io.quorate.schema.codec;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a value of a column type and its {@linkplain Fields field}. Everything but strings and JSON is an
 * integer: the unscaled value, the ordered bits of a double, epoch days, microseconds, the ENUM index, or the bits of a SET.
 */
public final class ValueCodec {
    /** The integer that stands for the double -0.0, which a key must not distinguish from 0.0. */
    static final long NEGATIVE_ZERO = toOrderedBits(Double.doubleToLongBits(-0.0));

    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int NANOS_PER_MICRO = 1_000;

    private ValueCodec() {}

    /** Appends {@code value}, which must already have been coerced to {@code type}. */
    public static void writeValue(ColumnType type, @Nullable Object value, ByteWriter output) {
        switch (value) {
            case null -> output.writeByte(Fields.NULL);
            case Long number -> Fields.writeLong(number, output);
            case Text text -> Fields.writeString(text.bytes(), output);
            case BigDecimal number ->
                Fields.writeBigInteger(number.setScale(type.scale()).unscaledValue(), output);
            case Binary binary -> Fields.writeString(binary.bytes(), output);
            case BigInteger number -> Fields.writeBigInteger(number, output);
            default -> Fields.writeLong(toLong(value), output);
        }
    }

    /** Like {@link #writeValue}, for a field of a row. */
    static void writeField(Column column, @Nullable Object value, ByteWriter output) {
        if (column.addedScale() == 0 || value == null) {
            writeValue(column.type(), value, output);
        } else {
            RescaledDecimals.writeValue(column, (BigDecimal) value, output);
        }
    }

    /** Reads a field of a row. */
    public static @Nullable Object readField(Column column, byte[] bytes, int offset) {
        return column.addedScale() == 0 || bytes[offset] == Fields.NULL
                ? readValue(column.type(), bytes, offset)
                : RescaledDecimals.readValue(column, bytes, offset);
    }

    /** Returns the field that a row lacks if it was written before {@code column} was added. */
    public static byte[] encodeInitialValue(Column column) {
        ByteWriter output = new ByteWriter(16);
        writeField(column, column.initialValue(), output);
        return output.toByteArray();
    }

    public static @Nullable Object readValue(ColumnType type, ByteReader input) {
        int size = Fields.skipField(input.array(), input.position()) - input.position();
        return readValue(type, input.array(), input.skip(size));
    }

    static @Nullable Object readValue(ColumnType type, byte[] bytes, int offset) {
        if (bytes[offset] == Fields.NULL) {
            return null;
        }
        if (Fields.isLong(bytes, offset)) {
            return fromLong(type, Fields.readLong(bytes, offset));
        }
        return switch (type.kind().getFamily()) {
            case INTEGER -> Fields.readBigInteger(bytes, offset);
            case DECIMAL -> new BigDecimal(Fields.readBigInteger(bytes, offset), type.scale());
            case BINARY -> new Binary(Fields.readString(bytes, offset));
            default -> new Text(Fields.readString(bytes, offset));
        };
    }

    private static long toLong(Object value) {
        return switch (value) {
            case LocalDateTime dateTime -> toEpochMicros(dateTime.toInstant(ZoneOffset.UTC));
            case Instant instant -> toEpochMicros(instant);
            case LocalDate date -> date.toEpochDay();
            case Duration time -> time.toNanos() / NANOS_PER_MICRO;
            case EnumValue enumValue -> enumValue.index();
            case Double number -> toOrderedBits(Double.doubleToLongBits(number));
            case Float number -> toOrderedBits(Double.doubleToLongBits(number));
            default ->
                throw new IllegalArgumentException(
                        "not a SQL value: class=" + value.getClass().getName());
        };
    }

    private static Object fromLong(ColumnType type, long value) {
        return switch (type.kind().getFamily()) {
            case INTEGER -> value;
            case DECIMAL -> BigDecimal.valueOf(value, type.scale());
            case FLOAT -> (float) Double.longBitsToDouble(toOrderedBits(value));
            case DOUBLE -> Double.longBitsToDouble(toOrderedBits(value));
            case DATE -> LocalDate.ofEpochDay(value);
            case TIME -> Duration.ofNanos(value * NANOS_PER_MICRO);
            case DATETIME ->
                LocalDateTime.ofEpochSecond(
                        Math.floorDiv(value, MICROS_PER_SECOND),
                        (int) Math.floorMod(value, MICROS_PER_SECOND) * NANOS_PER_MICRO,
                        ZoneOffset.UTC);
            case TIMESTAMP -> Instant.EPOCH.plus(value, ChronoUnit.MICROS);
            case ENUM -> EnumValue.of(type, value);
            case TEXT, BINARY, JSON ->
                throw new IllegalArgumentException("integer field in a column of type " + type.toSql());
        };
    }

    private static long toEpochMicros(Instant instant) {
        return instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / NANOS_PER_MICRO;
    }

    /** Maps IEEE 754 bits to an integer with the same order. The mapping is its own inverse. */
    private static long toOrderedBits(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }
}
