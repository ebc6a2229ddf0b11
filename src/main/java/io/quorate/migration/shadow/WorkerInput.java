package io.quorate.migration.shadow;

import io.quorate.migration.sort.RunMerger;
import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.FileAccess;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.bulk.RangeInput;
import io.quorate.store.entry.EncodedCursor;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a task reads in a worker process. Closing it releases the table files.
 *
 * @param runs the sorted runs whose entries {@code range} replaces
 * @param followingKey the first key after the range, if a read-back looks for duplicates
 */
record WorkerInput(RangeInput range, List<SortedRun> runs, byte @Nullable [] followingKey, Closeable pin)
        implements Closeable {
    static WorkerInput readFrom(ByteReader reader, Path directory) {
        return new WorkerInput(
                RangeInput.readFrom(reader),
                SortedRun.readReferences(reader, directory),
                reader.readBoolean() ? reader.readSizedBytes() : null,
                () -> {});
    }

    void writeTo(ByteWriter writer) {
        range.writeTo(writer);
        SortedRun.writeReferences(runs, writer);
        writer.writeBoolean(followingKey != null);
        if (followingKey != null) {
            writer.writeSizedBytes(followingKey);
        }
    }

    EntryCursor openCursor(KeyRange keys, FileAccess access) throws IOException {
        if (runs.isEmpty()) {
            return range.openCursor(keys, access);
        }
        return new LiveEntryCursor(
                List.of(new EncodedCursor(range.changes().getFirst()), RunMerger.openRuns(runs, keys)));
    }

    @Override
    public void close() throws IOException {
        pin.close();
    }
}
