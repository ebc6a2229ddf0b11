package io.quorate.importer;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.base.Futures;
import io.quorate.importer.source.Cascade;
import io.quorate.importer.source.CascadeGraph;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import io.quorate.schema.value.Binary;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** Applies the source's transactions in binary log order. Each commits with the position that includes it. */
final class ChangeApplier {
    static final Duration INTERVAL = Duration.ofMillis(10);
    private static final int PREFETCH_THREAD_COUNT = 16;
    private static final int ROWS_PER_PREFETCH = 64;

    private final Store store;
    private final TargetWriter writer;
    private final KeylessTables keylessTables;
    private final List<SourceTable> tables;
    private final CascadeGraph cascades;
    private final LagMonitor lag;
    private final TransactionQueue queue;
    private final Map<String, GtidSet> snapshots = new HashMap<>();
    private final ExecutorService prefetchThreads;
    private volatile boolean isIdle;

    ChangeApplier(RunContext context, Store store, LagMonitor lag) {
        this.store = store;
        this.writer = context.writer();
        this.keylessTables = new KeylessTables(context);
        this.lag = lag;
        tables = context.tables();
        cascades = context.cascades();
        writer.getProgress().snapshots().forEach((table, gtids) -> snapshots.put(table, new GtidSet(gtids)));
        queue = TransactionQueue.startReading(
                context, writer.getProgress().position().gtids());
        prefetchThreads = context.scope().createThreadPool("prefetch", PREFETCH_THREAD_COUNT);
    }

    void applyTransactions() {
        List<SourceTransaction> transactions = queue.takeTransactions();
        isIdle = transactions.isEmpty() && queue.isSourceIdle();
        new ChangedRows(transactions)
                .splitIntoBatches(ROWS_PER_PREFETCH).stream()
                        .map(batch -> CompletableFuture.runAsync(() -> prefetchRows(batch), prefetchThreads))
                        .toList()
                        .forEach(Futures::joinFuture);
        transactions.forEach(this::applyTransaction);
    }

    /** Returns whether every transaction in the binary log is applied. Thread-safe. */
    boolean isIdle() {
        return isIdle;
    }

    /** Loads the rows into the row cache, so that their disk reads overlap and do not hold the writer's lock. */
    private void prefetchRows(ChangedRows.Batch batch) {
        try (TargetView view = new TargetView(store, batch.table())) {
            batch.rows().keySet().forEach(view::readRow);
        }
    }

    private void applyTransaction(SourceTransaction transaction) {
        writer.runAtomically(() -> {
            for (SourceTransaction.Change change : writer.getPosition().addTransaction(transaction)) {
                applyWithCascades(transaction, change);
            }
            if (transaction.isLastPart() && transaction.precedingChangeCount() > 0) {
                // Reads wait for this entry, so it must not have the first part of the next transaction.
                writer.submitEntry();
            }
        });
        lag.recordCommit(transaction.commitTimeMicros());
    }

    private void applyWithCascades(SourceTransaction transaction, SourceTransaction.Change change) {
        if (!isLeftToCopy(transaction, change.table())) {
            if (change.table().isKeyless()) {
                keylessTables.applyChange(change);
            } else {
                applyChange(change);
            }
        }
        for (Cascade cascade : cascades.listCascadesFrom(change.table())) {
            for (Binary reference : cascade.listAffectedReferences(change)) {
                if (!isLeftToCopy(transaction, cascade.getChild())) {
                    for (Binary key : sortChildKeys(cascade, writer.beginCascade(cascade, reference))) {
                        applyToChild(transaction, change, cascade, reference, key);
                    }
                }
            }
        }
    }

    /** Returns the keys in InnoDB's order, if the order can matter. */
    private Collection<Binary> sortChildKeys(Cascade cascade, Set<Binary> keys) {
        if (!cascades.dependsOnRowOrder(cascade)) {
            return keys;
        }
        Map<byte[], Binary> sortedKeys = new TreeMap<>(Arrays::compareUnsigned);
        for (Binary key : keys) {
            byte[] image = writer.readRow(cascade.getChild(), key);
            if (image != null) {
                sortedKeys.put(cascade.encodeScanKey(cascade.getChild().decodeRow(image)), key);
            }
        }
        return sortedKeys.values();
    }

    /** An earlier cascade can have changed the row. In a table without a key, a change removes the last of the equal rows, so the loop repeats it. */
    private void applyToChild(
            SourceTransaction transaction,
            SourceTransaction.Change change,
            Cascade cascade,
            Binary reference,
            Binary key) {
        SourceTable child = cascade.getChild();
        for (byte[] image = writer.readRow(child, key);
                image != null;
                image = child.isKeyless() ? writer.readRow(child, key) : null) {
            @Nullable Object[] values = child.decodeRow(image);
            if (!reference.equals(cascade.findReference(values)) || !cascade.matchesChild(change, values)) {
                return;
            }
            SourceTransaction.Change derived = cascade.deriveChange(change, values);
            if (Arrays.equals(values, derived.after())) {
                return;
            }
            applyWithCascades(transaction, derived);
            writer.checkCascadeSize(cascade);
        }
    }

    /** Returns whether the copy of {@code table} has the effects of {@code transaction}, or has yet to begin because the table has a relay. */
    private boolean isLeftToCopy(SourceTransaction transaction, SourceTable table) {
        GtidSet snapshot = snapshots.get(table.getName());
        if (snapshot != null) {
            return new GtidSet(transaction.gtid().toString()).isContainedWithin(snapshot);
        }
        return cascades.hasRelay(table) && writer.getProgress().copy().tableIndex() < tables.indexOf(table);
    }

    /** The row may not have been copied yet, so an update can insert it, and a deletion can find nothing. */
    private void applyChange(SourceTransaction.Change change) {
        SourceTable table = change.table();
        Binary newKey = change.after() == null ? null : table.encodeKey(change.after());
        if (change.before() != null) {
            Binary oldKey = table.encodeKey(change.before());
            if (!oldKey.equals(newKey)) {
                writer.writeRow(table, oldKey, null);
            }
        }
        if (newKey != null) {
            writer.writeRow(table, newKey, table.encodeRow(requireNonNull(change.after())));
        }
    }
}
