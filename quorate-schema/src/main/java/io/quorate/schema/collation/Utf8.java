package io.quorate.schema.collation;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Allocation-free decoding of UTF-8. */
public final class Utf8 {
    public static final int MALFORMED = -1;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private Utf8() {}

    /** Returns whether the bytes from {@code start} to {@code end} are all ASCII. */
    public static boolean isAscii(byte[] bytes, int start, int end) {
        long union = 0;
        int position = start;
        for (; position <= end - Long.BYTES; position += Long.BYTES) {
            union |= (long) LONG.get(bytes, position);
        }
        for (; position < end; position++) {
            union |= bytes[position];
        }
        return (union & HIGH_BITS) == 0;
    }

    /** Returns the code point that starts at {@code offset} and ends by {@code end}, or {@link #MALFORMED}. */
    public static int decodeCodePoint(byte[] bytes, int offset, int end) {
        int leadByte = bytes[offset];
        if (leadByte >= 0) {
            return leadByte;
        }
        int length = Integer.numberOfLeadingZeros(~leadByte << 24);
        if (length < 2 || length > 4 || length > end - offset) {
            return MALFORMED;
        }
        int codePoint = leadByte & (0x7F >> length);
        for (int i = offset + 1; i < offset + length; i++) {
            if ((bytes[i] & 0xC0) != 0x80) {
                return MALFORMED;
            }
            codePoint = (codePoint << 6) | (bytes[i] & 0x3F);
        }
        boolean isSurrogate = codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
        return isSurrogate || codePoint > Character.MAX_CODE_POINT || getEncodedLength(codePoint) != length
                ? MALFORMED
                : codePoint;
    }

    public static int getEncodedLength(int codePoint) {
        if (codePoint < 0x800) {
            return codePoint < 0x80 ? 1 : 2;
        }
        return codePoint < 0x10000 ? 3 : 4;
    }

    /**
     * Returns the size of the first {@code characterCount} characters of a string, or {@code length} if it has fewer.
     */
    public static int getPrefixSize(byte[] bytes, int offset, int length, int characterCount) {
        if (length <= characterCount || isAscii(bytes, offset, offset + characterCount)) {
            return Math.min(length, characterCount);
        }
        int startedCount = 0;
        for (int size = 0; size < length; size++) {
            if ((bytes[offset + size] & 0xC0) != 0x80 && ++startedCount > characterCount) {
                return size;
            }
        }
        return length;
    }
}
