package io.quorate.node.snapshot;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The requests and responses of a snapshot transfer, and their wire format. */
sealed interface SnapshotMessage {
    String SERVICE = "snapshot";
    int FORMAT_VERSION = 1;
    int CHUNK_BYTES = 256 << 10;

    /** Asks for the {@link Manifest} of snapshot {@code resumedId} if the peer still has it, or else of a new one. */
    record Open(long groupId, long minimumIndex, long resumedId) implements SnapshotMessage {}

    /** Asks for the {@link Chunk} at {@code offset} of a file. */
    record Read(long snapshotId, String fileName, long offset) implements SnapshotMessage {}

    /** Lets the peer delete the snapshot. Answered with {@link Unavailable}. */
    record Release() implements SnapshotMessage {}

    record Manifest(long snapshotId, long appliedIndex, List<SnapshotFile> files) implements SnapshotMessage {}

    record Chunk(byte[] bytes) implements SnapshotMessage {}

    record Unavailable(String reason) implements SnapshotMessage {}

    record SnapshotFile(String name, long byteCount) {}

    default byte[] encode() {
        return FieldWriter.encode(writer -> writeFields(writer.writeByte(FORMAT_VERSION)));
    }

    private void writeFields(FieldWriter writer) {
        switch (this) {
            case Open(long groupId, long minimumIndex, long resumedId) ->
                writer.writeByte('O').writeLong(groupId).writeLong(minimumIndex).writeLong(resumedId);
            case Read(long snapshotId, String fileName, long offset) ->
                writer.writeByte('R')
                        .writeLong(snapshotId)
                        .writeString(fileName)
                        .writeLong(offset);
            case Release() -> writer.writeByte('X');
            case Manifest(long snapshotId, long appliedIndex, List<SnapshotFile> files) ->
                writer.writeByte('M')
                        .writeLong(snapshotId)
                        .writeLong(appliedIndex)
                        .writeList(
                                files, file -> writer.writeString(file.name()).writeLong(file.byteCount()));
            case Chunk(byte[] bytes) -> writer.writeByte('C').writeBytes(bytes).writeLong(computeChecksum(bytes));
            case Unavailable(String reason) -> writer.writeByte('U').writeString(reason);
        }
    }

    static SnapshotMessage decode(byte[] bytes) {
        return FieldReader.decode("snapshot message", FORMAT_VERSION, ByteBuffer.wrap(bytes), reader -> {
            byte type = reader.readByte();
            return switch (type) {
                case 'O' -> new Open(reader.readLong(), reader.readCounter(), reader.readLong());
                case 'R' -> new Read(reader.readLong(), readFileName(reader), reader.readCounter());
                case 'X' -> new Release();
                case 'M' ->
                    new Manifest(
                            reader.readLong(),
                            reader.readCounter(),
                            reader.readList(() -> new SnapshotFile(readFileName(reader), reader.readCounter())));
                case 'C' -> readChunk(reader);
                case 'U' -> new Unavailable(reader.readString());
                default -> throw reader.createError("unknown message type=" + type);
            };
        });
    }

    private static String readFileName(FieldReader reader) {
        String name = reader.readString();
        if (!name.matches("\\w[\\w.-]{0,99}")) {
            throw reader.createError("a file name is not a plain name");
        }
        return name;
    }

    private static Chunk readChunk(FieldReader reader) {
        byte[] bytes = reader.readBytes();
        if (reader.readLong() != computeChecksum(bytes)) {
            throw reader.createError("a chunk has a wrong checksum");
        }
        return new Chunk(bytes);
    }

    private static long computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }
}
