package io.quorate.language.json;

import io.quorate.base.ByteWriter;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds an array or an object in the form of {@link JsonText#normalizeDocument}. The last value of a key wins. */
public final class JsonContainer {
    private static final int ITEM_BYTES = 96;
    private static final byte[] SEPARATOR = {',', ' '};

    private final boolean isObject;
    private final List<Text> elements = new ArrayList<>();
    /** The text of each member, key included. */
    private final Map<String, Text> members = new TreeMap<>(JsonText.KEY_ORDER);

    private long textLength;

    public JsonContainer(boolean isObject) {
        this.isObject = isObject;
    }

    /** Adds {@code value}, a document. {@code key} is not quoted, and is null exactly for an array. */
    public void addItem(@Nullable Text key, Text value) {
        Text item = key == null ? value : Text.of(JsonText.quoteString(key.toString()) + ": " + value);
        Text replaced = null;
        if (key == null) {
            elements.add(item);
        } else {
            replaced = members.put(key.toString(), item);
        }
        textLength += item.bytes().length + (replaced == null ? SEPARATOR.length : -replaced.bytes().length);
    }

    public boolean isEmpty() {
        return textLength == 0;
    }

    public long getTextLength() {
        return textLength;
    }

    public long estimateBytes() {
        return (isObject ? 2 : 1) * textLength + (long) ITEM_BYTES * (elements.size() + members.size());
    }

    public Text toText() {
        ByteWriter output = new ByteWriter();
        output.writeByte(isObject ? '{' : '[');
        for (Text item : isObject ? members.values() : elements) {
            output.writeBytes(SEPARATOR, 0, output.length() == 1 ? 0 : SEPARATOR.length);
            output.writeBytes(item.bytes());
        }
        output.writeByte(isObject ? '}' : ']');
        return new Text(output.toByteArray());
    }
}
