package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node to keep the log entries above {@code index}, with their history, for a reader of the log.
 *
 * @param maxLogBytes the log size beyond which a node trims the oldest of those entries
 */
public record RetentionHold(long index, long maxLogBytes) {
    /** The payload that sets the hold {@code name}, or releases it if {@code hold} is null. Needs group version 4. */
    public record Change(String name, @Nullable RetentionHold hold) {
        public byte[] encode() {
            ByteWriter writer = PayloadKind.RETENTION_HOLD.startPayload();
            writer.writeString(name);
            if (hold != null) {
                writer.writeBytes(hold.encode());
            }
            return writer.toByteArray();
        }

        public static Change decode(ByteReader body) {
            return new Change(body.readString(), body.hasRemaining() ? RetentionHold.decode(body) : null);
        }
    }

    public RetentionHold {
        if (index < 0 || maxLogBytes < 0) {
            throw new IllegalArgumentException(
                    "invalid retention hold: index=%d, maxLogBytes=%d, expected values of at least 0"
                            .formatted(index, maxLogBytes));
        }
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(index);
        writer.writeVarLong(maxLogBytes);
        return writer.toByteArray();
    }

    public static RetentionHold decode(ByteReader reader) {
        return new RetentionHold(reader.readVarLong(), reader.readVarLong());
    }
}
