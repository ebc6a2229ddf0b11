package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Validates JSON documents and gives them the form in which MySQL returns them. */
public final class JsonText {
    public static final int MAX_DEPTH = 100;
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
            String normalized = normalizeValue(parser, 1);
            if (parser.nextToken() != null) {
                throw new IllegalArgumentException("The document root must not be followed by other values.");
            }
            return Text.of(normalized);
        } catch (JacksonException | IllegalArgumentException e) {
            String reason =
                    e instanceof JacksonException syntaxError ? syntaxError.getOriginalMessage() : e.getMessage();
            throw new SqlException(
                    ErrorCode.INVALID_JSON_TEXT, "Invalid JSON text: \"%s\" in %s".formatted(reason, location), e);
        }
    }

    private static String normalizeValue(JsonParser parser, int depth) {
        if (depth > MAX_DEPTH && parser.currentToken().isStructStart()) {
            throw createDepthError();
        }
        return switch (parser.currentToken()) {
            case START_OBJECT -> normalizeObject(parser, depth);
            case START_ARRAY -> normalizeArray(parser, depth);
            case VALUE_STRING -> quoteString(parser.getString());
            case VALUE_NUMBER_INT -> formatInteger(parser.getBigIntegerValue());
            case VALUE_NUMBER_FLOAT -> formatDouble(parser.getDoubleValue());
            default -> parser.getString();
        };
    }

    public static SqlException createDepthError() {
        return new SqlException(ErrorCode.JSON_TOO_DEEP, "The JSON document exceeds the maximum depth of " + MAX_DEPTH);
    }

    private static String normalizeObject(JsonParser parser, int depth) {
        Map<String, String> members = new TreeMap<>(KEY_ORDER);
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String key = parser.currentName();
            parser.nextToken();
            members.put(key, quoteString(key) + ": " + normalizeValue(parser, depth + 1));
        }
        return "{" + String.join(", ", members.values()) + "}";
    }

    private static String normalizeArray(JsonParser parser, int depth) {
        StringJoiner elements = new StringJoiner(", ", "[", "]");
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(normalizeValue(parser, depth + 1));
        }
        return elements.toString();
    }

    private static String formatInteger(BigInteger value) {
        return value.bitLength() <= (value.signum() < 0 ? Long.SIZE - 1 : Long.SIZE)
                ? value.toString()
                : formatDouble(value.doubleValue());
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
        StringBuilder quoted = new StringBuilder("\"");
        value.codePoints().forEach(codePoint -> quoted.append(escapeCodePoint(codePoint)));
        return quoted.append('"').toString();
    }

    private static String escapeCodePoint(int codePoint) {
        if (Character.getType(codePoint) == Character.SURROGATE) {
            throw new IllegalArgumentException("The surrogate pair in string is invalid.");
        }
        int escapeIndex = "\"\\\b\f\n\r\t".indexOf(codePoint);
        if (escapeIndex >= 0) {
            return "\\" + "\"\\bfnrt".charAt(escapeIndex);
        }
        return codePoint < ' ' ? "\\u%04x".formatted(codePoint) : Character.toString(codePoint);
    }
}
