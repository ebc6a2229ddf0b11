package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.value.Binary;
import org.jspecify.annotations.Nullable;

/**
 * The result of the statement numbered {@code sequence} of a router session, recorded when its entry is applied.
 *
 * @param insertId the id in the statement's response, which may be one that the statement gave explicitly
 * @param lastInsertId the new value of {@code LAST_INSERT_ID()}, or null if the statement left it unchanged
 * @param details the summary text and the warnings, in the SQL engine's encoding; only from group version 2 on
 */
public record SessionResult(
        long sessionId,
        long sequence,
        long affectedRows,
        long insertId,
        @Nullable Long lastInsertId,
        @Nullable Binary details) {
    private static final int ABSENT = 0;
    private static final int WITHOUT_LAST_INSERT_ID = 1;
    private static final int WITH_LAST_INSERT_ID = 2;
    private static final int DETAILS_FLAG = 4;

    public SessionResult(long sessionId, long sequence, long affectedRows, long insertId) {
        this(sessionId, sequence, affectedRows, insertId, null, null);
    }

    public static void writeOptional(@Nullable SessionResult result, ByteWriter writer) {
        if (result == null) {
            writer.writeByte(ABSENT);
            return;
        }
        writer.writeByte((result.lastInsertId == null ? WITHOUT_LAST_INSERT_ID : WITH_LAST_INSERT_ID)
                | (result.details == null ? 0 : DETAILS_FLAG));
        writer.writeLong(result.sessionId);
        writer.writeVarLong(result.sequence);
        writer.writeVarLong(result.affectedRows);
        writer.writeVarLong(result.insertId);
        if (result.lastInsertId != null) {
            writer.writeVarLong(result.lastInsertId);
        }
        if (result.details != null) {
            writer.writeSizedBytes(result.details.bytes());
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
                        (tag & WITH_LAST_INSERT_ID) != 0 ? reader.readVarLong() : null,
                        (tag & DETAILS_FLAG) != 0 ? new Binary(reader.readSizedBytes()) : null);
    }
}
