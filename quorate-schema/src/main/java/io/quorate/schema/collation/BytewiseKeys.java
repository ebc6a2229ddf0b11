package io.quorate.schema.collation;

import io.quorate.base.ByteWriter;

/**
 * Keys in byte order, without padding. The three lowest byte values are escaped, as is a first byte of 0xFE or 0xFF,
 * and a terminator is appended.
 */
final class BytewiseKeys extends CollationKeys {
    private static final int TERMINATOR = 1;
    private static final int ESCAPE = 2;
    private static final int FIRST_BYTE_ESCAPE = 0xFE;

    @Override
    public void appendKey(byte[] string, int offset, int length, ByteWriter output) {
        if (length > 0 && (string[offset] & 0xFF) >= FIRST_BYTE_ESCAPE) {
            output.writeByte(FIRST_BYTE_ESCAPE);
        }
        int runStart = offset;
        for (int i = offset; i < offset + length; i++) {
            if ((string[i] & 0xFF) <= ESCAPE) {
                output.writeBytes(string, runStart, i - runStart);
                output.writeByte(ESCAPE);
                output.writeByte(ESCAPE + string[i]);
                runStart = i + 1;
            }
        }
        output.writeBytes(string, runStart, offset + length - runStart);
        output.writeByte(TERMINATOR);
    }

    @Override
    public void appendTruncatedKey(byte[] string, int offset, int length, int maxWeightCount, ByteWriter output) {
        appendKey(string, offset, Math.min(length, maxWeightCount), output);
    }

    @Override
    public long countWeights(byte[] string) {
        return string.length;
    }

    @Override
    public int skipKey(byte[] key, int offset, int mask) {
        int position = offset;
        while (((key[position] ^ mask) & 0xFF) != TERMINATOR) {
            position++;
        }
        return position + 1;
    }
}
