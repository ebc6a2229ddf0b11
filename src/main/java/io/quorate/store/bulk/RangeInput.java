package io.quorate.store.bulk;

import io.quorate.platform.FileAccess;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.entry.EncodedCursor;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.FlushedFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A key range at one snapshot, in a form that another process can read.
 *
 * @param changes the encoded entries that replace those of the files, from the newest
 */
public record RangeInput(List<byte[]> changes, List<List<FlushedFiles.FileReference>> levels, long maxSequence) {
    /** No compaction deletes a file of {@code input} until {@code pin} is closed. */
    public record Pinned(RangeInput input, Closeable pin) {}

    public static RangeInput readFrom(ByteReader reader) {
        return new RangeInput(
                reader.readList(reader::readSizedBytes),
                reader.readList(() -> reader.readList(
                        () -> new FlushedFiles.FileReference(Path.of(reader.readString()), reader.readVarLong()))),
                reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(changes, writer::writeSizedBytes);
        writer.writeList(
                levels,
                level -> writer.writeList(level, file -> {
                    writer.writeString(file.path().toString());
                    writer.writeVarLong(file.size());
                }));
        writer.writeVarLong(maxSequence);
    }

    public EntryCursor openCursor(KeyRange range, FileAccess access) throws IOException {
        return FlushedFiles.openLevels(
                changes.stream().<EntryCursor>map(EncodedCursor::new).toList(), levels, range, maxSequence, access);
    }
}
