package io.quorate.node.binlog;

import io.quorate.base.ByteWriter;
import io.quorate.language.json.JsonValue;
import io.quorate.mysql.statement.FieldType;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Iterator;

/** Converts a JSON document to MySQL's binary form. A container has offsets of two bytes if they suffice, and otherwise of four. */
final class JsonEncoder {
    private static final int SMALL_OBJECT = 0;
    private static final int SMALL_ARRAY = 2;
    private static final int LITERAL = 4;
    private static final int INT16 = 5;
    private static final int INT32 = 7;
    private static final int INT64 = 9;
    private static final int UINT64 = 10;
    private static final int DOUBLE = 11;
    private static final int STRING = 12;
    private static final int OPAQUE = 15;

    /** Added to the type of a container that has offsets of four bytes. */
    private static final int LARGE = 1;

    private static final int MAX_EXACT_DIGIT_COUNT = 18;
    private static final int TOO_LARGE = -1;
    private static final int MAX_SMALL_BYTES = 0xFFFF;

    private final ByteWriter out = new ByteWriter();

    private JsonEncoder() {}

    static byte[] encodeDocument(Text document) {
        JsonEncoder encoder = new JsonEncoder();
        encoder.out.reserve(1);
        int type = encoder.writeValue(JsonValue.of(document), true);
        encoder.setInteger(0, type, 1);
        return encoder.out.toByteArray();
    }

    /** Appends {@code value} and returns its type, or {@link #TOO_LARGE} if it is a large container and may not be. */
    private int writeValue(JsonValue value, boolean mayBeLarge) {
        return switch (value.getKind()) {
            case NULL -> writeScalar(LITERAL, 0, 1);
            case BOOLEAN -> writeScalar(LITERAL, value.toText().bytes()[0] == 't' ? 1 : 2, 1);
            case NUMBER -> writeNumber(value.toText().toString());
            case STRING -> {
                out.writeSizedBytes(value.toUnquotedText().bytes());
                yield STRING;
            }
            case OBJECT, ARRAY -> {
                int start = out.length();
                int smallType = value.getKind() == JsonValue.Kind.OBJECT ? SMALL_OBJECT : SMALL_ARRAY;
                if (writeContainer(value, Short.BYTES)) {
                    yield smallType;
                }
                out.truncate(start);
                yield mayBeLarge && writeContainer(value, Integer.BYTES) ? smallType + LARGE : TOO_LARGE;
            }
        };
    }

    /** As in MySQL, a positive integer that needs more than 32 bits is unsigned. */
    private int writeNumber(String text) {
        boolean isSmallInteger = text.length() <= MAX_EXACT_DIGIT_COUNT && !text.contains(".");
        if (!isSmallInteger
                && !JsonText.normalizeDocument(text, "a number").toString().equals(text)
                && writeDecimal(new BigDecimal(text))) {
            return OPAQUE;
        }
        if (text.contains(".") || text.contains("e")) {
            return writeScalar(DOUBLE, Double.doubleToRawLongBits(Double.parseDouble(text)), Double.BYTES);
        }
        BigInteger number = new BigInteger(text);
        if (number.bitLength() < Short.SIZE) {
            return writeScalar(INT16, number.longValue(), Short.BYTES);
        }
        if (number.bitLength() < Integer.SIZE) {
            return writeScalar(INT32, number.longValue(), Integer.BYTES);
        }
        return writeScalar(
                number.signum() > 0 && number.bitLength() > Integer.SIZE ? UINT64 : INT64,
                number.longValue(),
                Long.BYTES);
    }

    /** Keeps the digits of a number that neither an integer nor a double prints. Returns false if no DECIMAL type holds it. */
    private boolean writeDecimal(BigDecimal number) {
        int precision = Math.max(number.precision(), number.scale());
        if (number.scale() < 0
                || number.scale() > ColumnType.MAX_DECIMAL_SCALE
                || precision > ColumnType.MAX_DECIMAL_PRECISION) {
            return false;
        }
        byte[] digits = ValueEncoder.encodeDecimal(ColumnType.ofDecimal(precision, number.scale()), number);
        out.writeByte(FieldType.fromKind(TypeKind.DECIMAL));
        out.writeVarInt(2 + digits.length);
        out.writeByte(precision);
        out.writeByte(number.scale());
        out.writeBytes(digits);
        return true;
    }

    private int writeScalar(int type, long bits, int byteCount) {
        setInteger(out.reserve(byteCount), bits, byteCount);
        return type;
    }

    /**
     * Appends the element count, the size, an entry for each key and for each value, the keys and the values. Returns false
     * if {@code offsetBytes} are too few.
     */
    private boolean writeContainer(JsonValue container, int offsetBytes) {
        boolean isLarge = offsetBytes == Integer.BYTES;
        int count = (int) container.listChildren().count();
        int keyEntryBytes = container.getKind() == JsonValue.Kind.OBJECT ? offsetBytes + Short.BYTES : 0;
        int start = out.reserve(2 * offsetBytes + count * (keyEntryBytes + 1 + offsetBytes));
        int entryOffset = start + 2 * offsetBytes;
        for (Iterator<JsonValue> keys = container.listKeys().iterator(); keys.hasNext(); entryOffset += keyEntryBytes) {
            byte[] key = keys.next().toUnquotedText().bytes();
            setInteger(entryOffset, out.length() - start, offsetBytes);
            setInteger(entryOffset + offsetBytes, key.length, Short.BYTES);
            out.writeBytes(key);
        }
        for (Iterator<JsonValue> children = container.listChildren().iterator();
                children.hasNext();
                entryOffset += 1 + offsetBytes) {
            int valueOffset = out.length();
            int type = writeValue(children.next(), isLarge);
            setInteger(entryOffset, type, 1);
            if (type == LITERAL || type == INT16 || (type == INT32 && isLarge)) {
                setInteger(entryOffset + 1, removeInteger(valueOffset), offsetBytes);
            } else {
                setInteger(entryOffset + 1, valueOffset - start, offsetBytes);
            }
            if (!isLarge && (type == TOO_LARGE || out.length() - start > MAX_SMALL_BYTES)) {
                return false;
            }
        }
        setInteger(start, count, offsetBytes);
        setInteger(start + offsetBytes, out.length() - start, offsetBytes);
        return true;
    }

    /** Removes and returns the signed integer from {@code offset} to the end. */
    private long removeInteger(int offset) {
        long value = out.array()[out.length() - 1];
        for (int index = out.length() - 2; index >= offset; index--) {
            value = value << Byte.SIZE | (out.array()[index] & 0xFF);
        }
        out.truncate(offset);
        return value;
    }

    private void setInteger(int offset, long value, int byteCount) {
        for (int index = 0; index < byteCount; index++) {
            out.array()[offset + index] = (byte) (value >>> (Byte.SIZE * index));
        }
    }
}
