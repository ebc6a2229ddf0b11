package io.quorate.importer.source;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.collation.Utf8;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;

/**
 * Builds column values from the parts that both result sets and the binary log have. A value that a column cannot hold
 * exactly throws {@link IllegalArgumentException}.
 */
final class SourceValues {
    private SourceValues() {}

    /** Returns the value of an integer, ENUM or SET type. */
    static Object createNumber(ColumnType type, long bits) {
        if (type.kind().isEnumOrSet()) {
            return EnumValue.of(type, bits);
        }
        return bits < 0 && type.unsigned() ? new BigInteger(Long.toUnsignedString(bits)) : (Object) bits;
    }

    /** {@code bytes} are in the character set of {@code type}. */
    static Text createText(ColumnType type, byte[] bytes) {
        if (Utf8.isAscii(bytes, 0, bytes.length)) {
            return new Text(bytes);
        }
        CharacterSet charset = type.collation().getCharacterSet();
        Text text = charset.decodeText(bytes);
        for (int offset = 0; offset < text.bytes().length; ) {
            int codePoint = Utf8.decodeCodePoint(text.bytes(), offset, text.bytes().length);
            if (codePoint == Utf8.MALFORMED || !charset.containsCodePoint(codePoint)) {
                throw new IllegalArgumentException(
                        "invalid %s text at byte %d".formatted(charset.getSqlName(), offset));
            }
            offset += Utf8.getEncodedLength(codePoint);
        }
        return text;
    }

    /** Unless {@code asText} is set, refuses a document that this server would print differently. */
    static Text createJson(byte[] bytes, boolean asText) {
        Text text = createText(ColumnType.JSON, bytes);
        if (!asText
                && !JsonText.normalizeDocument(text.toString(), "the source").equals(text)) {
            throw createJsonTypeError();
        }
        return text;
    }

    static IllegalArgumentException createJsonTypeError() {
        return new IllegalArgumentException(
                "the JSON document has a decimal, date, time or binary value; to keep only its text, cancel the import and start it with --json-as-text");
    }

    static LocalDate createDate(int year, int month, int day) {
        try {
            return LocalDate.of(year, month, day);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("%04d-%02d-%02d is not a valid date".formatted(year, month, day), e);
        }
    }
}
