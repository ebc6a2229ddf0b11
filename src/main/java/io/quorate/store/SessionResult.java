package io.quorate.store;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The result of the statement numbered {@code sequence} of a router session, recorded when its entry is applied. */
public record SessionResult(long sessionId, long sequence, long affectedRows, long insertId) {
    static void writeOptional(@Nullable SessionResult result, ByteWriter writer) {
        writer.writeBoolean(result != null);
        if (result != null) {
            writer.writeLong(result.sessionId);
            writer.writeVarLong(result.sequence);
            writer.writeVarLong(result.affectedRows);
            writer.writeVarLong(result.insertId);
        }
    }

    static @Nullable SessionResult readOptional(ByteReader reader) {
        return reader.readBoolean()
                ? new SessionResult(reader.readLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong())
                : null;
    }
}
