package io.quorate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.Arrays;

/** Reads the little-endian fields of a payload. Truncated input throws error 1835. Not thread-safe. */
public final class PayloadReader {
    private final byte[] payload;
    private int position;

    public PayloadReader(byte[] payload) {
        this.payload = payload;
    }

    public static SqlException createMalformedError(String cause) {
        return new SqlException(ErrorCode.MALFORMED_PACKET, "Malformed communication packet: " + cause);
    }

    public boolean hasRemaining() {
        return position < payload.length;
    }

    /** Advances by {@code count} bytes and returns the offset of the first. */
    public int skipBytes(long count) {
        if (count < 0 || count > payload.length - position) {
            throw createMalformedError("a field of length=%s at offset=%d exceeds payload length=%d"
                    .formatted(Long.toUnsignedString(count), position, payload.length));
        }
        int offset = position;
        position += (int) count;
        return offset;
    }

    public int readByte() {
        return payload[skipBytes(1)] & 0xFF;
    }

    public int readShort() {
        return (int) readInteger(Short.BYTES);
    }

    public int readInt() {
        return (int) readInteger(Integer.BYTES);
    }

    /** Reads an integer of 1 to 8 bytes, without sign extension. */
    public long readInteger(int byteCount) {
        int offset = skipBytes(byteCount);
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value |= (payload[offset + index] & 0xFFL) << (Byte.SIZE * index);
        }
        return value;
    }

    public long readLengthEncodedInteger() {
        int first = readByte();
        return switch (first) {
            case 0xFC -> readInteger(2);
            case 0xFD -> readInteger(3);
            case 0xFE -> readInteger(8);
            default -> first;
        };
    }

    public byte[] readBytes(long count) {
        int offset = skipBytes(count);
        return Arrays.copyOfRange(payload, offset, position);
    }

    public byte[] readLengthEncodedBytes() {
        return readBytes(readLengthEncodedInteger());
    }

    public byte[] readRemainingBytes() {
        return readBytes(payload.length - position);
    }

    /** Reads UTF-8 text up to a zero byte or the end of the payload. */
    public String readTerminatedString() {
        int start = position;
        while (hasRemaining() && payload[position] != 0) {
            position++;
        }
        String text = new String(payload, start, position - start, UTF_8);
        position = Math.min(position + 1, payload.length);
        return text;
    }
}
