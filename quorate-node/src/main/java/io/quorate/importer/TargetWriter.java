package io.quorate.importer;

import io.quorate.base.Futures;
import io.quorate.commit.CommitService;
import io.quorate.importer.source.Cascade;
import io.quorate.importer.source.CascadeGraph;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.value.Binary;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the rows of one import together with its progress, with several entries in flight. It is the only writer of
 * its tables, so it takes no row locks. Thread-safe.
 */
final class TargetWriter {
    static final int ENTRY_BYTES = 256 << 10;
    /** Bounds the time that other writes of the group wait behind copied rows. Changes may use twice as much. */
    private static final int MAX_UNAPPLIED_BYTES = 4 << 20;

    /** Bounds the number of entries that {@link #readRow} searches. */
    private static final int MIN_CHARGED_BYTES = 128 << 10;

    /** A cascade is part of one change of the source, and so of one entry. */
    private static final long MAX_CASCADE_BYTES = Math.min(48 << 20, 4 * SourceTable.MAX_ROW_BYTES);

    /** A low estimate of the memory of one cascaded change. */
    private static final int MIN_CHANGE_BYTES = 64;

    /** Receives each change of a table, under the writer's lock. */
    interface ChangeListener {
        void recordChange(Binary key, byte @Nullable [] before, byte @Nullable [] after);
    }

    /** Receives the prefix of the child rows that each cascade affects, under the writer's lock. */
    interface CascadeListener {
        void recordCascade(Reference reference);
    }

    /** A prefix of the child's index of a cascade. */
    record Reference(Cascade cascade, Binary prefix) {}

    interface Subscription extends AutoCloseable {
        @Override
        void close();
    }

    private record Subscriber(SourceTable table, ChangeListener listener) {}

    /** The rows of an entry by table and key. A deleted row has a null image. */
    private static final class Entry {
        final WriteEntryBuilder builder = new WriteEntryBuilder();
        final Map<SourceTable, Map<Binary, byte @Nullable []>> rows = new HashMap<>();

        /** The keys of the rows that have had each reference in this entry. */
        final Map<Reference, List<Binary>> keysByReference = new HashMap<>();

        @Nullable
        SourceTable lastTable;

        void selectTable(SourceTable table, long autoIncrement, Catalog catalog) {
            long tableId = table.getTarget(catalog).id();
            builder.startTable(tableId, catalog.getLayoutVersion(tableId), autoIncrement);
            lastTable = table;
        }
    }

    private record Submission(Entry entry, CompletableFuture<@Nullable Void> outcome) {}

    private final String id;
    private final Store store;
    private final CommitService commits;
    private final long epoch;
    private final RunScope scope;
    private final BinlogPosition position;
    private final CascadeGraph cascades;
    private final List<CascadeListener> cascadeListeners = new CopyOnWriteArrayList<>();
    private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();

    // Invariant: the store, then the submissions in order, then openEntry hold the rows that progress and position
    // describe.
    private final Deque<Submission> submissions = new ArrayDeque<>();
    private Entry openEntry = new Entry();
    private ImportProgress progress;
    private StoredImport.Revision revision;

    TargetWriter(ImportHost host, long epoch, StoredImport stored, CascadeGraph cascades, RunScope scope) {
        this.cascades = cascades;
        this.id = stored.id();
        this.store = host.store();
        this.commits = host.commits();
        this.epoch = epoch;
        this.scope = scope;
        revision = stored.revision();
        progress = stored.getProgress();
        position = new BinlogPosition(progress.position());
    }

    /** Returns the position, which may advance only in {@link #runAtomically}. */
    BinlogPosition getPosition() {
        return position;
    }

    synchronized ImportProgress getProgress() {
        return progress;
    }

    /** Changes the progress, which commits no earlier than the rows written so far. */
    synchronized void updateProgress(UnaryOperator<ImportProgress> update) {
        progress = update.apply(progress);
    }

    synchronized Subscription addListener(SourceTable table, ChangeListener listener) {
        Subscriber subscriber = new Subscriber(table, listener);
        subscribers.add(subscriber);
        return () -> subscribers.remove(subscriber);
    }

    synchronized Subscription addCascadeListener(CascadeListener listener) {
        cascadeListeners.add(listener);
        return () -> cascadeListeners.remove(listener);
    }

    /** Returns the keys of at least the child rows that have {@code prefix}, with every change so far. Call it in {@link #runAtomically}. */
    Set<Binary> beginCascade(Cascade cascade, Binary prefix) {
        Reference reference = new Reference(cascade, prefix);
        cascadeListeners.forEach(listener -> listener.recordCascade(reference));
        Set<Binary> keys = new LinkedHashSet<>();
        try (TargetView view = new TargetView(store, cascade.getChild())) {
            view.visitReferencingKeys(cascade, prefix, key -> {
                keys.add(key);
                checkCascadeSize(cascade, keys.size() * (long) MIN_CHANGE_BYTES);
            });
        }
        submissions.forEach(
                submission -> keys.addAll(submission.entry.keysByReference.getOrDefault(reference, List.of())));
        keys.addAll(openEntry.keysByReference.getOrDefault(reference, List.of()));
        return keys;
    }

    /** Stops the import if {@code cascade} has made the open entry too large. */
    void checkCascadeSize(Cascade cascade) {
        checkCascadeSize(cascade, openEntry.builder.getSizeBytes());
    }

    private static void checkCascadeSize(Cascade cascade, long byteCount) {
        if (byteCount > MAX_CASCADE_BYTES) {
            throw new ImportException(
                    "a cascade from table %s changes too many rows of table %s: limit_bytes=%d; cancel the import and start it again"
                            .formatted(cascade.getParent(), cascade.getChild(), MAX_CASCADE_BYTES));
        }
    }

    /** Returns the references that cascades can reach the row through. */
    List<Reference> listReferences(SourceTable table, byte @Nullable [] image) {
        List<Cascade> incoming = cascades.listCascadesTo(table);
        if (image == null || incoming.isEmpty()) {
            return List.of();
        }
        @Nullable Object[] values = table.decodeRow(image);
        return incoming.stream()
                .flatMap(cascade ->
                        Stream.ofNullable(cascade.findReference(values)).map(prefix -> new Reference(cascade, prefix)))
                .toList();
    }

    private void recordReferences(SourceTable table, Binary key, byte @Nullable [] image) {
        for (Reference reference : listReferences(table, image)) {
            openEntry
                    .keysByReference
                    .computeIfAbsent(reference, _ -> new ArrayList<>(1))
                    .add(key);
        }
    }

    /** Runs {@code action} while no other thread writes. If it fails, the run ends before any of its rows commit. */
    void runAtomically(Runnable action) {
        waitForCapacity(2 * MAX_UNAPPLIED_BYTES);
        synchronized (this) {
            try {
                action.run();
            } catch (RuntimeException e) {
                scope.endRun(e);
                throw e;
            }
            if (openEntry.builder.getSizeBytes() >= ENTRY_BYTES) {
                submitEntry();
            }
        }
    }

    /** Returns the row with every change so far. Call it in {@link #runAtomically}. */
    byte @Nullable [] readRow(SourceTable table, Binary key) {
        Iterator<Submission> earlier = submissions.descendingIterator();
        for (Entry entry = openEntry; entry != null; entry = earlier.hasNext() ? earlier.next().entry : null) {
            Map<Binary, byte @Nullable []> rows = entry.rows.get(table);
            if (rows != null && rows.containsKey(key)) {
                return rows.get(key);
            }
        }
        try (TargetView view = new TargetView(store, table)) {
            return view.readRow(key);
        }
    }

    /** Replaces the row or, if {@code image} is null, deletes it. Call it in {@link #runAtomically}. */
    void writeRow(SourceTable table, Binary key, byte @Nullable [] image) {
        byte[] before = readRow(table, key);
        for (Subscriber subscriber : subscribers) {
            if (subscriber.table.equals(table)) {
                subscriber.listener.recordChange(key, before, image);
            }
        }
        if (before != null || image != null) {
            if (!table.equals(openEntry.lastTable)) {
                openEntry.selectTable(table, 0, store.getCatalog());
            }
            openEntry.builder.addRowChange(before, image);
            recordReferences(table, key, image);
            openEntry.rows.computeIfAbsent(table, _ -> new HashMap<>()).put(key, image);
        }
    }

    /** Inserts the {@code rows} for which {@code isExcluded} is false under the writer's lock. It must be true for every key that has a row. */
    void insertRows(
            SourceTable table, Map<Binary, byte @Nullable []> rows, BiPredicate<Binary, byte @Nullable []> isExcluded) {
        waitForCapacity(MAX_UNAPPLIED_BYTES);
        runAtomically(() -> {
            rows.entrySet().removeIf(row -> isExcluded.test(row.getKey(), row.getValue()));
            rows.forEach((key, image) -> recordReferences(table, key, image));
            openEntry.selectTable(table, 0, store.getCatalog());
            rows.values().forEach(image -> openEntry.builder.addRowChange(null, image));
            // The copied rows are many, so the few changed ones move into their map.
            Optional.ofNullable(openEntry.rows.put(table, rows)).ifPresent(rows::putAll);
            submitEntry();
        });
    }

    synchronized void raiseAutoIncrement(SourceTable table) {
        openEntry.selectTable(table, table.getAutoIncrement(), store.getCatalog());
    }

    synchronized void truncateTable(SourceTable table) {
        waitUntilApplied();
        long tableId = table.getTarget(store.getCatalog()).id();
        submitPayload(
                new CatalogEntry(List.of(new CatalogChange.TruncateTable(tableId)), List.of(tableId), null).encode());
        waitUntilApplied();
    }

    /** Submits the rows and the progress that have changed since the last entry. */
    synchronized void submitEntry() {
        progress = progress.withPosition(position.toRecord());
        if (openEntry.lastTable != null) {
            byte[] writePayload = openEntry.builder.build(null);
            commits.reserveDiskSpace(writePayload, openEntry.builder.hasAfterImage());
            submitPayload(writePayload);
        } else if (!progress.equals(revision.progress())) {
            submitPayload(null);
        }
    }

    private void submitPayload(byte @Nullable [] nestedPayload) {
        scope.checkRunning();
        revision = revision.createNext(progress);
        byte[] payload = ImportEntry.ofRevision(id, revision).encode(nestedPayload);
        submissions.add(new Submission(
                openEntry, CommitService.adaptCallback(callback -> commits.submit(epoch, payload, callback))));
        openEntry = new Entry();
    }

    /** Returns a view with everything that was written before this call. */
    TargetView openView(SourceTable table) {
        waitUntilApplied();
        return new TargetView(store, table);
    }

    void waitUntilApplied() {
        submitEntry();
        Futures.joinFuture(getLastOutcome());
    }

    /** An entry succeeds only if all earlier ones have. */
    synchronized CompletableFuture<@Nullable Void> getLastOutcome() {
        return submissions.isEmpty() ? Futures.COMPLETED : submissions.getLast().outcome;
    }

    private void waitForCapacity(long maxBytes) {
        for (Submission oldest = findExcessSubmission(maxBytes);
                oldest != null;
                oldest = findExcessSubmission(maxBytes)) {
            Futures.joinFuture(oldest.outcome);
        }
    }

    /** Forgets the applied entries, and returns the oldest of the others if they exceed {@code maxBytes}. */
    private synchronized @Nullable Submission findExcessSubmission(long maxBytes) {
        while (!submissions.isEmpty() && submissions.getFirst().outcome.isDone()) {
            Futures.joinFuture(submissions.getFirst().outcome);
            submissions.removeFirst();
        }
        long unappliedBytes = 0;
        for (Submission submission : submissions) {
            unappliedBytes += Math.max(MIN_CHARGED_BYTES, submission.entry.builder.getSizeBytes());
        }
        return unappliedBytes > maxBytes ? submissions.getFirst() : null;
    }
}
