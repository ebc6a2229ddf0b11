package io.quorate.schema.collation;

import io.quorate.base.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Keys made of collation weights in an order-preserving prefix code: one byte for a weight that an ASCII character
 * has, three bytes for any other.
 *
 * <p>Under PAD SPACE a string continues with spaces for ever. Its terminator therefore sorts as a space does, between
 * two codes for inner spaces: the low one if the next other weight is below that of a space, the high one otherwise.
 */
final class WeightedKeys extends CollationKeys {
    private static final int ASCII_LIMIT = 0x80;
    private static final int TWO_BYTE_LIMIT = 0x800;
    private static final int WEIGHTS_PER_LEAD_BYTE = 1 << Short.SIZE;
    private static final int NO_PAD_TERMINATOR = 1;
    private static final int NO_WEIGHT = -1;

    private final WeightTable table;
    private final int padWeight;
    private final int terminator;

    /** The sorted first weights of the ranges that share a lead byte, and that byte. */
    private final int[] rangeStarts;

    private final int[] rangeLeadBytes;

    private final boolean[] isLongCode = new boolean[256];

    /** The code of each UTF-8 byte that is a whole character with one context-free code, otherwise 0. */
    private final byte[] asciiCodes = new byte[256];

    /**
     * The {@linkplain #findCode code} of each character of up to two UTF-8 bytes that has one context-free code,
     * otherwise 0.
     */
    private final int[] characterCodes = new int[TWO_BYTE_LIMIT];

    WeightedKeys(WeightTable table, boolean padSpace) {
        this.table = table;
        int[] asciiWeights = IntStream.range(0, ASCII_LIMIT)
                .map(codePoint -> getSingleWeight(table, codePoint))
                .toArray();
        padWeight = padSpace ? asciiWeights[' '] : NO_WEIGHT;
        IntStream shortRangeBounds = Arrays.stream(asciiWeights)
                .filter(weight -> weight != NO_WEIGHT)
                .flatMap(weight -> IntStream.of(weight, weight + 1));
        IntStream longRangeBounds = IntStream.iterate(
                0, weight -> weight <= Character.MAX_CODE_POINT, weight -> weight + WEIGHTS_PER_LEAD_BYTE);
        rangeStarts = IntStream.concat(shortRangeBounds, longRangeBounds)
                .distinct()
                .sorted()
                .toArray();
        rangeLeadBytes = new int[rangeStarts.length];
        assignLeadBytes();
        terminator = padSpace ? rangeLeadBytes[findRange(padWeight)] : NO_PAD_TERMINATOR;
        for (int codePoint = 0; codePoint < TWO_BYTE_LIMIT; codePoint++) {
            int weight = getSingleWeight(table, codePoint);
            characterCodes[codePoint] = weight == NO_WEIGHT || weight == padWeight ? 0 : findCode(weight);
        }
        for (int codePoint = 0; codePoint < ASCII_LIMIT; codePoint++) {
            asciiCodes[codePoint] = (byte) characterCodes[codePoint];
        }
    }

    private static int getSingleWeight(WeightTable table, int codePoint) {
        int run = table.findRun(codePoint);
        return table.getWeightCount(run) == 1 ? table.getWeight(run, codePoint, 0) : NO_WEIGHT;
    }

    private void assignLeadBytes() {
        int nextLeadByte = NO_PAD_TERMINATOR + 1;
        for (int range = 0; range < rangeStarts.length; range++) {
            int reservedOnEachSide = rangeStarts[range] == padWeight ? 1 : 0;
            int leadByte = nextLeadByte + reservedOnEachSide;
            rangeLeadBytes[range] = leadByte;
            isLongCode[leadByte] = range == rangeStarts.length - 1 || rangeStarts[range + 1] > rangeStarts[range] + 1;
            nextLeadByte = leadByte + reservedOnEachSide + 1;
        }
    }

    private int findRange(int weight) {
        int index = Arrays.binarySearch(rangeStarts, weight);
        return index >= 0 ? index : -index - 2;
    }

    /** Returns the one or three bytes of the code of {@code weight} as a number. */
    private int findCode(int weight) {
        int range = findRange(weight);
        int leadByte = rangeLeadBytes[range];
        return isLongCode[leadByte] ? (leadByte << Short.SIZE) | (weight - rangeStarts[range]) : leadByte;
    }

    private static void appendCode(int code, ByteWriter output) {
        output.writeLowBytes(code, code < WEIGHTS_PER_LEAD_BYTE ? 1 : 1 + Short.BYTES);
    }

    @Override
    public void appendKey(byte[] string, int offset, int length, ByteWriter output) {
        int keyOffset = output.reserve(length);
        byte[] key = output.array();
        int count = 0;
        while (count < length) {
            byte code = asciiCodes[string[offset + count] & 0xFF];
            if (code == 0) {
                break;
            }
            key[keyOffset + count++] = code;
        }
        if (count < length) {
            output.truncate(keyOffset + count);
            appendWeights(string, offset + count, offset + length, Integer.MAX_VALUE, output);
        }
        output.writeByte(terminator);
    }

    @Override
    public void appendTruncatedKey(byte[] string, int offset, int length, int maxWeightCount, ByteWriter output) {
        appendWeights(string, offset, offset + length, maxWeightCount, output);
        output.writeByte(terminator);
    }

    private void appendWeights(byte[] string, int start, int end, int maxWeightCount, ByteWriter output) {
        int weightCount = 0;
        int pendingSpaceCount = 0;
        int position = start;
        while (position < end && weightCount < maxWeightCount) {
            int codePoint = decodeCodePoint(string, position, end);
            position += Utf8.getEncodedLength(codePoint);
            int code = codePoint < TWO_BYTE_LIMIT && pendingSpaceCount == 0 ? characterCodes[codePoint] : 0;
            if (code != 0) {
                appendCode(code, output);
                weightCount++;
                continue;
            }
            int run = table.findRun(codePoint);
            for (int i = 0; i < table.getWeightCount(run) && weightCount < maxWeightCount; i++) {
                weightCount++;
                int weight = table.getWeight(run, codePoint, i);
                if (weight == padWeight) {
                    pendingSpaceCount++;
                } else {
                    appendWeight(pendingSpaceCount, weight, output);
                    pendingSpaceCount = 0;
                }
            }
        }
    }

    private void appendWeight(int precedingSpaceCount, int weight, ByteWriter output) {
        for (int i = 0; i < precedingSpaceCount; i++) {
            output.writeByte(weight < padWeight ? terminator - 1 : terminator + 1);
        }
        appendCode(findCode(weight), output);
    }

    @Override
    public long countWeights(byte[] string) {
        long weightCount = 0;
        int position = 0;
        while (position < string.length) {
            int codePoint = decodeCodePoint(string, position, string.length);
            position += Utf8.getEncodedLength(codePoint);
            weightCount += codePoint < TWO_BYTE_LIMIT && characterCodes[codePoint] != 0
                    ? 1
                    : table.getWeightCount(table.findRun(codePoint));
        }
        return weightCount;
    }

    private static int decodeCodePoint(byte[] string, int position, int end) {
        int decoded = Utf8.decodeCodePoint(string, position, end);
        return decoded == Utf8.MALFORMED ? '?' : decoded;
    }

    @Override
    public int skipKey(byte[] key, int offset, int mask) {
        int position = offset;
        while (true) {
            int leadByte = (key[position++] ^ mask) & 0xFF;
            if (leadByte == terminator) {
                return position;
            }
            if (isLongCode[leadByte]) {
                position += Short.BYTES;
            }
        }
    }
}
