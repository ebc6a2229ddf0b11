package io.quorate.migration.sort;

import io.quorate.platform.FileAccess;
import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A file of entries in key order: data frames up to {@code dataBytes}, then one frame with the format version, the
 * last key and a sparse index. Each entry stores the length of the key prefix that it shares with the previous entry
 * of its frame, the lengths of the key suffix and the value, the key suffix and the value.
 */
public record SortedRun(Path path, long dataBytes, int maxFrameBytes) {
    static final int FORMAT_VERSION = 1;

    /** The first key of the data frame at {@code position}. */
    record IndexEntry(byte[] key, long position) {}

    record Index(byte[] lastKey, List<IndexEntry> entries) {
        void writeTo(ByteWriter writer) {
            writer.writeByte(FORMAT_VERSION);
            writer.writeSizedBytes(lastKey);
            writer.writeList(entries, entry -> {
                writer.writeSizedBytes(entry.key());
                writer.writeVarLong(entry.position());
            });
        }
    }

    /** Opens the file for each frame, so that the limit on open files does not bound the fan-in of a merge. */
    ByteReader readFrame(long position, FileAccess access, ByteWriter frame) throws IOException {
        try (FileChannel channel = access.openChannel(path)) {
            return Frames.readFrame(channel, access, position, (int) Math.min(maxFrameBytes, dataBytes - position), frame);
        }
    }

    /** Reads through the page cache, because every task of a merge needs the index. */
    Index readIndex() throws IOException {
        ByteReader reader;
        try (FileChannel channel = FileChannel.open(path)) {
            reader = Frames.readFrame(channel, dataBytes, new ByteWriter());
        }
        reader.checkFormatVersion("sorted run", FORMAT_VERSION);
        return new Index(
                reader.readSizedBytes(),
                reader.readList(() -> new IndexEntry(reader.readSizedBytes(), reader.readVarLong())));
    }

    public static void deleteRuns(List<SortedRun> runs) throws IOException {
        for (SortedRun run : runs) {
            Files.deleteIfExists(run.path);
        }
    }

    /** Reads references to runs in {@code directory}. */
    public static List<SortedRun> readReferences(ByteReader reader, Path directory) {
        return reader.readList(
                () -> new SortedRun(directory.resolve(reader.readString()), reader.readVarLong(), reader.readVarInt()));
    }

    public static void writeReferences(List<SortedRun> runs, ByteWriter writer) {
        writer.writeList(runs, run -> {
            writer.writeString(String.valueOf(run.path.getFileName()));
            writer.writeVarLong(run.dataBytes);
            writer.writeVarInt(run.maxFrameBytes);
        });
    }
}
