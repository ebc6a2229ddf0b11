package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.Directories;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.TableFileWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The inputs and outputs of one running task. Not thread-safe. */
final class TaskExecution {
    /** RocksDB reads the first range of a pass and one in this many, so that a defect of the direct reads shows. */
    private static final int TASKS_PER_ITERATOR_READ = 64;

    @FunctionalInterface
    interface EntrySource {
        void writeEntries(EntrySink sink) throws IOException;
    }

    private final BuildContext context;
    private final Task task;
    private final ReadView view;
    private final WorkMeter meter;
    private final List<Digest> digests;
    private final List<List<SortedRun>> runs = new ArrayList<>();
    private final List<Suspect> suspects = new ArrayList<>();
    private final boolean isIteratorSample;
    private List<String> fileNames = List.of();
    private Frontier firstWrittenKey = Frontier.NO_KEYS;
    private long entryCount;
    private boolean hasQueuedSuspects;

    TaskExecution(BuildContext context, Task task, ReadView view, WorkMeter meter) {
        this.context = context;
        this.task = task;
        this.view = view;
        this.meter = meter;
        isIteratorSample =
                task.getRange().end() == null || ThreadLocalRandom.current().nextInt(TASKS_PER_ITERATOR_READ) == 0;
        digests = Digest.createDigests(context.layout().parts().size());
        digests.forEach(_ -> runs.add(new ArrayList<>()));
    }

    KeyRange getRange() {
        return task.getRange();
    }

    KeyspaceView getView(Keyspace keyspace) {
        return KeyspaceView.of(view, keyspace);
    }

    Digest getDigest(int partNumber) {
        return digests.get(partNumber);
    }

    /** Returns whether this task is in the sample whose digests must not come from direct reads of table files. */
    boolean isIteratorSample() {
        return isIteratorSample;
    }

    void readRange(Keyspace keyspace, boolean usesIterator, BulkReader.RangeConsumer consumer) throws IOException {
        BulkReader reader = context.capture().getReader(keyspace);
        if (usesIterator) {
            reader.readWithIterator(view, getRange(), consumer);
        } else {
            reader.readRange(view, getRange(), context.environment().throttle().getFileAccess(), consumer);
        }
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
        try (TableFileWriter writer =
                new TableFileWriter(resolvePath(""), context.limits().maxFileBytes(), meter::createFile)) {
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
        if (suspects.size() > context.limits().maxTaskSuspects()) {
            context.environment().runOnApplyThread(batch -> context.capture().addSuspects(suspects, batch));
            suspects.clear();
            hasQueuedSuspects = true;
        }
    }

    /** Makes the outputs durable. Each counted entry is {@code rowsPerEntry} rows of progress. */
    TaskResult finishTask(double rowsPerEntry) {
        if (hasQueuedSuspects) {
            // Log replay would not find these suspects again.
            context.environment().store().flush();
        }
        if (!fileNames.isEmpty() || !runs.stream().allMatch(List::isEmpty)) {
            Directories.syncDirectory(context.manifest().getDirectory());
        }
        // The range of a scan consists of source keys, whose encoding can differ from that of the written keys.
        Frontier written = task.kind() == Task.Kind.LOAD
                        || (task.to().coversAllKeys()
                                && context.layout().parts().getFirst().inSourceOrder())
                ? task.to()
                : firstWrittenKey;
        return new TaskResult(
                task,
                view.getAppliedIndex(),
                Math.round(entryCount * rowsPerEntry),
                written,
                fileNames,
                runs,
                digests,
                suspects);
    }

    private Path resolvePath(String suffix) {
        return context.manifest().getDirectory().resolve(Task.getName(task.number()) + suffix);
    }
}
