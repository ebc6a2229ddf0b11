package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.Directories;
import io.quorate.store.bulk.TableFileWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The outputs of one running task. It needs no store, so a worker process can use it. Not thread-safe. */
class TaskOutput {
    @FunctionalInterface
    interface EntrySource {
        void writeEntries(EntrySink sink) throws IOException;
    }

    final ShadowLayout layout;
    final BuildLimits limits;
    final List<Suspect> suspects = new ArrayList<>();
    private final Path directory;
    private final Task task;
    private final WorkMeter meter;
    private final List<Digest> digests;
    private final List<List<SortedRun>> runs = new ArrayList<>();
    private List<String> fileNames = List.of();
    private Frontier firstWrittenKey = Frontier.NO_KEYS;
    private long entryCount;

    TaskOutput(ShadowLayout layout, BuildLimits limits, Path directory, Task task, WorkMeter meter) {
        this.layout = layout;
        this.limits = limits;
        this.directory = directory;
        this.task = task;
        this.meter = meter;
        digests = Digest.createDigests(layout.parts().size());
        digests.forEach(_ -> runs.add(new ArrayList<>()));
    }

    KeyRange getRange() {
        return task.getRange();
    }

    Digest getDigest(int partNumber) {
        return digests.get(partNumber);
    }

    /** Counts the current entry of {@code cursor} as progress, and paces the task. */
    void countEntry(EntryCursor cursor) {
        entryCount++;
        paceEntry(cursor);
    }

    void paceEntry(EntryCursor cursor) {
        meter.recordEntry(cursor.getValueLength());
    }

    /** Writes the task's table files. */
    void writeFiles(EntrySource source) throws IOException {
        try (TableFileWriter writer = new TableFileWriter(resolvePath(""), limits.maxFileBytes(), meter::createFile)) {
            source.writeEntries(writer);
            fileNames = writer.finish();
            firstWrittenKey = new Frontier(writer.getFirstKey());
        }
    }

    /** Moves the entries of {@code buffer}, if any, to a new sorted run of a part. */
    void writeRun(int partNumber, SortBuffer buffer) throws IOException {
        if (!buffer.isEmpty()) {
            List<SortedRun> partRuns = runs.get(partNumber);
            partRuns.add(buffer.writeRun(resolvePath("-" + partNumber + "-" + partRuns.size() + ".run"), meter));
        }
    }

    void addSuspect(Suspect suspect) {
        suspects.add(suspect);
        if (suspects.size() > limits.maxTaskSuspects()) {
            queueSuspects();
        }
    }

    /** Only the node can store suspects, so a worker fails and the node repeats the task. */
    void queueSuspects() {
        throw new IllegalStateException("the task has more than max_task_suspects=" + limits.maxTaskSuspects());
    }

    /** Makes the outputs durable. Each counted entry is {@code rowsPerEntry} rows of progress. */
    TaskResult createResult(long logIndex, double rowsPerEntry) {
        if (!fileNames.isEmpty() || !runs.stream().allMatch(List::isEmpty)) {
            Directories.syncDirectory(directory);
        }
        // The range of a scan consists of source keys, whose encoding can differ from that of the written keys.
        Frontier written = task.kind() == Task.Kind.LOAD
                        || (task.to().coversAllKeys()
                                && layout.parts().getFirst().inSourceOrder())
                ? task.to()
                : firstWrittenKey;
        return new TaskResult(
                task, logIndex, Math.round(entryCount * rowsPerEntry), written, fileNames, runs, digests, suspects);
    }

    private Path resolvePath(String suffix) {
        return directory.resolve(Task.getName(task.number()) + suffix);
    }
}
