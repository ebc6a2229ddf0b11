package io.quorate.replication;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the fields of messages and durable records for {@link FieldReader}, or only measures their size. */
public final class FieldWriter {
    /** The index of a state in this list is its code. */
    static final List<TrustState> TRUST_CODES = List.of(TrustState.VERIFIED, TrustState.UNVERIFIED, TrustState.STALE);

    private static final int MIN_SHARED_BYTES = 64 << 10;

    private final @Nullable ByteBuffer output;

    /** If present, takes each large array instead of {@code output}. */
    private final @Nullable Consumer<byte[]> largeArraySink;

    private int byteCount;

    private FieldWriter(@Nullable ByteBuffer output, @Nullable Consumer<byte[]> largeArraySink) {
        this.output = output;
        this.largeArraySink = largeArraySink;
    }

    public static int measure(Consumer<FieldWriter> fields) {
        FieldWriter writer = new FieldWriter(null, null);
        fields.accept(writer);
        return writer.byteCount;
    }

    public static void encode(Consumer<FieldWriter> fields, ByteBuffer output) {
        fields.accept(new FieldWriter(output, null));
    }

    public static byte[] encode(Consumer<FieldWriter> fields) {
        byte[] bytes = new byte[measure(fields)];
        encode(fields, ByteBuffer.wrap(bytes));
        return bytes;
    }

    /** Returns the encoding in consecutive parts. They share the large arrays, whose copying would delay safepoints. */
    public static List<ByteBuffer> encodeParts(Consumer<FieldWriter> fields) {
        FieldWriter measurer = new FieldWriter(null, _ -> {});
        fields.accept(measurer);
        ByteBuffer output = ByteBuffer.allocate(measurer.byteCount).mark();
        List<ByteBuffer> parts = new ArrayList<>();
        fields.accept(new FieldWriter(output, array -> {
            parts.add(sliceSinceMark(output));
            parts.add(ByteBuffer.wrap(array));
            output.mark();
        }));
        parts.add(sliceSinceMark(output));
        return parts;
    }

    private static ByteBuffer sliceSinceMark(ByteBuffer buffer) {
        return buffer.duplicate().limit(buffer.position()).reset().slice();
    }

    public FieldWriter writeByte(int value) {
        byteCount += Byte.BYTES;
        if (output != null) {
            output.put((byte) value);
        }
        return this;
    }

    public FieldWriter writeLong(long value) {
        byteCount += Long.BYTES;
        if (output != null) {
            output.putLong(value);
        }
        return this;
    }

    public FieldWriter writeLength(int length) {
        byteCount += Integer.BYTES;
        if (output != null) {
            output.putInt(length);
        }
        return this;
    }

    public FieldWriter writeBytes(byte[] bytes) {
        writeLength(bytes.length);
        if (largeArraySink != null && bytes.length >= MIN_SHARED_BYTES) {
            largeArraySink.accept(bytes);
            return this;
        }
        byteCount += bytes.length;
        if (output != null) {
            output.put(bytes);
        }
        return this;
    }

    public FieldWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public FieldWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public FieldWriter writeTrust(TrustState trust) {
        return writeByte(TRUST_CODES.indexOf(trust));
    }

    public FieldWriter writePosition(LogPosition position) {
        return writeLong(position.epoch()).writeLong(position.index());
    }

    public FieldWriter writeBase(LogBase base) {
        return writePosition(base.position()).writeBytes(base.membership().encode());
    }

    public <T> FieldWriter writeList(List<T> elements, Consumer<T> elementWriter) {
        writeLength(elements.size());
        elements.forEach(elementWriter);
        return this;
    }
}
