package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.FileIngester;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.bulk.TableFileWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The resources of one attempt to build a shadow table, and the steps that its phases share. */
record BuildContext(
        BuildEnvironment environment,
        ShadowKeyspaces keyspaces,
        Capture capture,
        TaskRunner tasks,
        WorkerPool workers,
        ProgressTracker progress) {
    private static final int MAX_FILES_PER_INGEST = 8;

    @FunctionalInterface
    interface FileSource {
        void writeEntries(TableFileWriter writer, WorkMeter meter) throws IOException;
    }

    @FunctionalInterface
    interface EntryCopier {
        void copyEntry(EntryCursor entry, TableFileWriter writer) throws IOException;
    }

    ShadowLayout layout() {
        return environment.layout();
    }

    BuildLimits limits() {
        return environment.limits();
    }

    ReadView openReadView() {
        return environment.store().openReadView();
    }

    /** Divides the keys that {@code keyspace} has at the first call, within {@code bounds} unless that is null. */
    List<KeyRange> planRanges(String name, Keyspace keyspace, @Nullable KeyRange bounds) throws IOException {
        return tasks.planRanges(name, () -> {
            try (ReadView view = openReadView()) {
                return RangeSplitter.splitKeyspace(KeyspaceView.of(view, keyspace), bounds, limits()::getTaskBytes);
            }
        });
    }

    /** Adds {@code suspects} to the conflict set and checks them. */
    void reportSuspects(List<Suspect> suspects) {
        if (!suspects.isEmpty()) {
            environment.runOnApplyThread(batch -> {
                suspects.forEach(suspect -> capture.addSuspect(suspect, batch));
                capture.checkConflicts(0, 0, batch);
            });
        }
    }

    TableFileWriter createFileWriter(String taskName, WorkMeter meter) {
        return new TableFileWriter(tasks.getDirectory().resolve(taskName), limits().maxFileBytes(), meter::createFile);
    }

    /** Returns the table files of task {@code name}, which {@code source} fills unless the task is complete. */
    List<Path> writeFiles(String name, FileSource source) throws IOException {
        return readFilePaths(tasks.runTask(name, (meter, result) -> writeFiles(name, meter, result, source)));
    }

    /** Like {@link #writeFiles(String, FileSource)}, for the entries of {@code range}. */
    List<Path> copyRange(String name, BulkReader reader, KeyRange range, EntryCopier copier) throws IOException {
        return readFilePaths(tasks.runTask(
                name,
                (meter, result) -> reader.readRange(
                        range,
                        entries -> writeFiles(name, meter, result, (writer, _) -> {
                            while (entries.advance()) {
                                copier.copyEntry(entries, writer);
                                meter.recordEntry(entries.getValueLength());
                            }
                        }))));
    }

    private void writeFiles(String name, WorkMeter meter, ByteWriter result, FileSource source) throws IOException {
        try (TableFileWriter writer = createFileWriter(name, meter)) {
            source.writeEntries(writer, meter);
            writer.finish(result);
        }
    }

    /** Reads the result of {@link TableFileWriter#finish}. */
    List<Path> readFilePaths(ByteReader result) {
        return result.readList(() -> tasks.getDirectory().resolve(result.readString()));
    }

    /** Moves {@code files}, which must not overlap each other, into the keyspace of {@code part}. */
    void ingestFiles(String name, Part part, List<Path> files) throws IOException {
        // An ingest blocks apply for a time that grows with its file count.
        for (int start = 0; start < files.size(); start += MAX_FILES_PER_INGEST) {
            List<Path> step = files.subList(start, Math.min(files.size(), start + MAX_FILES_PER_INGEST));
            tasks.runStep(name + "-ingest-" + start, _ -> {
                Keyspace keyspace = keyspaces.getKeyspace(part);
                while (FileIngester.hasCompactionDebt(keyspace)) {
                    environment.throttle().sleep(MILLISECONDS.toNanos(20));
                }
                FileIngester.ingestFiles(keyspace, step);
            });
        }
    }
}
