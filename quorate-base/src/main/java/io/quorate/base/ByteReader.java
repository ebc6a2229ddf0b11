package io.quorate.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Reads what {@link ByteWriter} wrote. Truncated or malformed input throws {@link IllegalArgumentException}. Not
 * thread-safe.
 */
public final class ByteReader {
    private final byte[] array;
    private final int limit;
    private int position;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = Objects.checkFromIndexSize(offset, length, array.length);
        this.limit = offset + length;
    }

    public byte[] array() {
        return array;
    }

    /** Returns the offset in {@link #array()} of the next byte. */
    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Advances by {@code count} bytes and returns the offset of the first. */
    public int skip(int count) {
        if (count < 0 || count > remaining()) {
            throw new IllegalArgumentException(
                    "truncated input: position=%d, count=%d, remaining=%d".formatted(position, count, remaining()));
        }
        position += count;
        return position - count;
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    /** Returns the next two bytes as a value from 0 to 65,535. */
    public int readShort() {
        return (readByte() << 8) | readByte();
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(array, skip(Long.BYTES));
    }

    public int readVarInt() {
        if (position < limit && array[position] >= 0) {
            return array[position++];
        }
        long value = readVarLong();
        if (value >>> Integer.SIZE != 0) {
            throw new IllegalArgumentException("varint exceeds 32 bits: position=" + position);
        }
        return (int) value;
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint exceeds 64 bits: position=" + position);
    }

    public byte[] readBytes(int count) {
        int offset = skip(count);
        return Arrays.copyOfRange(array, offset, offset + count);
    }

    public byte[] readSizedBytes() {
        return readBytes(readVarInt());
    }

    public String readString() {
        int count = readVarInt();
        return new String(array, skip(count), count, UTF_8);
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int count = readVarInt(); count != 0; count--) {
            elements.add(elementReader.get());
        }
        return List.copyOf(elements);
    }

    /** Reads and returns a one-byte format version, and refuses one above {@code supportedVersion}. */
    public int checkFormatVersion(String formatName, int supportedVersion) {
        int version = readByte();
        if (version > supportedVersion) {
            throw new IllegalArgumentException(
                    "cannot read %s: format version=%d, newest supported version=%d; upgrade Quorate"
                            .formatted(formatName, version, supportedVersion));
        }
        return version;
    }
}
