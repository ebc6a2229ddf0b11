package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a log entry's payload: the format version, the code of the kind and, in format version 2, the commit
 * time. A payload is built without the time, which the primary adds when it appends the entry.
 *
 * @param commitTimeMicros microseconds since 1970, or {@link #NO_COMMIT_TIME} before group version 4 and in a nested payload
 * @param account the SQL account of a large write or of DDL, which follows the time in format version 3
 */
public record PayloadHeader(
        PayloadKind kind, long commitTimeMicros, @Nullable String account) {
    public static final long NO_COMMIT_TIME = 0;

    private static final int FORMAT_WITHOUT_TIME = 1;
    private static final int FORMAT_WITH_TIME = 2;
    private static final int FORMAT_WITH_ACCOUNT = 3;
    private static final int TIME_OFFSET = 2;

    static void writeWithoutTime(PayloadKind kind, ByteWriter writer) {
        writer.writeByte(FORMAT_WITHOUT_TIME);
        writer.writeByte(kind.getCode());
    }

    /** Leaves {@code reader} at the body. */
    public static PayloadHeader read(ByteReader reader) {
        int formatVersion = reader.checkFormatVersion("log entry payload", FORMAT_WITH_ACCOUNT);
        PayloadKind kind = PayloadKind.fromCode(reader.readByte());
        return new PayloadHeader(
                kind,
                formatVersion >= FORMAT_WITH_TIME ? reader.readLong() : NO_COMMIT_TIME,
                formatVersion == FORMAT_WITH_ACCOUNT ? reader.readString() : null);
    }

    public static boolean hasTimeField(byte[] payload) {
        return payload[0] >= FORMAT_WITH_TIME;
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

    /** Like {@link #copyWithTimeField}, and the header also names {@code account}. */
    public static byte[] copyWithAccount(byte[] payload, String account) {
        ByteReader body = new ByteReader(payload);
        ByteWriter header = new ByteWriter();
        header.writeByte(FORMAT_WITH_ACCOUNT);
        header.writeByte(read(body).kind().getCode());
        header.writeLong(NO_COMMIT_TIME);
        header.writeString(account);
        return ByteBuffer.allocate(header.length() + body.remaining())
                .put(header.array(), 0, header.length())
                .put(payload, body.position(), body.remaining())
                .array();
    }

    /** Changes {@code payload}, which must be a result of {@link #copyWithTimeField} that no log holds yet. */
    public static void setCommitTime(byte[] payload, long commitTimeMicros) {
        ByteBuffer.wrap(payload).putLong(TIME_OFFSET, commitTimeMicros);
    }
}
