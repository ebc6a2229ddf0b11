package io.quorate.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;

/** A growable byte buffer. Fixed-width integers are big-endian. Not thread-safe. */
public final class ByteWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle NATIVE_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

    /** A large array gets this much spare room, so that the trailer of a large value does not double it. */
    private static final int SPARE_BYTES = 4096;

    private static final int LARGE_ARRAY_BYTES = 1 << 20;

    private byte[] array;
    private int length;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which holds {@link #length()} bytes and is valid until the next write. */
    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    public void reset() {
        length = 0;
    }

    /** Frees an array of more than 1 MiB by copying the contents, which should be short. */
    public void trimIfLarge() {
        if (array.length > LARGE_ARRAY_BYTES) {
            array = Arrays.copyOf(array, length + SPARE_BYTES);
        }
    }

    /** Discards the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = Objects.checkIndex(newLength, length + 1);
    }

    /** Appends {@code count} unspecified bytes for the caller to fill, and returns their offset. */
    public int reserve(int count) {
        int offset = length;
        if (count > array.length - offset) {
            growArray(Math.addExact(offset, count));
        }
        length = offset + count;
        return offset;
    }

    private void growArray(int minLength) {
        int spareBytes = minLength > LARGE_ARRAY_BYTES ? SPARE_BYTES : 0;
        array = Arrays.copyOf(array, Math.max(minLength + spareBytes, Math.max(minLength, array.length * 2)));
    }

    public void writeByte(int value) {
        int offset = reserve(1);
        array[offset] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeShort(int value) {
        writeByte(value >>> 8);
        writeByte(value);
    }

    public void writeInt(int value) {
        setInt(reserve(Integer.BYTES), value);
    }

    /** Overwrites four bytes at {@code offset}. */
    public void setInt(int offset, int value) {
        INT.set(array, offset, value);
    }

    public void writeLong(long value) {
        int offset = reserve(Long.BYTES);
        LONG.set(array, offset, value);
    }

    /** Appends the low {@code byteCount} bytes (1 to 8) of {@code value}. */
    public void writeLowBytes(long value, int byteCount) {
        writeLong(value << (Long.SIZE - Byte.SIZE * byteCount));
        length -= Long.BYTES - byteCount;
    }

    /** Appends {@code value} as an unsigned LEB128 integer. */
    public void writeVarInt(int value) {
        if ((value & ~0x7F) == 0) {
            writeByte(value);
        } else {
            writeVarLong(Integer.toUnsignedLong(value));
        }
    }

    /** Appends {@code value} as an unsigned LEB128 integer. */
    public void writeVarLong(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        writeByte((int) remaining);
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int sourceOffset, int count) {
        int offset = reserve(count);
        System.arraycopy(source, sourceOffset, array, offset, count);
    }

    /** Like {@link #writeBytes}, but faster if {@code count} is usually 16 or less. {@code source} must not be {@link #array()}. */
    public void writeShortBytes(byte[] source, int sourceOffset, int count) {
        byte[] target = array;
        if (Integer.compareUnsigned(count, SHORT_COPY_BYTES) > 0
                || sourceOffset > source.length - SHORT_COPY_BYTES
                || length > target.length - SHORT_COPY_BYTES) {
            writeBytes(source, sourceOffset, count);
            return;
        }
        NATIVE_LONG.set(target, length, (long) NATIVE_LONG.get(source, sourceOffset));
        NATIVE_LONG.set(target, length + Long.BYTES, (long) NATIVE_LONG.get(source, sourceOffset + Long.BYTES));
        length += count;
    }

    /** Appends the length of {@code source}, then its bytes. */
    public void writeSizedBytes(byte[] source) {
        writeSizedBytes(source, 0, source.length);
    }

    public void writeSizedBytes(byte[] source, int sourceOffset, int count) {
        writeVarInt(count);
        writeBytes(source, sourceOffset, count);
    }

    public void writeString(String value) {
        writeSizedBytes(value.getBytes(UTF_8));
    }

    /** Appends the size of {@code elements}, then calls {@code elementWriter} for each one. */
    public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
        writeVarInt(elements.size());
        elements.forEach(elementWriter);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }
}
