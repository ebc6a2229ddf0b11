package io.quorate.schema.collation;

import io.quorate.schema.ByteWriter;

/** Keys in byte order, without padding: the three lowest byte values are escaped and a terminator is appended. */
final class BytewiseKeys extends CollationKeys {
    private static final int TERMINATOR = 1;
    private static final int ESCAPE = 2;

    @Override
    public void appendKey(byte[] string, int offset, int length, ByteWriter output) {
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
    public int skipKey(byte[] key, int offset) {
        int position = offset;
        while (key[position] != TERMINATOR) {
            position++;
        }
        return position + 1;
    }
}
