package io.quorate.importer.source;

import static io.quorate.importer.source.BinlogValues.readSigned;
import static io.quorate.importer.source.BinlogValues.readUnsigned;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;

/** Converts MySQL's binary JSON to the exact text that a SELECT of it returns, which the library's printer does not. */
final class BinaryJson {
    private static final int SMALL_OBJECT = 0;
    private static final int LARGE_OBJECT = 1;
    private static final int SMALL_ARRAY = 2;
    private static final int LARGE_ARRAY = 3;
    private static final int LITERAL = 4;
    private static final int INT16 = 5;
    private static final int UINT16 = 6;
    private static final int INT32 = 7;
    private static final int UINT32 = 8;
    private static final int INT64 = 9;
    private static final int UINT64 = 10;
    private static final int DOUBLE = 11;
    private static final int STRING = 12;
    private static final int OPAQUE = 15;

    private static final int FIELD_TIMESTAMP = 7;
    private static final int FIELD_DATE = 10;
    private static final int FIELD_TIME = 11;
    private static final int FIELD_DATETIME = 12;
    private static final int FIELD_VAR_STRING = 253;
    private static final int FIELD_DECIMAL = 246;

    private static final int FRACTION_BYTES = 3;
    private static final List<String> LITERALS = List.of("null", "true", "false");
    private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

    private final byte[] document;
    private final ByteWriter output = new ByteWriter();
    private boolean hasOpaqueValue;

    private BinaryJson(byte[] document) {
        this.document = document;
    }

    /** MySQL reads an empty document as the JSON null. */
    static Text formatDocument(byte[] document, boolean asText) {
        BinaryJson json = new BinaryJson(document);
        if (document.length == 0) {
            json.appendText("null");
        } else {
            json.appendValue(document[0], json.openReader(1));
        }
        if (json.hasOpaqueValue && !asText) {
            throw SourceValues.createJsonTypeError();
        }
        return SourceValues.createJson(json.output.toByteArray(), asText);
    }

    private ByteReader openReader(long offset) {
        return new ByteReader(document, (int) offset, document.length - (int) offset);
    }

    private void appendValue(int type, ByteReader input) {
        switch (type) {
            case SMALL_OBJECT, SMALL_ARRAY -> appendContainer(input, type == SMALL_OBJECT, Short.BYTES);
            case LARGE_OBJECT, LARGE_ARRAY -> appendContainer(input, type == LARGE_OBJECT, Integer.BYTES);
            case LITERAL -> appendText(LITERALS.get(input.readByte()));
            case INT16, INT32, INT64 -> appendText(Long.toString(readSigned(input, getIntegerBytes(type))));
            case UINT16, UINT32, UINT64 ->
                appendText(Long.toUnsignedString(readUnsigned(input, getIntegerBytes(type))));
            case DOUBLE -> {
                double number = Double.longBitsToDouble(readUnsigned(input, Double.BYTES));
                output.writeBytes(JsonText.normalizeDocument(Double.toString(number), "the binary log")
                        .bytes());
            }
            case STRING -> appendString(input.readSizedBytes());
            case OPAQUE -> appendOpaque(input.readByte(), input.readSizedBytes());
            default -> throw new IllegalArgumentException("unknown JSON value type " + type);
        }
    }

    private static int getIntegerBytes(int type) {
        return Short.BYTES << ((type - INT16) / 2);
    }

    /** A container has its element count and size, then the key entries, then the value entries. Offsets count from its start. */
    private void appendContainer(ByteReader input, boolean isObject, int offsetBytes) {
        int start = input.position();
        long count = readUnsigned(input, offsetBytes);
        input.skip(offsetBytes);
        ByteReader valueEntries = openReader(input.position() + (isObject ? count * (offsetBytes + Short.BYTES) : 0));
        appendText(isObject ? "{" : "[");
        for (long index = 0; index < count; index++) {
            appendText(index == 0 ? "" : ", ");
            if (isObject) {
                ByteReader key = openReader(start + readUnsigned(input, offsetBytes));
                appendString(key.readBytes((int) readUnsigned(input, Short.BYTES)));
                appendText(": ");
            }
            int type = valueEntries.readByte();
            boolean isInline =
                    type == LITERAL || (type >= INT16 && type <= UINT32 && getIntegerBytes(type) <= offsetBytes);
            appendValue(
                    type,
                    openReader(
                            isInline
                                    ? valueEntries.skip(offsetBytes)
                                    : start + readUnsigned(valueEntries, offsetBytes)));
        }
        appendText(isObject ? "}" : "]");
    }

    private void appendOpaque(int fieldType, byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        hasOpaqueValue = true;
        switch (fieldType) {
            case FIELD_DECIMAL ->
                appendText(BinlogValues.readDecimal(input, input.readByte(), input.readByte())
                        .toPlainString());
            case FIELD_TIME -> appendTemporal(BinlogValues.unpackTime(readSigned(input, Long.BYTES), FRACTION_BYTES));
            case FIELD_DATE, FIELD_DATETIME, FIELD_TIMESTAMP -> {
                LocalDateTime dateTime = BinlogValues.unpackDateTime(readSigned(input, Long.BYTES), FRACTION_BYTES);
                appendTemporal(fieldType == FIELD_DATE ? dateTime.toLocalDate() : dateTime);
            }
            case FIELD_VAR_STRING -> appendString(bytes);
            default -> appendString(("base64:type" + fieldType + ":" + BASE64.encodeToString(bytes)).getBytes(UTF_8));
        }
    }

    private void appendTemporal(Object value) {
        appendText('"' + ValueFormat.format(value, ColumnType.MAX_TEMPORAL_SCALE, ZoneOffset.UTC) + '"');
    }

    private void appendString(byte[] text) {
        output.writeByte('"');
        for (byte character : text) {
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
            if (escapeIndex >= 0) {
                appendText("\\" + "\"\\bfnrt".charAt(escapeIndex));
            } else if (character >= 0 && character < ' ') {
                appendText("\\u%04x".formatted(character));
            } else {
                output.writeByte(character);
            }
        }
        output.writeByte('"');
    }

    private void appendText(String text) {
        output.writeBytes(text.getBytes(UTF_8));
    }
}
