package io.quorate.migration.shadow;

import java.util.stream.Stream;
import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.sort.SortedRun;
import java.nio.file.Path;
import java.util.List;

/**
 * What a task found and wrote.
 *
 * @param logIndex the applied index of the snapshot that the task read
 * @param rowCount the progress that the task represents, in source rows
 * @param written how far the keys of the part are in table files, with {@code fileNames}
 * @param runs the sorted runs by part number, or none
 * @param digests by part number, the expected entries less those read back, or none
 */
record TaskResult(
        Task task,
        long logIndex,
        long rowCount,
        Frontier written,
        List<String> fileNames,
        List<List<SortedRun>> runs,
        List<Digest> digests,
        List<Suspect> suspects) {
    /** Returns a record that only changes the frontiers. */
    static TaskResult createMarker(int number, Task.Kind kind, long rowCount) {
        return new TaskResult(
                new Task(number, kind, Task.SOURCE, Frontier.NO_KEYS, Frontier.NO_KEYS),
                0,
                rowCount,
                Frontier.NO_KEYS,
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    static TaskResult decode(int number, byte[] encoded, Path directory) {
        ByteReader reader = new ByteReader(encoded);
        return new TaskResult(
                Task.readFrom(number, reader),
                reader.readVarLong(),
                reader.readVarLong(),
                Frontier.readFrom(reader),
                reader.readList(reader::readString),
                reader.readList(() -> SortedRun.readReferences(reader, directory)),
                Digest.readDigests(reader),
                reader.readList(() -> Suspect.decode(reader.readSizedBytes())));
    }

    /** Returns the names of the table files and the sorted runs. */
    List<String> listFileNames() {
        return Stream.concat(
                        fileNames.stream(),
                        runs.stream()
                                .flatMap(List::stream)
                                .map(run -> String.valueOf(run.path().getFileName())))
                .toList();
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        task.writeTo(writer);
        writer.writeVarLong(logIndex);
        writer.writeVarLong(rowCount);
        written.writeTo(writer);
        writer.writeList(fileNames, writer::writeString);
        writer.writeList(runs, partRuns -> SortedRun.writeReferences(partRuns, writer));
        Digest.writeDigests(digests, writer);
        writer.writeList(suspects, suspect -> writer.writeSizedBytes(suspect.encode()));
        return writer.toByteArray();
    }
}
