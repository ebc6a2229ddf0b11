package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.nio.ByteBuffer;

/**
 * The start of a log entry's payload: the format version, the code of the kind and, in format version 2, the commit
 * time. A payload is built without the time, which the primary adds when it appends the entry.
 *
 * @param commitTimeMicros microseconds since 1970, or {@link #NO_COMMIT_TIME} before group version 4 and in a nested payload
 */
public record PayloadHeader(PayloadKind kind, long commitTimeMicros) {
    public static final long NO_COMMIT_TIME = 0;

    private static final int FORMAT_WITHOUT_TIME = 1;
    private static final int FORMAT_WITH_TIME = 2;
    private static final int TIME_OFFSET = 2;

    static void writeWithoutTime(PayloadKind kind, ByteWriter writer) {
        writer.writeByte(FORMAT_WITHOUT_TIME);
        writer.writeByte(kind.getCode());
    }

    /** Leaves {@code reader} at the body. */
    public static PayloadHeader read(ByteReader reader) {
        int formatVersion = reader.checkFormatVersion("log entry payload", FORMAT_WITH_TIME);
        PayloadKind kind = PayloadKind.fromCode(reader.readByte());
        return new PayloadHeader(kind, formatVersion == FORMAT_WITH_TIME ? reader.readLong() : NO_COMMIT_TIME);
    }

    public static boolean hasTimeField(byte[] payload) {
        return payload[0] == FORMAT_WITH_TIME;
    }

    /** Returns a copy of {@code payload} whose header has a field for {@link #setCommitTime}. */
    public static byte[] copyWithTimeField(byte[] payload) {
        if (hasTimeField(payload)) {
            return payload.clone();
        }
        byte[] copy = new byte[payload.length + Long.BYTES];
        copy[0] = FORMAT_WITH_TIME;
        copy[1] = payload[1];
        System.arraycopy(payload, TIME_OFFSET, copy, TIME_OFFSET + Long.BYTES, payload.length - TIME_OFFSET);
        return copy;
    }

    /** Changes {@code payload}, which must be a result of {@link #copyWithTimeField} that no log holds yet. */
    public static void setCommitTime(byte[] payload, long commitTimeMicros) {
        ByteBuffer.wrap(payload).putLong(TIME_OFFSET, commitTimeMicros);
    }
}
