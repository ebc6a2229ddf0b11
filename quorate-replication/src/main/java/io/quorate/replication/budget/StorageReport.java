package io.quorate.replication.budget;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.nio.ByteBuffer;

/**
 * What each member periodically tells all others, so that any of them can continue as primary. No safety rule depends
 * on it.
 *
 * @param storedIndex the member holds the committed entries up to this index, and needs only later ones from its peers
 * @param headroomBytes its free space above the threshold for growth; negative below it
 */
public record StorageReport(long storedIndex, long headroomBytes) {
    private static final int FORMAT_VERSION = 1;

    public byte[] encode() {
        return FieldWriter.encode(writer ->
                writer.writeByte(FORMAT_VERSION).writeLong(storedIndex).writeLong(headroomBytes));
    }

    public static StorageReport decode(byte[] bytes) {
        return FieldReader.decode(
                "storage report",
                FORMAT_VERSION,
                ByteBuffer.wrap(bytes),
                reader -> new StorageReport(reader.readCounter(), reader.readLong()));
    }
}
