package io.quorate.language.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.quorate.base.ByteWriter;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One value of a document in the form of {@link JsonText#normalizeDocument}: the range from {@code start} to the exclusive {@code end}.
 * That form has fixed separators and sorted keys, so a value is found by skipping bytes, without building a tree.
 */
public final class JsonValue {
    /** The kinds of value, in MySQL's order of comparison. */
    public enum Kind {
        NULL,
        NUMBER,
        STRING,
        OBJECT,
        ARRAY,
        BOOLEAN
    }

    /** The length of {@code ", "} and of {@code ": "}. */
    private static final int SEPARATOR_LENGTH = 2;

    private final byte[] document;
    private final int start;
    private final int end;

    private JsonValue(byte[] document, int start, int end) {
        this.document = document;
        this.start = start;
        this.end = end;
    }

    public static JsonValue of(Text document) {
        return new JsonValue(document.bytes(), 0, document.bytes().length);
    }

    public Kind getKind() {
        return switch (document[start]) {
            case 'n' -> Kind.NULL;
            case '"' -> Kind.STRING;
            case '{' -> Kind.OBJECT;
            case '[' -> Kind.ARRAY;
            case 't', 'f' -> Kind.BOOLEAN;
            default -> Kind.NUMBER;
        };
    }

    public boolean isContainer() {
        return getKind() == Kind.OBJECT || getKind() == Kind.ARRAY;
    }

    /** Returns the offset in the document, which identifies the value in it. */
    int getOffset() {
        return start;
    }

    public int getByteLength() {
        return end - start;
    }

    public Text toText() {
        return new Text(getByteLength() == document.length ? document : Arrays.copyOfRange(document, start, end));
    }

    /** Returns the whole document with {@code replacement} in place of this value. */
    public Text replaceInDocument(Text replacement) {
        ByteWriter output = new ByteWriter();
        output.writeBytes(document, 0, start);
        output.writeBytes(replacement.bytes());
        output.writeBytes(document, end, document.length - end);
        return new Text(output.toByteArray());
    }

    /** Returns the characters of a string, and the JSON text of any other value. */
    public Text toUnquotedText() {
        if (getKind() != Kind.STRING) {
            return toText();
        }
        for (int offset = start; offset < end; offset++) {
            if (document[offset] == '\\') {
                return JsonText.unquoteString(toText());
            }
        }
        return new Text(Arrays.copyOfRange(document, start + 1, end - 1));
    }

    private boolean hasSameText(JsonValue other) {
        return Arrays.equals(document, start, end, other.document, other.start, other.end);
    }

    /** Returns the elements of an array, or the keys and values of an object in alternation. A scalar has none. */
    Stream<JsonValue> listItems() {
        return isContainer()
                ? Stream.iterate(findItemAt(start + 1), Objects::nonNull, this::findItemAfter)
                : Stream.empty();
    }

    public Stream<JsonValue> listKeys() {
        return listItems().filter(JsonValue::isKey);
    }

    /** Returns the elements of an array or the values of an object. */
    public Stream<JsonValue> listChildren() {
        return listItems().filter(item -> !item.isKey());
    }

    Optional<JsonValue> findMember(JsonValue key) {
        JsonValue item = getKind() == Kind.OBJECT ? findItemAt(start + 1) : null;
        while (item != null && !(item.isKey() && item.hasSameText(key))) {
            item = findItemAfter(item);
        }
        return Optional.ofNullable(item).map(this::findItemAfter);
    }

    /** Returns 1 for a scalar or an empty container, and otherwise one more than the depth of the deepest child. */
    public int computeDepth() {
        int maxDepth = 1;
        int openCount = 0;
        for (int offset = start; offset < end; offset = skipToken(offset)) {
            int change = getDepthChange(offset);
            maxDepth = change < 0 ? maxDepth : Math.max(maxDepth, openCount + 1);
            openCount += change;
        }
        return maxDepth;
    }

    /** Returns the number of items in all containers of this value, or a little more. */
    public int estimateItemCount() {
        int count = 1;
        for (int offset = start; offset < end; offset = skipToken(offset)) {
            count += document[offset] == ',' ? 1 : 0;
        }
        return count;
    }

    /** Returns the text with one spelling for each number. Two values have the same key if and only if they compare as equal. */
    public byte[] createEqualityKey() {
        ByteArrayOutputStream key = new ByteArrayOutputStream(getByteLength());
        int next;
        for (int offset = start; offset < end; offset = next) {
            next = skipToken(offset);
            if (document[offset] == '-' || Character.isDigit(document[offset])) {
                while (next < end && document[next] != ',' && getDepthChange(next) == 0) {
                    next++;
                }
                BigDecimal number = new BigDecimal(new String(document, offset, next - offset, US_ASCII));
                key.writeBytes(number.stripTrailingZeros().toString().getBytes(US_ASCII));
            } else {
                key.write(document, offset, next - offset);
            }
        }
        return key.toByteArray();
    }

    private boolean isKey() {
        return document[end] == ':';
    }

    private @Nullable JsonValue findItemAfter(JsonValue item) {
        return findItemAt(item.end + SEPARATOR_LENGTH);
    }

    private @Nullable JsonValue findItemAt(int itemStart) {
        int offset = itemStart;
        int openCount = 0;
        while (offset < end - 1 && (openCount > 0 || (document[offset] != ',' && document[offset] != ':'))) {
            openCount += getDepthChange(offset);
            offset = skipToken(offset);
        }
        return offset == itemStart ? null : new JsonValue(document, itemStart, offset);
    }

    private int getDepthChange(int offset) {
        return switch (document[offset]) {
            case '{', '[' -> 1;
            case '}', ']' -> -1;
            default -> 0;
        };
    }

    /** Returns the offset after the string that starts at {@code offset}, or after any other single byte. */
    private int skipToken(int offset) {
        if (document[offset] != '"') {
            return offset + 1;
        }
        int next = offset + 1;
        while (document[next] != '"') {
            next += document[next] == '\\' ? 2 : 1;
        }
        return next + 1;
    }
}
