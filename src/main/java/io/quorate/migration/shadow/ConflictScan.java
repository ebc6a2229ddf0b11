package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.RunMerger;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.migration.sort.StepRunner;
import io.quorate.platform.Directories;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.SqlException;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.codec.ValueChange;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Finds the rows of one snapshot that would not fit a target layout, without building a shadow table. */
public final class ConflictScan {
    /** The runs of a unique index that can have duplicates. Each entry maps the unique columns to a source key. */
    private record UniqueKeys(Part part, Collection<SortedRun> runs) {}

    private final ShadowLayout layout;
    private final ReadView view;
    private final KeyspaceView source;
    private final Throttle throttle;
    private final BuildLimits limits;
    private final Path directory;
    private final int limit;
    private final Consumer<ValueChange> changeListener;
    private final List<UniqueKeys> uniqueKeys;
    private final List<Conflict> conflicts = new ArrayList<>();
    private volatile boolean isLimitReached;

    private ConflictScan(
            ReadView view,
            Pacer pacer,
            Path directory,
            ShadowPlan plan,
            int limit,
            Consumer<ValueChange> changeListener) {
        this.changeListener = changeListener;
        this.view = view;
        this.directory = directory;
        this.limit = limit;
        layout = ShadowLayout.fromPlan(plan);
        source = KeyspaceView.of(
                view, view.getKeyspace(plan.source().primaryKey().keyspaceId()));
        throttle = new Throttle(pacer);
        limits = BuildLimits.createDefault(pacer.getWorkerCount());
        uniqueKeys = layout.parts().stream()
                .filter(Part::mayHaveDuplicates)
                .map(part -> new UniqueKeys(part, new ConcurrentLinkedQueue<>()))
                .toList();
    }

    /** Returns up to {@code limit} conflicts, and passes each value that would change to {@code changeListener}. Blocks; {@code temporaryDirectory} is created and deleted. */
    public static List<Conflict> findConflicts(
            Store store,
            Pacer pacer,
            Path temporaryDirectory,
            ShadowPlan plan,
            int limit,
            Consumer<ValueChange> changeListener) {
        try (ReadView view = store.openReadView();
                WorkerPool workers = new WorkerPool(pacer.getWorkerCount())) {
            return new ConflictScan(
                            view, pacer, Files.createDirectories(temporaryDirectory), plan, limit, changeListener)
                    .scanTable(workers);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Directories.deleteRecursively(temporaryDirectory);
        }
    }

    private List<Conflict> scanTable(WorkerPool workers) throws IOException {
        workers.runForEach(RangeSplitter.splitKeyspace(source, null, limits::getTaskBytes), this::scanRange);
        RunMerger merger = new RunMerger(directory, throttle, workers, StepRunner.UNRECORDED);
        for (UniqueKeys keys : uniqueKeys) {
            if (!isLimitReached) {
                workers.awaitAll(merger.submitMerge(
                        "merge-" + keys.part().number(),
                        List.copyOf(keys.runs()),
                        limits.getMergeLimits(limits.maxFileBytes()),
                        partition -> {
                            findDuplicates(keys.part(), partition);
                            return partition.name();
                        }));
            }
        }
        return List.copyOf(conflicts);
    }

    private void scanRange(KeyRange range) throws IOException {
        RowEntries entries = new RowEntries(layout);
        List<SortBuffer> buffers =
                uniqueKeys.stream().map(_ -> new SortBuffer()).toList();
        ShadowPlan plan = layout.plan();
        RowConverter changeFinder = new RowConverter(plan.source(), plan.target(), plan.zone(), changeListener);
        ByteWriter entry = new ByteWriter();
        long bufferedBytes = 0;
        try (WorkMeter meter = throttle.startTask();
                EntryCursor cursor = source.openCursor(range)) {
            while (!isLimitReached && cursor.advance()) {
                meter.recordEntry(cursor.getValueLength());
                SqlException error = entries.convertRow(cursor);
                if (error != null) {
                    addConflict(Conflict.forUnfitRow(layout.plan(), cursor.copyValue(), error));
                    continue;
                }
                entry.reset();
                changeFinder.convertRow(cursor.getArray(), cursor.getKeyLength(), cursor.getValueLength(), entry);
                bufferedBytes += bufferUniqueKeys(entries, cursor, entry, buffers);
                if (bufferedBytes >= limits.sortBufferBytes()) {
                    writeRuns(buffers, meter);
                    bufferedBytes = 0;
                }
            }
            writeRuns(buffers, meter);
        }
    }

    /** Returns the bytes that the row adds to {@code buffers}. */
    private int bufferUniqueKeys(RowEntries entries, EntryCursor row, ByteWriter entry, List<SortBuffer> buffers) {
        int addedBytes = 0;
        for (int i = 0; i < buffers.size(); i++) {
            byte[] prefix = entries.copyUniquePrefix(uniqueKeys.get(i).part().number());
            if (prefix != null) {
                entry.reset();
                entry.writeBytes(prefix);
                entry.writeBytes(row.getArray(), 0, row.getKeyLength());
                buffers.get(i).addEntry(entry.array(), 0, prefix.length, row.getKeyLength());
                addedBytes += entry.length() + SortBuffer.ENTRY_OVERHEAD_BYTES;
            }
        }
        return addedBytes;
    }

    private void writeRuns(List<SortBuffer> buffers, WorkMeter meter) throws IOException {
        for (int i = 0; i < buffers.size(); i++) {
            if (!buffers.get(i).isEmpty()) {
                uniqueKeys.get(i).runs().add(buffers.get(i).writeRun(createRunPath(), meter));
            }
        }
    }

    private void findDuplicates(Part part, RunMerger.Partition partition) throws IOException {
        DuplicateDetector detector = new DuplicateDetector(layout, part);
        try (WorkMeter meter = throttle.startTask();
                EntryCursor cursor = partition.cursorFactory().get()) {
            while (!isLimitReached && cursor.advance()) {
                meter.recordEntry(cursor.getKeyLength());
                if (detector.addKey(cursor.getArray(), cursor.getKeyLength())) {
                    addConflict(describeDuplicate(part, cursor.copyValue()));
                }
            }
        }
    }

    private Conflict describeDuplicate(Part part, byte[] sourceKey) {
        ShadowPlan plan = layout.plan();
        byte[] row = requireNonNull(view.get(plan.source().primaryKey().keyspaceId(), sourceKey));
        RowEntries entries = new RowEntries(layout);
        entries.convertRow(sourceKey, row);
        return Conflict.forDuplicate(
                plan, part, Conflict.describeSourceRow(plan, row), entries.describeKey(part.indexNumber()));
    }

    private Path createRunPath() {
        return directory.resolve(UUID.randomUUID() + ".run");
    }

    private synchronized void addConflict(Conflict conflict) {
        if (conflicts.size() < limit) {
            conflicts.add(conflict);
        }
        isLimitReached = conflicts.size() == limit;
    }
}
