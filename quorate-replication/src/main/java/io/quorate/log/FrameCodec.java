package io.quorate.log;

import io.quorate.replication.EntryKind;
import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import io.quorate.replication.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The disk format of a {@link Frame}: CRC-32C of the rest, body length, salt, fsynced offset, body, and padding to a
 * multiple of 8 bytes. The salt is random for each use of a file, which invalidates the frames of earlier uses.
 *
 * <p>Integers are big-endian. The body is a version byte, a type byte and the fields of that type:
 *
 * <ol>
 *   <li>Header: sequence, sequence of the previous segment, first index, and the retained earlier entries that are not data.
 *   <li>Entries: a count, and for each entry its epoch (8 bytes), index (8), kind (1), payload length (4) and payload.
 *   <li>End: none. A newer segment exists.
 * </ol>
 *
 * <p>Headers order the segments, whose file names are random. An invalid frame in the last segment is a torn tail, unless
 * the fsynced offset of a later frame covers it.
 */
final class FrameCodec {
    static final int LENGTH_OFFSET = 4;
    static final int SALT_OFFSET = 8;
    static final int SYNCED_OFFSET = 16;
    static final int PREFIX_BYTES = 24;
    static final int ALIGNMENT = 8;

    private static final int FORMAT_VERSION = 1;
    private static final byte HEADER = 1;
    private static final byte ENTRIES = 2;
    private static final byte END = 3;

    private FrameCodec() {}

    static int getEncodedSize(Frame frame) {
        return getPaddedSize(FieldWriter.measure(writer -> writeBody(writer, frame)));
    }

    static int getPaddedSize(int bodyBytes) {
        return DirectIo.alignUp(PREFIX_BYTES + bodyBytes, ALIGNMENT);
    }

    /** Replaces the content of {@code output} with the frame, and flips it. */
    static void encode(Frame frame, long salt, long syncedOffset, ByteBuffer output) {
        FieldWriter.encode(writer -> writeBody(writer, frame), output.clear().position(PREFIX_BYTES));
        int bodyBytes = output.position() - PREFIX_BYTES;
        writePrefix(bodyBytes, salt, syncedOffset, output);
        output.putInt(0, computeChecksum(output, PREFIX_BYTES + bodyBytes));
        while (output.position() % ALIGNMENT != 0) {
            output.put((byte) 0);
        }
        output.flip();
    }

    /** Like {@link #encode}, in parts that share the large payloads of {@code frame}. */
    static List<ByteBuffer> encodeParts(Frame frame, long salt, long syncedOffset) {
        List<ByteBuffer> parts = new ArrayList<>(FieldWriter.encodeParts(writer -> writeBody(writer, frame)));
        int bodyBytes = parts.stream().mapToInt(ByteBuffer::remaining).sum();
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        writePrefix(bodyBytes, salt, syncedOffset, prefix);
        CRC32C checksum = new CRC32C();
        checksum.update(prefix.slice(Integer.BYTES, PREFIX_BYTES - Integer.BYTES));
        parts.forEach(part -> checksum.update(part.duplicate()));
        parts.addFirst(prefix.putInt(0, (int) checksum.getValue()));
        parts.add(ByteBuffer.allocate(getPaddedSize(bodyBytes) - PREFIX_BYTES - bodyBytes));
        return parts;
    }

    private static void writePrefix(int bodyBytes, long salt, long syncedOffset, ByteBuffer prefix) {
        prefix.putInt(LENGTH_OFFSET, bodyBytes).putLong(SALT_OFFSET, salt).putLong(SYNCED_OFFSET, syncedOffset);
    }

    /** Returns the checksum of a record of {@code length} bytes, whose first four bytes hold that checksum. */
    static int computeChecksum(ByteBuffer record, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(record.slice(Integer.BYTES, length - Integer.BYTES));
        return (int) checksum.getValue();
    }

    static Frame decodeBody(ByteBuffer body) {
        return FieldReader.decode("log segment", FORMAT_VERSION, body, reader -> {
            byte type = reader.readByte();
            return switch (type) {
                case HEADER ->
                    new Frame.Header(
                            reader.readCounter(), reader.readCounter(), reader.readCounter(), readEntries(reader));
                case ENTRIES -> new Frame.Entries(readEntries(reader));
                case END -> new Frame.End();
                default -> throw reader.createError("unknown frame type=" + type);
            };
        });
    }

    private static void writeBody(FieldWriter writer, Frame frame) {
        writer.writeByte(FORMAT_VERSION);
        switch (frame) {
            case Frame.Header header -> {
                writer.writeByte(HEADER).writeLong(header.sequence()).writeLong(header.previousSequence());
                writeEntries(writer.writeLong(header.firstIndex()), header.controlEntries());
            }
            case Frame.Entries(List<LogEntry> entries) -> writeEntries(writer.writeByte(ENTRIES), entries);
            case Frame.End() -> writer.writeByte(END);
        }
    }

    private static void writeEntries(FieldWriter writer, List<LogEntry> entries) {
        writer.writeLength(entries.size());
        for (LogEntry entry : entries) {
            writer.writeLong(entry.epoch()).writeLong(entry.index());
            writer.writeByte(entry.kind().getCode()).writeBytes(entry.payload());
        }
    }

    private static List<LogEntry> readEntries(FieldReader reader) {
        return reader.readList(() -> new LogEntry(
                reader.readCounter(), reader.readCounter(), EntryKind.fromCode(reader.readByte()), reader.readBytes()));
    }
}
