package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.RowMemory;
import io.quorate.base.SqlException;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.IdleBuffers;
import io.quorate.migration.sort.RunMerger;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.migration.sort.StepRunner;
import io.quorate.platform.Directories;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.codec.ValueChange;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that would not fit a target layout, without building a shadow table. Each key range is read at a
 * snapshot of its own. Every reported conflict has existed, and one that exists throughout the scan is found. One thread
 * at a time may use it.
 */
public final class ConflictScan implements AutoCloseable {
    /** The runs of a unique index that can have duplicates. Each entry maps the unique columns to a source key. */
    private record UniqueKeys(Part part, Collection<SortedRun> runs) {}

    private final ShadowLayout layout;
    private final Store store;
    private final long layoutVersion;
    private final Throttle throttle;
    private final BuildLimits limits;
    private final Path directory;
    private final int limit;
    private final Consumer<ValueChange> changeListener;
    private final List<UniqueKeys> uniqueKeys;
    private final List<Conflict> conflicts = new ArrayList<>();
    private final Map<String, byte[]> stepResults = new ConcurrentHashMap<>();
    private final LongAdder scannedRowCount = new LongAdder();
    private Frontier scanned = Frontier.NO_KEYS;
    private volatile boolean isLimitReached;

    /** Looks for up to {@code limit} conflicts, and passes each value that would change to {@code changeListener}. */
    public ConflictScan(
            Store store,
            Pacer pacer,
            Path temporaryDirectory,
            ShadowPlan plan,
            int limit,
            Consumer<ValueChange> changeListener) {
        this(
                store,
                pacer,
                temporaryDirectory,
                plan,
                limit,
                changeListener,
                BuildLimits.createDefault(pacer.getWorkerCount()));
    }

    ConflictScan(
            Store store,
            Pacer pacer,
            Path directory,
            ShadowPlan plan,
            int limit,
            Consumer<ValueChange> changeListener,
            BuildLimits limits) {
        this.store = store;
        this.directory = directory;
        this.limit = limit;
        this.changeListener = changeListener;
        this.limits = limits;
        layout = ShadowLayout.fromPlan(plan);
        layoutVersion = store.getCatalog().getLayoutVersion(plan.source().id());
        throttle = new Throttle(pacer);
        TableChange change = new TableChange(plan.source(), plan.target());
        uniqueKeys = layout.parts().stream()
                .filter(Part::mayHaveDuplicates)
                // Row numbers are distinct, but the rows have only a placeholder yet.
                .filter(part ->
                        !change.containsRowNumber(plan.target().indexes().get(part.indexNumber())))
                .map(part -> new UniqueKeys(part, new ConcurrentLinkedQueue<>()))
                .toList();
    }

    /**
     * Blocks until the scan ends, and returns its conflicts. Returns nothing soon after {@code shouldContinue} has
     * returned false; another call then continues without repeating any work.
     */
    public Optional<List<Conflict>> continueScan(BooleanSupplier shouldContinue) {
        try (WorkerPool workers = throttle.createWorkerPool()) {
            Files.createDirectories(directory);
            workers.runForEach(
                    Collections.nCopies(throttle.getWorkerCount(), shouldContinue), this::scanRemainingRanges);
            mergeUniqueKeys(workers, (name, step) -> runStepOnce(name, step, shouldContinue));
            return Optional.of(List.copyOf(conflicts));
        } catch (CancellationException e) {
            return Optional.empty();
        } catch (RowMemory.RefusedException e) {
            throw new SqlException(ErrorCode.OUT_OF_RESOURCES, String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the rows read so far, which are not all rows if the scan has ended at its {@code limit}. */
    public long getScannedRowCount() {
        return scannedRowCount.sum();
    }

    /** Deletes the temporary directory. */
    @Override
    public void close() {
        IdleBuffers.PROCESS.clear();
        Directories.deleteRecursively(directory);
    }

    private void scanRemainingRanges(BooleanSupplier shouldContinue) throws IOException {
        for (KeyRange range = takeNextRange(shouldContinue); range != null; range = takeNextRange(shouldContinue)) {
            scanRange(range);
        }
    }

    private synchronized @Nullable KeyRange takeNextRange(BooleanSupplier shouldContinue) throws IOException {
        if (isLimitReached || scanned.coversAllKeys()) {
            return null;
        }
        checkNotStopped(shouldContinue);
        Frontier previous = scanned;
        try (ReadView view = store.openReadView()) {
            Keyspace source = getSource(view);
            scanned = new Frontier(RangeSplitter.findLastRangeStart(
                    KeyspaceView.of(view, source),
                    Frontier.ALL_KEYS.getRangeFrom(previous),
                    limits.getTaskBytes(source.estimateBytes())));
        }
        return scanned.getRangeFrom(previous);
    }

    private Keyspace getSource(ReadView view) {
        TableDefinition table = layout.plan().source();
        if (view.getCatalog().getLayoutVersion(table.id()) != layoutVersion || !view.canRead(table)) {
            throw new SqlException(
                    ErrorCode.DEADLOCK,
                    "Table '%s' was altered or dropped during the dry run; repeat it"
                            .formatted(table.getQualifiedName()));
        }
        return view.getKeyspace(table.primaryKey().keyspaceId());
    }

    private void mergeUniqueKeys(WorkerPool workers, StepRunner steps) throws IOException {
        RunMerger merger = new RunMerger(directory, throttle, workers, steps);
        for (UniqueKeys keys : uniqueKeys) {
            if (!isLimitReached) {
                workers.awaitAll(merger.submitMerge(
                        "merge-" + keys.part().number(),
                        List.copyOf(keys.runs()),
                        limits.getMergeLimits(limits.maxFileBytes(), Long.MAX_VALUE),
                        partition -> steps.runStep(partition.name(), _ -> findDuplicates(keys.part(), partition))));
            }
        }
    }

    private ByteReader runStepOnce(String name, StepRunner.Step step, BooleanSupplier shouldContinue)
            throws IOException {
        byte[] result = stepResults.get(name);
        if (result == null) {
            checkNotStopped(shouldContinue);
            result = StepRunner.UNRECORDED.runStep(name, step).array();
            stepResults.put(name, result);
        }
        return new ByteReader(result);
    }

    private static void checkNotStopped(BooleanSupplier shouldContinue) {
        if (!shouldContinue.getAsBoolean()) {
            throw new CancellationException("the scan was stopped");
        }
    }

    private void scanRange(KeyRange range) throws IOException {
        RowEntries entries = new RowEntries(layout);

        ShadowPlan plan = layout.plan();
        RowConverter changeFinder =
                new RowConverter(plan.source(), plan.target(), plan.zone(), plan.conversionVersion(), changeListener);
        ByteWriter entry = new ByteWriter();
        long bufferedBytes = 0;
        try (WorkMeter meter = throttle.startTask();
                RowMemory.Scope _ = meter.openRowScope();
                ReadView view = store.openReadView();
                EntryCursor cursor = KeyspaceView.of(view, getSource(view)).openCursor(range)) {
            SortBuffer[] buffers = IdleBuffers.PROCESS.acquireSortBuffers(this, uniqueKeys.size());
            while (!isLimitReached && cursor.advance()) {
                meter.recordEntry(cursor.getValueLength());
                scannedRowCount.increment();
                SqlException error = entries.convertRow(cursor);
                if (error != null) {
                    addConflict(Conflict.forUnfitRow(layout.plan(), cursor.copyValue(), error));
                    continue;
                }
                entry.reset();
                entry.trimIfLarge();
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
    private int bufferUniqueKeys(RowEntries entries, EntryCursor row, ByteWriter entry, SortBuffer[] buffers) {
        int addedBytes = 0;
        for (int i = 0; i < buffers.length; i++) {
            byte[] prefix = entries.copyUniquePrefix(uniqueKeys.get(i).part().number());
            if (prefix != null) {
                entry.reset();
                entry.writeBytes(prefix);
                entry.writeBytes(row.getArray(), 0, row.getKeyLength());
                buffers[i].addEntry(entry.array(), 0, prefix.length, row.getKeyLength());
                addedBytes += entry.length() + SortBuffer.ENTRY_OVERHEAD_BYTES;
            }
        }
        return addedBytes;
    }

    private void writeRuns(SortBuffer[] buffers, WorkMeter meter) throws IOException {
        for (int i = 0; i < buffers.length; i++) {
            if (!buffers[i].isEmpty()) {
                uniqueKeys.get(i).runs().add(buffers[i].writeRun(createRunPath(), meter));
            }
        }
    }

    private void findDuplicates(Part part, RunMerger.Partition partition) throws IOException {
        DuplicateDetector detector = new DuplicateDetector(layout, part);
        // The source key of an earlier entry with the current unique key, preferably of a row that still has it.
        ByteWriter holder = new ByteWriter();
        try (WorkMeter meter = throttle.startTask();
                RowMemory.Scope _ = meter.openRowScope();
                EntryCursor cursor = partition.cursorFactory().get()) {
            while (!isLimitReached && cursor.advance()) {
                meter.recordEntry(cursor.getKeyLength());
                if (!detector.addKey(cursor.getArray(), cursor.getKeyLength())
                        || !checkRows(part, detector.copyPrefix(), holder.toByteArray(), cursor.copyValue())) {
                    holder.reset();
                    holder.writeBytes(cursor.getArray(), cursor.getKeyLength(), cursor.getValueLength());
                }
            }
        }
    }

    /** Reports a conflict if both rows have {@code uniqueKey} now, and returns whether the first one has. */
    private boolean checkRows(Part part, byte[] uniqueKey, byte[] firstSourceKey, byte[] secondSourceKey) {
        ShadowPlan plan = layout.plan();
        RowEntries entries = new RowEntries(layout);
        try (ReadView view = store.openReadView()) {
            Function<byte[], Optional<byte[]>> findRow =
                    sourceKey -> Optional.ofNullable(view.get(getSource(view), sourceKey))
                            .filter(row -> entries.convertRow(sourceKey, row) == null
                                    && Arrays.equals(entries.copyUniquePrefix(part.number()), uniqueKey));
            if (findRow.apply(firstSourceKey).isEmpty()) {
                return false;
            }
            findRow.apply(secondSourceKey)
                    .ifPresent(row -> addConflict(Conflict.forDuplicate(
                            plan,
                            part,
                            Conflict.describeSourceRow(plan, row),
                            entries.describeKey(part.indexNumber()))));
            return true;
        }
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
