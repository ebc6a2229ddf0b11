package io.quorate.store.payload;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The result of the statement numbered {@code sequence} of a router session, recorded when its entry is applied.
 *
 * @param insertId the id in the statement's response, which may be one that the statement gave explicitly
 * @param lastInsertId the new value of {@code LAST_INSERT_ID()}, or null if the statement left it unchanged
 */
public record SessionResult(
        long sessionId,
        long sequence,
        long affectedRows,
        long insertId,
        @Nullable Long lastInsertId) {
    private static final int ABSENT = 0;
    private static final int WITHOUT_LAST_INSERT_ID = 1;
    private static final int WITH_LAST_INSERT_ID = 2;

    public SessionResult(long sessionId, long sequence, long affectedRows, long insertId) {
        this(sessionId, sequence, affectedRows, insertId, null);
    }

    public static void writeOptional(@Nullable SessionResult result, ByteWriter writer) {
        if (result == null) {
            writer.writeByte(ABSENT);
            return;
        }
        writer.writeByte(result.lastInsertId == null ? WITHOUT_LAST_INSERT_ID : WITH_LAST_INSERT_ID);
        writer.writeLong(result.sessionId);
        writer.writeVarLong(result.sequence);
        writer.writeVarLong(result.affectedRows);
        writer.writeVarLong(result.insertId);
        if (result.lastInsertId != null) {
            writer.writeVarLong(result.lastInsertId);
        }
    }

    public static @Nullable SessionResult readOptional(ByteReader reader) {
        int tag = reader.readByte();
        return tag == ABSENT
                ? null
                : new SessionResult(
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        tag == WITH_LAST_INSERT_ID ? reader.readVarLong() : null);
    }
}
