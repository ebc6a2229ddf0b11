package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A change of a source row, by the entry at {@code logIndex}, that the build has yet to convert and record. */
record DeferredChange(long logIndex, byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after) {
    /** Follows the prefixes of the two {@link SuspectQueue}s in the same keyspace. */
    static final int QUEUE_PREFIX = SuspectQueue.MIN_PREFIX + 2;

    private static final int FORMAT_VERSION = 1;

    static DeferredChange decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        reader.checkFormatVersion("deferred row change", FORMAT_VERSION);
        return new DeferredChange(reader.readVarLong(), reader.readSizedBytes(), readImage(reader), readImage(reader));
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeVarLong(logIndex);
        writer.writeSizedBytes(primaryKey);
        writeImage(before, writer);
        writeImage(after, writer);
        return writer.toByteArray();
    }

    private static byte @Nullable [] readImage(ByteReader reader) {
        return reader.readBoolean() ? reader.readSizedBytes() : null;
    }

    private static void writeImage(byte @Nullable [] image, ByteWriter writer) {
        writer.writeBoolean(image != null);
        if (image != null) {
            writer.writeSizedBytes(image);
        }
    }
}
