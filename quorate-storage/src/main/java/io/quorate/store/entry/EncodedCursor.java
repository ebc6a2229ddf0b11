package io.quorate.store.entry;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the entries and tombstones that {@link #encodeEntries} has copied from another cursor. */
public final class EncodedCursor extends EntryCursor {
    private final ByteReader reader;

    public EncodedCursor(byte[] encoded) {
        reader = new ByteReader(encoded);
    }

    /** Returns the remaining entries of {@code source}, or null if they exceed {@code maxBytes}. */
    public static byte @Nullable [] encodeEntries(EntryCursor source, int maxBytes) throws IOException {
        ByteWriter writer = new ByteWriter();
        while (source.advance()) {
            int length = source.getKeyLength() + source.getValueLength();
            if (length > maxBytes - writer.length()) {
                return null;
            }
            writer.writeBoolean(source.isTombstone());
            writer.writeVarInt(source.getKeyLength());
            writer.writeSizedBytes(source.getArray(), 0, length);
        }
        return writer.toByteArray();
    }

    @Override
    public boolean advance() {
        if (!reader.hasRemaining()) {
            return false;
        }
        tombstone = reader.readBoolean();
        keyLength = reader.readVarInt();
        int length = reader.readVarInt();
        RowMemory.reserveRow(length);
        entry.reset();
        entry.writeBytes(reader.array(), reader.skip(length), length);
        return true;
    }

    @Override
    public void close() {}
}
