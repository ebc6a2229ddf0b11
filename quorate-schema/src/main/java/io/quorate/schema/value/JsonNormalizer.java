package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Writes one document in the form of {@link JsonText#normalizeDocument}, without retaining an object for each value. */
final class JsonNormalizer {
    private static final byte[] SEPARATOR = {',', ' '};
    private static final byte[] KEY_SEPARATOR = {':', ' '};

    private final JsonParser parser;
    private final ByteWriter output;
    // The members of the open objects: their unescaped keys, and their offsets in keys and in output.
    private final ByteWriter keys = new ByteWriter(32);
    private int[] keyOffsets = new int[8];
    private int[] memberOffsets = new int[8];
    private int memberCount;

    JsonNormalizer(JsonParser parser, int expectedBytes) {
        this.parser = parser;
        output = new ByteWriter(expectedBytes);
    }

    /** Returns the value that starts at the current token. */
    Text normalizeValue() {
        appendValue(1);
        return new Text(output.toByteArray());
    }

    private void appendValue(int depth) {
        if (depth > JsonText.MAX_DEPTH && parser.currentToken().isStructStart()) {
            throw JsonText.createDepthError();
        }
        switch (parser.currentToken()) {
            case START_OBJECT -> appendObject(depth);
            case START_ARRAY -> appendArray(depth);
            case VALUE_STRING -> JsonText.appendQuoted(parser.getString(), output);
            case VALUE_NUMBER_INT -> appendText(formatInteger(parser.getBigIntegerValue()));
            case VALUE_NUMBER_FLOAT -> appendText(JsonText.formatDouble(parser.getDoubleValue()));
            default -> appendText(parser.getString());
        }
        RowMemory.reserveRow(output.length());
    }

    private void appendText(String text) {
        output.writeBytes(text.getBytes(UTF_8));
    }

    private static String formatInteger(BigInteger value) {
        return value.bitLength() <= (value.signum() < 0 ? Long.SIZE - 1 : Long.SIZE)
                ? value.toString()
                : JsonText.formatDouble(value.doubleValue());
    }

    private void appendArray(int depth) {
        output.writeByte('[');
        int start = output.length();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            appendValue(depth + 1);
            output.writeBytes(SEPARATOR);
        }
        closeContainer(start, ']');
    }

    private void appendObject(int depth) {
        output.writeByte('{');
        int start = output.length();
        int firstIndex = memberCount;
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String key = parser.currentName();
            addMemberBoundary();
            keys.writeBytes(key.getBytes(UTF_8));
            parser.nextToken();
            JsonText.appendQuoted(key, output);
            output.writeBytes(KEY_SEPARATOR);
            appendValue(depth + 1);
            output.writeBytes(SEPARATOR);
        }
        int endIndex = memberCount;
        addMemberBoundary();
        if (!hasIncreasingKeys(firstIndex, endIndex)) {
            sortMembers(firstIndex, endIndex);
        }
        keys.truncate(keyOffsets[firstIndex]);
        memberCount = firstIndex;
        closeContainer(start, '}');
    }

    /** Replaces the separator after the last element, if there is one after {@code start}, with {@code bracket}. */
    private void closeContainer(int start, char bracket) {
        output.truncate(Math.max(start, output.length() - SEPARATOR.length));
        output.writeByte(bracket);
    }

    private void addMemberBoundary() {
        if (memberCount == keyOffsets.length) {
            keyOffsets = Arrays.copyOf(keyOffsets, 2 * memberCount);
            memberOffsets = Arrays.copyOf(memberOffsets, 2 * memberCount);
        }
        keyOffsets[memberCount] = keys.length();
        memberOffsets[memberCount++] = output.length();
    }

    private boolean hasIncreasingKeys(int firstIndex, int endIndex) {
        for (int index = firstIndex + 1; index < endIndex; index++) {
            if (compareKeys(index - 1, index) >= 0) {
                return false;
            }
        }
        return true;
    }

    /** The sort is stable, and the last member with a key wins. */
    private void sortMembers(int firstIndex, int endIndex) {
        Integer[] order = IntStream.range(firstIndex, endIndex).boxed().toArray(Integer[]::new);
        Arrays.sort(order, this::compareKeys);
        int start = memberOffsets[firstIndex];
        byte[] members = Arrays.copyOfRange(output.array(), start, output.length());
        output.truncate(start);
        for (int rank = 0; rank < order.length; rank++) {
            int index = order[rank];
            if (rank == order.length - 1 || compareKeys(index, order[rank + 1]) != 0) {
                output.writeBytes(
                        members, memberOffsets[index] - start, memberOffsets[index + 1] - memberOffsets[index]);
            }
        }
    }

    /** Compares in {@link JsonText#KEY_ORDER}. */
    private int compareKeys(int leftIndex, int rightIndex) {
        int leftStart = keyOffsets[leftIndex];
        int leftEnd = keyOffsets[leftIndex + 1];
        int rightStart = keyOffsets[rightIndex];
        int rightEnd = keyOffsets[rightIndex + 1];
        int lengthOrder = Integer.compare(leftEnd - leftStart, rightEnd - rightStart);
        return lengthOrder != 0
                ? lengthOrder
                : Arrays.compareUnsigned(keys.array(), leftStart, leftEnd, keys.array(), rightStart, rightEnd);
    }
}
