package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.SqlException;
import io.quorate.schema.ColumnType;
import io.quorate.schema.collation.CollationKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds texts among the labels of an ENUM or SET type. It computes each collation key once, and none that has more weights
 * than the longest label's key has bytes, because a key can be many times as long as its text. Not thread-safe.
 */
final class LabelFinder {
    static final int NOT_FOUND = -1;

    private static final int UNCACHED_MEMBER_COUNT = 64;
    private static final int MAX_CACHED_MEMBER_COUNT = 1024;

    private final ColumnType type;
    private final Map<Text, Integer> positionsByMember = new HashMap<>();
    /** Empty until a text differs from the spelling of every label. */
    private final List<byte[]> labelKeys = new ArrayList<>();

    private int maxKeyLength;
    private int memberCount;

    LabelFinder(ColumnType type) {
        this.type = type;
    }

    /** Returns the zero-based position of the label that equals {@code text} in the collation of the type. */
    int findPosition(Text text) {
        String label = text.toString();
        if (!label.codePoints().allMatch(type.collation().getCharacterSet()::containsCodePoint)) {
            return NOT_FOUND;
        }
        int position = type.enumValues().indexOf(label);
        if (position >= 0) {
            return position;
        }
        if (!Text.of(label).equals(text)) {
            throw SqlException.unsupported("malformed text as a value of " + type.kind());
        }
        return findPositionByKey(text.bytes());
    }

    /** Like {@link #findPosition}, for a list that can repeat a member millions of times. */
    int findMemberPosition(Text member) {
        if (++memberCount <= UNCACHED_MEMBER_COUNT) {
            return findPosition(member);
        }
        if (positionsByMember.size() == MAX_CACHED_MEMBER_COUNT) {
            positionsByMember.clear();
        }
        return positionsByMember.computeIfAbsent(member, this::findPosition);
    }

    private int findPositionByKey(byte[] text) {
        CollationKeys collation = CollationKeys.of(type.collation());
        if (labelKeys.isEmpty()) {
            for (String label : type.enumValues()) {
                byte[] labelKey = collation.getKeyWithoutPadding(label.getBytes(UTF_8));
                labelKeys.add(labelKey);
                maxKeyLength = Math.max(maxKeyLength, labelKey.length);
            }
        }
        if (collation.countWeights(text) > maxKeyLength) {
            return NOT_FOUND;
        }
        byte[] key = collation.getKeyWithoutPadding(text);
        for (int position = 0; position < labelKeys.size(); position++) {
            if (Arrays.equals(labelKeys.get(position), key)) {
                return position;
            }
        }
        return NOT_FOUND;
    }
}
