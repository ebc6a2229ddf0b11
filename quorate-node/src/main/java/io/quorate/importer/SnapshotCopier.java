package io.quorate.importer;

import static java.util.stream.Collectors.joining;

import io.quorate.base.Deadline;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceConnection.LockMode;
import io.quorate.importer.source.SourceTable;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the tables that cannot be copied in chunks, from snapshots with known GTID sets: one for each table without a key, and
 * one for {@link CascadeGraph#listSnapshotGroup}.
 */
final class SnapshotCopier {
    private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration WRITE_LOCK_INTERVAL = Duration.ofSeconds(30);

    private final RunContext context;
    private final TargetWriter writer;
    private final KeylessTables keylessTables;

    /** Two waiting write locks could deadlock the application's transactions that use both tables. */
    private final Semaphore writeLockPermit = new Semaphore(1);

    SnapshotCopier(RunContext context) {
        this.context = context;
        writer = context.writer();
        keylessTables = new KeylessTables(context);
    }

    /** Copies those that have no snapshot yet. The binary log must not be followed meanwhile. */
    void copyTables() {
        Set<String> copiedNames = writer.getProgress().snapshots().keySet();
        List<SourceTable> group = context.cascades().listSnapshotGroup();
        Stream<List<SourceTable>> singleTables = context.tables().stream()
                .filter(table -> table.isKeyless() && !group.contains(table))
                .map(List::of);
        context.workers()
                .runTasks(
                        Stream.concat(Stream.of(group), singleTables)
                                .filter(tables -> !tables.isEmpty()
                                        && !copiedNames.contains(
                                                tables.getFirst().getName())),
                        this::copySnapshot);
    }

    private long copySnapshot(SourceConnection connection, List<SourceTable> tables) {
        tables.forEach(writer::truncateTable);
        connection.requireTransactions(writer.getPosition().formatStartedGtids());
        String gtids;
        try (SourceConnection lockHolder = context.connector().openConnection(ImportRun.RESPONSE_TIMEOUT)) {
            lockTables(lockHolder, tables);
            connection.beginSnapshot();
            // A writer keeps its table lock, also on the targets of its cascades, until its GTID is executed. One that
            // owns a GTID may be waiting for this lock.
            gtids = connection.readExecutedGtids().toString();
            lockHolder.unlockTables();
        }
        long rowCount = tables.stream()
                .mapToLong(table -> keylessTables.readRows(
                        connection, table, values -> writer.runAtomically(() -> insertRow(table, values))))
                .sum();
        writer.updateProgress(progress -> {
            ImportProgress updated = progress.withScan(progress.copy().addRows(rowCount));
            for (SourceTable table : tables) {
                updated = updated.withSnapshot(table.getName(), gtids);
            }
            return updated;
        });
        return rowCount;
    }

    private void insertRow(SourceTable table, @Nullable Object[] values) {
        if (table.isKeyless()) {
            keylessTables.insertRow(table, values);
        } else {
            writer.writeRow(table, table.encodeKey(values), table.encodeRow(values));
        }
    }

    /** A write lock stalls the application while it waits, so it is tried rarely, and only after a read lock has starved. */
    private void lockTables(SourceConnection lockHolder, List<SourceTable> tables) {
        lockHolder.limitIdleTime();
        String reason = "open transactions on the source prevent a snapshot of table "
                + tables.stream().map(SourceTable::toString).collect(joining(", "))
                + (tables.getFirst().isKeyless() && tables.size() == 1
                        ? ", which has no key"
                        : ", which cascades need");
        Deadline timeout = Deadline.after(LOCK_TIMEOUT);
        Deadline nextWriteLock = Deadline.after(Duration.ZERO);
        try (var _ = context.scope().beginWait(() -> reason)) {
            while (!lockHolder.tryLockTables(tables, LockMode.READ)) {
                context.scope().checkRunning();
                if (timeout.isExpired()) {
                    throw new ImportException(
                            reason + "; end or pause them: timeout=" + LOCK_TIMEOUT.toSeconds() + "s");
                }
                if (nextWriteLock.isExpired() && writeLockPermit.tryAcquire()) {
                    try {
                        if (lockHolder.tryLockTables(tables, LockMode.WRITE)) {
                            return;
                        }
                    } finally {
                        writeLockPermit.release();
                    }
                    nextWriteLock = Deadline.after(WRITE_LOCK_INTERVAL);
                }
            }
        }
    }
}
