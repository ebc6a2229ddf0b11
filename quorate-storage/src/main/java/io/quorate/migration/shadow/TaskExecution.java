package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.RunReader;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.store.bulk.RangeInput;
import io.quorate.store.bulk.TableFileWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One attempt of a task: reads its input, and writes its files, digests and suspects. Not thread-safe. */
final class TaskExecution {
    /** What the few tasks need that only the node can run. */
    interface StoreAccess {
        /** Reads through RocksDB what {@link TaskInput#entries} holds. */
        EntryCursor openIterator();

        /** Takes over {@code suspects}, which the result then omits. */
        void queueSuspects(List<Suspect> suspects);
    }

    /** The attempt cannot go on without the store, so the node must run the task. */
    static final class StoreRequiredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        StoreRequiredException(String message) {
            super(message);
        }
    }

    static final StoreAccess NO_STORE = new StoreAccess() {
        @Override
        public EntryCursor openIterator() {
            throw new StoreRequiredException("the task needs a RocksDB iterator");
        }

        @Override
        public void queueSuspects(List<Suspect> suspects) {
            throw new StoreRequiredException("the task has too many suspects: suspect_count=" + suspects.size());
        }
    };

    @FunctionalInterface
    private interface EntryCopier {
        void copyEntries(EntryCursor source, EntrySink sink) throws IOException;
    }

    private final TaskJob job;
    private final TaskInput input;
    private final Task task;
    private final List<Part> parts;
    private final Path outputDirectory;
    private final WorkMeter meter;
    private final StoreAccess store;
    private final List<Digest> digests;
    private final List<List<SortedRun>> runs = new ArrayList<>();
    private final List<Suspect> suspects = new ArrayList<>();
    private List<String> fileNames = List.of();
    private Frontier firstWrittenKey = Frontier.NO_KEYS;
    private long entryCount;

    TaskExecution(TaskJob job, TaskInput input, Path outputDirectory, WorkMeter meter, StoreAccess store) {
        this.job = job;
        this.input = input;
        this.outputDirectory = outputDirectory;
        this.meter = meter;
        this.store = store;
        task = input.task();
        parts = job.getLayout().parts();
        digests = Digest.createDigests(parts.size());
        digests.forEach(_ -> runs.add(new ArrayList<>()));
    }

    TaskResult runTask() throws IOException {
        switch (task.kind()) {
            case SCAN -> {
                if (parts.isEmpty()) {
                    validateRows();
                } else {
                    writeFiles(this::convertRows);
                }
                if (input.isIteratorSample() && !parts.isEmpty()) {
                    digestRows();
                }
            }
            case RESCAN -> digestRows();
            case LOAD -> writeFiles(this::copyEntries);
            case READ_BACK -> digestEntries(parts.get(task.partNumber()));
            case RESET_VERIFICATION, IMPORT_PARTS, IMPORT_VERIFICATION ->
                throw new IllegalArgumentException("a task of kind=" + task.kind() + " has no work");
        }
        // The range of a scan consists of source keys, whose encoding can differ from that of the written keys.
        Frontier written = task.kind() == Task.Kind.LOAD
                        || (task.to().coversAllKeys() && job.getLayout().keepsRowOrder())
                ? task.to()
                : firstWrittenKey;
        return new TaskResult(
                task,
                input.logIndex(),
                Math.round(entryCount * input.rowsPerEntry()),
                written,
                fileNames,
                runs,
                digests,
                suspects);
    }

    private EntryCursor openEntries(boolean usesIterator) throws IOException {
        KeyRange range = task.getRange();
        RangeInput entries = input.entries();
        List<EntryCursor> cursors = entries == null || usesIterator
                ? new ArrayList<>(List.of(store.openIterator()))
                : entries.openCursors(range, job.getFileAccess());
        if (!input.runs().isEmpty()) {
            cursors.add(RunReader.openRuns(input.runs(), range));
        }
        return new LiveEntryCursor(cursors);
    }

    private void writeFiles(EntryCopier copier) throws IOException {
        try (EntryCursor entries = openEntries(false);
                TableFileWriter writer =
                        new TableFileWriter(resolvePath(""), job.getLimits().maxFileBytes(), meter::createFile)) {
            copier.copyEntries(entries, writer);
            fileNames = writer.finish();
            firstWrittenKey = new Frontier(writer.getFirstKey());
        }
    }

    /** Rows that keep their order go straight to {@code rowSink}; entries that need a sort go to sorted runs. */
    private void convertRows(EntryCursor rows, EntrySink rowSink) throws IOException {
        SortBuffer[] buffers = job.acquireSortBuffers();
        RowEntries entries = new RowEntries(job.getLayout());
        boolean computesDigests = !input.isIteratorSample();
        boolean keepsRowOrder = job.getLayout().keepsRowOrder();
        int[] sortedParts =
                parts.stream().filter(Part::needsSort).mapToInt(Part::number).toArray();
        long bufferedBytes = 0;
        while (rows.advance()) {
            countEntry(rows);
            if (!(computesDigests ? digestRow(rows, entries) : entries.convertRow(rows) == null)) {
                continue;
            }
            if (keepsRowOrder) {
                entries.copyEntry(0, rowSink);
            }
            for (int number : sortedParts) {
                entries.copyEntry(number, buffers[number]);
                bufferedBytes += entries.getEntryLength(number) + SortBuffer.ENTRY_OVERHEAD_BYTES;
            }
            if (bufferedBytes >= job.getLimits().sortBufferBytes()) {
                writeRuns(buffers);
                bufferedBytes = 0;
            }
        }
        writeRuns(buffers);
        job.releaseSortBuffers(buffers);
    }

    /** No part has a digest in which a defect of the direct reads would show, so a sample compares both reads itself. */
    private void validateRows() throws IOException {
        RowEntries entries = new RowEntries(job.getLayout());
        Digest difference = new Digest();
        try (EntryCursor rows = openEntries(false)) {
            while (rows.advance()) {
                countEntry(rows);
                digestRow(rows, entries);
                if (input.isIteratorSample()) {
                    difference.addHash(1, hashEntry(rows));
                }
            }
        }
        if (!input.isIteratorSample()) {
            return;
        }

        try (EntryCursor rows = openEntries(true)) {
            while (rows.advance()) {
                difference.addHash(-1, hashEntry(rows));
                meter.recordEntry(rows.getValueLength());
            }
        }
        if (!difference.isZero()) {
            throw new IllegalStateException(
                    "verification of the scan failed: the direct read less the iterator's has %s, expected 0"
                            .formatted(difference));
        }
    }

    private static long hashEntry(EntryCursor cursor) {
        return Digest.hashEntry(cursor.getArray(), 0, cursor.getKeyLength(), cursor.getValueLength());
    }

    private void writeRuns(SortBuffer[] buffers) throws IOException {
        for (int number = 0; number < buffers.length; number++) {
            if (!buffers[number].isEmpty()) {
                List<SortedRun> partRuns = runs.get(number);
                partRuns.add(
                        buffers[number].writeRun(resolvePath("-" + number + "-" + partRuns.size() + ".run"), meter));
            }
        }
    }

    private void digestRows() throws IOException {
        RowEntries entries = new RowEntries(job.getLayout());
        try (EntryCursor rows = openEntries(input.isIteratorSample())) {
            while (rows.advance()) {
                digestRow(rows, entries);
                if (task.kind() == Task.Kind.RESCAN) {
                    countEntry(rows);
                } else {
                    meter.recordEntry(rows.getValueLength());
                }
            }
        }
    }

    /** Converts the current row and adds it to the digests. Returns false, after reporting it, if it does not fit. */
    private boolean digestRow(EntryCursor rows, RowEntries entries) {
        if (entries.convertRow(rows) != null) {
            addSuspect(Suspect.forUnfitRow(rows.copyKey()));
            return false;
        }
        for (int number = 0; number < digests.size(); number++) {
            digests.get(number).addHash(1, entries.hashEntry(number));
        }
        return true;
    }

    private void copyEntries(EntryCursor entries, EntrySink sink) throws IOException {
        while (entries.advance()) {
            entries.copyTo(sink);
            countEntry(entries);
        }
    }

    private void digestEntries(Part part) throws IOException {
        Digest digest = digests.get(part.number());
        DuplicateDetector detector = new DuplicateDetector(job.getLayout(), part);
        try (EntryCursor entries = openEntries(input.isIteratorSample())) {
            while (entries.advance()) {
                digest.addHash(-1, hashEntry(entries));
                checkUniqueness(entries.getArray(), entries.getKeyLength(), part, detector);
                countEntry(entries);
            }
        }
        byte[] followingKey = input.followingKey();
        if (followingKey != null) {
            checkUniqueness(followingKey, followingKey.length, part, detector);
        }
    }

    private void checkUniqueness(byte[] key, int keyLength, Part part, DuplicateDetector detector) {
        if (part.mayHaveDuplicates() && detector.addKey(key, keyLength)) {
            addSuspect(new Suspect(Suspect.Kind.DUPLICATE, part.number(), detector.copyPrefix()));
        }
    }

    /** Counts the current entry of {@code cursor} as progress, and paces the task. */
    private void countEntry(EntryCursor cursor) {
        entryCount++;
        meter.recordEntry(cursor.getValueLength());
    }

    private void addSuspect(Suspect suspect) {
        suspects.add(suspect);
        if (suspects.size() > job.getLimits().maxTaskSuspects()) {
            store.queueSuspects(suspects);
            suspects.clear();
        }
    }

    private Path resolvePath(String suffix) {
        return outputDirectory.resolve(Task.getName(task.number()) + suffix);
    }
}
