package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Validates JSON documents and gives them the form in which MySQL returns them. */
public final class JsonText {
    public static final int MAX_DEPTH = 100;
    private static final int SEPARATOR_BYTES = 2;
    private static final JsonFactory FACTORY = new JsonFactory();
    public static final Comparator<String> KEY_ORDER = Comparator.comparing(
            key -> key.getBytes(UTF_8),
            Comparator.<byte[]>comparingInt(key -> key.length).thenComparing(Arrays::compareUnsigned));

    private JsonText() {}

    /**
     * Returns {@code document} with sorted, distinct keys and standard spacing.
     *
     * @throws SqlException if it is invalid; the message names {@code location}
     */
    public static Text normalizeDocument(String document, String location) {
        if (document.indexOf(0) > 0) {
            // MySQL ignores the rest of a document from there on if the part before is valid.
            throw SqlException.unsupported("a NUL character in a JSON document");
        }
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), document)) {
            if (parser.nextToken() == null) {
                throw new IllegalArgumentException("The document is empty.");
            }
            Text normalized = new JsonNormalizer(parser, document.length() + SEPARATOR_BYTES).normalizeValue();
            if (parser.nextToken() != null) {
                throw new IllegalArgumentException("The document root must not be followed by other values.");
            }
            return normalized;
        } catch (JacksonException | IllegalArgumentException e) {
            String reason =
                    e instanceof JacksonException syntaxError ? syntaxError.getOriginalMessage() : e.getMessage();
            throw new SqlException(
                    ErrorCode.INVALID_JSON_TEXT, "Invalid JSON text: \"%s\" in %s".formatted(reason, location), e);
        }
    }

    /** Returns the characters of a {@link Text} or an {@link EnumValue} that is to be parsed. */
    public static String decodeDocument(Object value) {
        return value instanceof Text text
                ? text.decodeValidString("a JSON document")
                : ValueFormat.format(value, 0, ZoneOffset.UTC);
    }

    public static SqlException createDepthError() {
        return new SqlException(ErrorCode.JSON_TOO_DEEP, "The JSON document exceeds the maximum depth of " + MAX_DEPTH);
    }

    public static String formatDouble(double value) {
        if (Double.isInfinite(value)) {
            throw new IllegalArgumentException("Number too big to be stored in double.");
        }
        String text = ValueFormat.formatDouble(value);
        return text.contains(".") || text.contains("e") ? text : text + ".0";
    }

    /** Returns the characters of the valid JSON string {@code quoted}. */
    public static Text unquoteString(Text quoted) {
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), quoted.toString())) {
            parser.nextToken();
            return Text.of(parser.getString());
        }
    }

    public static String quoteString(String value) {
        ByteWriter quoted = new ByteWriter(value.length() + 2);
        appendQuoted(value, quoted);
        return new String(quoted.array(), 0, quoted.length(), UTF_8);
    }

    static void appendQuoted(String value, ByteWriter output) {
        if (value.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new IllegalArgumentException("The surrogate pair in string is invalid.");
        }
        output.writeByte('"');
        for (byte unit : value.getBytes(UTF_8)) {
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(unit);
            if (escapeIndex >= 0) {
                output.writeByte('\\');
                output.writeByte("\"\\bfnrt".charAt(escapeIndex));
            } else if (unit >= 0 && unit < ' ') {
                output.writeBytes("\\u%04x".formatted(unit).getBytes(UTF_8));
            } else {
                output.writeByte(unit);
            }
        }
        output.writeByte('"');
    }
}
