package io.quorate.node.snapshot;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/** The requests and responses of a snapshot transfer, and their wire format. */
sealed interface SnapshotMessage {
    String SERVICE = "snapshot";
    int FORMAT_VERSION = 1;
    int CHUNK_BYTES = 256 << 10;

    byte OPEN_TYPE = 'O';
    byte READ_TYPE = 'R';
    byte RELEASE_TYPE = 'X';
    byte MANIFEST_TYPE = 'M';
    byte ACKNOWLEDGED_MANIFEST_TYPE = 'N';
    byte ACKNOWLEDGE_TYPE = 'A';
    byte PINNED_FILES_TYPE = 'P';
    byte CHUNK_TYPE = 'C';
    byte UNAVAILABLE_TYPE = 'U';

    /** Asks for the {@link Manifest} of snapshot {@code resumedId} if the peer still has it, or else of a new one. */
    record Open(long groupId, long minimumIndex, long resumedId) implements SnapshotMessage {}

    /** Asks for the {@link Chunk} at {@code offset} of a file. */
    record Read(long snapshotId, String fileName, long offset) implements SnapshotMessage {}

    /** Lets the peer delete the snapshot. Answered with {@link Unavailable}. */
    record Release() implements SnapshotMessage {}

    /** Lets the peer delete a file that the receiver holds durably. Answered with {@link PinnedFiles}. */
    record Acknowledge(long snapshotId, String fileName) implements SnapshotMessage {}

    /** {@code acceptsAcknowledgements} is set only for a member. */
    record Manifest(long snapshotId, long appliedIndex, List<SnapshotFile> files, boolean acceptsAcknowledgements)
            implements SnapshotMessage {}

    /** Some files that only the snapshot keeps on the peer's disk, which the receiver should copy next. */
    record PinnedFiles(List<String> names) implements SnapshotMessage {}

    record Chunk(byte[] bytes) implements SnapshotMessage {}

    record Unavailable(String reason) implements SnapshotMessage {}

    record SnapshotFile(String name, long byteCount) {
        static SnapshotFile describeFile(Path path) {
            return new SnapshotFile(path.toFile().getName(), path.toFile().length());
        }

        /** Returns whether neither a store nor a build changes the file after the snapshot is installed. */
        boolean isImmutable() {
            return name.endsWith(".sst") || name.endsWith(".run");
        }

        boolean isTableFile() {
            return name.matches("\\d+\\.sst");
        }
    }

    default byte[] encode() {
        return FieldWriter.encode(writer -> writeFields(writer.writeByte(FORMAT_VERSION)));
    }

    private void writeFields(FieldWriter writer) {
        switch (this) {
            case Open(long groupId, long minimumIndex, long resumedId) ->
                writer.writeByte(OPEN_TYPE)
                        .writeLong(groupId)
                        .writeLong(minimumIndex)
                        .writeLong(resumedId);
            case Read(long snapshotId, String fileName, long offset) ->
                writer.writeByte(READ_TYPE)
                        .writeLong(snapshotId)
                        .writeString(fileName)
                        .writeLong(offset);
            case Release() -> writer.writeByte(RELEASE_TYPE);
            case Acknowledge(long snapshotId, String fileName) ->
                writer.writeByte(ACKNOWLEDGE_TYPE).writeLong(snapshotId).writeString(fileName);
            case PinnedFiles(List<String> names) ->
                writer.writeByte(PINNED_FILES_TYPE).writeList(names, writer::writeString);
            case Manifest(
                    long snapshotId,
                    long appliedIndex,
                    List<SnapshotFile> files,
                    boolean acceptsAcknowledgements) ->
                writer.writeByte(acceptsAcknowledgements ? ACKNOWLEDGED_MANIFEST_TYPE : MANIFEST_TYPE)
                        .writeLong(snapshotId)
                        .writeLong(appliedIndex)
                        .writeList(
                                files, file -> writer.writeString(file.name()).writeLong(file.byteCount()));
            case Chunk(byte[] bytes) ->
                writer.writeByte(CHUNK_TYPE).writeBytes(bytes).writeLong(computeChecksum(bytes));
            case Unavailable(String reason) ->
                writer.writeByte(UNAVAILABLE_TYPE).writeString(reason);
        }
    }

    static SnapshotMessage decode(byte[] bytes) {
        return FieldReader.decode("snapshot message", FORMAT_VERSION, ByteBuffer.wrap(bytes), reader -> {
            byte type = reader.readByte();
            return switch (type) {
                case OPEN_TYPE -> new Open(reader.readLong(), reader.readCounter(), reader.readLong());
                case READ_TYPE -> new Read(reader.readLong(), readFileName(reader), reader.readCounter());
                case RELEASE_TYPE -> new Release();
                case ACKNOWLEDGE_TYPE -> new Acknowledge(reader.readLong(), readFileName(reader));
                case PINNED_FILES_TYPE -> new PinnedFiles(reader.readList(() -> readFileName(reader)));
                case MANIFEST_TYPE, ACKNOWLEDGED_MANIFEST_TYPE ->
                    new Manifest(
                            reader.readLong(),
                            reader.readCounter(),
                            reader.readList(() -> new SnapshotFile(readFileName(reader), reader.readCounter())),
                            type == ACKNOWLEDGED_MANIFEST_TYPE);
                case CHUNK_TYPE -> readChunk(reader);
                case UNAVAILABLE_TYPE -> new Unavailable(reader.readString());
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
