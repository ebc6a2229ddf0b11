package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.sort.SortedRun;
import io.quorate.store.bulk.RangeInput;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that varies between the tasks of a {@link TaskJob}. Immutable, so several attempts can share it.
 *
 * @param logIndex the applied index of the snapshot that {@code entries} show
 * @param rowsPerEntry the progress that one entry represents, in source rows
 * @param entries the source rows, the entries to copy or read back, or the backlog of a merge; null if only a RocksDB
 *     iterator can read them
 * @param isIteratorSample whether the digests must not come from {@code entries}, so that a defect of the direct reads
 *     shows
 * @param runs the sorted runs of a merge, all in one directory
 * @param followingKey for a read-back that looks for duplicates, the first key after its range
 */
record TaskInput(
        Task task,
        long logIndex,
        double rowsPerEntry,
        @Nullable RangeInput entries,
        boolean isIteratorSample,
        List<SortedRun> runs,
        byte @Nullable [] followingKey) {
    /** Returns whether only {@link PreparedTask#runInNode} can run the task. */
    boolean needsStore() {
        return entries == null || isIteratorSample;
    }

    static TaskInput decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        return new TaskInput(
                Task.readFrom(reader.readVarInt(), reader),
                reader.readVarLong(),
                Double.longBitsToDouble(reader.readLong()),
                RangeInput.readFrom(reader),
                false,
                SortedRun.readReferences(reader, Path.of(reader.readString())),
                reader.readBoolean() ? reader.readSizedBytes() : null);
    }

    /** The encoding has no version, and is only for a process of the same build. */
    byte[] encode() {
        if (entries == null || isIteratorSample) {
            throw new IllegalStateException("task " + task.number() + " needs the store, and cannot be encoded");
        }
        ByteWriter writer = new ByteWriter();
        writer.writeVarInt(task.number());
        task.writeTo(writer);
        writer.writeVarLong(logIndex);
        writer.writeLong(Double.doubleToLongBits(rowsPerEntry));
        entries.writeTo(writer);
        writer.writeString(
                runs.isEmpty()
                        ? ""
                        : String.valueOf(runs.getFirst().path().toAbsolutePath().getParent()));
        SortedRun.writeReferences(runs, writer);
        writer.writeBoolean(followingKey != null);
        if (followingKey != null) {
            writer.writeSizedBytes(followingKey);
        }
        return writer.toByteArray();
    }
}
