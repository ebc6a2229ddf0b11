package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;

/**
 * A group whose data a recovery or restore has continued under a new group id. The entries above the previous
 * ancestor's {@code lastIndex}, and up to this one's, were committed under {@code groupId}.
 *
 * @param groupId {@link #UNKNOWN_GROUP_ID} for a backup that does not record it
 */
public record Ancestor(long groupId, long lastIndex) {
    public static final long UNKNOWN_GROUP_ID = 0;

    /** Returns the payload that extends the lineage by this ancestor. Needs group version 4. */
    public byte[] encodeEntry() {
        ByteWriter writer = PayloadKind.ANCESTOR.startPayload();
        writer.writeLong(groupId);
        writer.writeVarLong(lastIndex);
        return writer.toByteArray();
    }

    public static Ancestor decodeEntry(ByteReader body) {
        return new Ancestor(body.readLong(), body.readVarLong());
    }
}
