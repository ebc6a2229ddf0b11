package io.quorate.store.bulk;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.FileAccess;
import io.quorate.store.entry.EncodedCursor;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import io.quorate.store.sst.FileReference;
import io.quorate.store.sst.FlushedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A key range at one snapshot, which any process can read any number of times without the store.
 *
 * @param changes the input of one {@link EncodedCursor} each, from the newest; they replace the entries of the files
 * @param levels sequences of files that do not overlap, from the newest
 */
public record RangeInput(List<byte[]> changes, List<List<FileReference>> levels, long maxSequence) {
    public static RangeInput ofChanges(byte[] changes) {
        return new RangeInput(List.of(changes), List.of(), 0);
    }

    public static RangeInput readFrom(ByteReader reader) {
        return new RangeInput(
                reader.readList(reader::readSizedBytes),
                reader.readList(() ->
                        reader.readList(() -> new FileReference(Path.of(reader.readString()), reader.readVarLong()))),
                reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(changes, writer::writeSizedBytes);
        writer.writeList(
                levels,
                level -> writer.writeList(level, file -> {
                    writer.writeString(file.path().toAbsolutePath().toString());
                    writer.writeVarLong(file.size());
                }));
        writer.writeVarLong(maxSequence);
    }

    /** Returns the input of a {@link LiveEntryCursor}, in a list that the caller may extend. */
    public List<EntryCursor> openCursors(KeyRange range, FileAccess access) throws IOException {
        List<EntryCursor> cursors = new ArrayList<>();
        changes.forEach(encoded -> cursors.add(new EncodedCursor(encoded)));
        cursors.addAll(FlushedFiles.openLevels(levels, range, maxSequence, access));
        return cursors;
    }
}
