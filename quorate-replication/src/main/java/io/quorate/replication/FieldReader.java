package io.quorate.replication;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads what {@link FieldWriter} wrote. Invalid input causes {@link MalformedDataException} and no other exception. */
public final class FieldReader {
    /** Leaves room for arithmetic on epochs and indexes without overflow. */
    private static final long MAX_COUNTER = 1L << 62;

    private final String formatName;
    private final ByteBuffer input;

    private FieldReader(String formatName, ByteBuffer input) {
        this.formatName = formatName;
        this.input = input;
    }

    /** Decodes all of {@code input}, which starts with a format version byte. */
    public static <T> T decode(
            String formatName, int supportedVersion, ByteBuffer input, Function<FieldReader, T> fields) {
        FieldReader reader = new FieldReader(formatName, input);
        try {
            int version = Byte.toUnsignedInt(input.get());
            if (version != supportedVersion) {
                throw reader.createError(
                        "format version=%d, supported version=%d; run the release that wrote it, or a newer one"
                                .formatted(version, supportedVersion));
            }
            T value = fields.apply(reader);
            if (input.hasRemaining()) {
                throw reader.createError(input.remaining() + " trailing bytes");
            }
            return value;
        } catch (BufferUnderflowException e) {
            throw reader.createError("the input is truncated");
        }
    }

    public MalformedDataException createError(String reason) {
        return new MalformedDataException("cannot decode " + formatName + ": " + reason);
    }

    public boolean hasRemaining() {
        return input.hasRemaining();
    }

    public byte readByte() {
        return input.get();
    }

    public long readLong() {
        return input.getLong();
    }

    /** Reads an epoch, an index or another non-negative number. */
    public long readCounter() {
        long value = input.getLong();
        if (value < 0 || value > MAX_COUNTER) {
            throw createError("counter=" + value + " is out of range");
        }
        return value;
    }

    /** Reads a number of bytes or elements, which cannot exceed the number of remaining bytes. */
    public int readLength() {
        int length = input.getInt();
        if (length < 0 || length > input.remaining()) {
            throw createError("length=" + length + ", remaining bytes=" + input.remaining());
        }
        return length;
    }

    public byte[] readBytes() {
        byte[] bytes = new byte[readLength()];
        input.get(bytes);
        return bytes;
    }

    public boolean readBoolean() {
        return input.get() != 0;
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    /** Reads a one-byte index into {@code values}. */
    public <T> T readCode(List<T> values) {
        return decodeCode(Byte.toUnsignedInt(input.get()), values);
    }

    public <T> T decodeCode(int code, List<T> values) {
        if (code >= values.size()) {
            throw createError("code=" + code + " is not an index of " + values);
        }
        return values.get(code);
    }

    public TrustState readTrust() {
        return readCode(FieldWriter.TRUST_CODES);
    }

    public LogPosition readPosition() {
        return new LogPosition(readCounter(), readCounter());
    }

    public LogBase readBase() {
        return new LogBase(readPosition(), Membership.decode(readBytes()));
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = readLength(); remaining > 0; remaining--) {
            elements.add(elementReader.get());
        }
        return elements;
    }
}
