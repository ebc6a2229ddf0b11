package io.quorate.store.entry;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import java.io.IOException;

/** Reads the entries and tombstones that {@link #encodeEntries} has copied from another cursor. */
public final class EncodedCursor extends EntryCursor {
    private final ByteReader reader;

    public EncodedCursor(byte[] encoded) {
        reader = new ByteReader(encoded);
    }

    public static byte[] encodeEntries(EntryCursor source) throws IOException {
        ByteWriter writer = new ByteWriter();
        while (source.advance()) {
            writer.writeBoolean(source.isTombstone());
            writer.writeVarInt(source.getKeyLength());
            writer.writeSizedBytes(source.getArray(), 0, source.getKeyLength() + source.getValueLength());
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
        entry.reset();
        entry.writeBytes(reader.array(), reader.skip(length), length);
        return true;
    }

    @Override
    public void close() {}
}
