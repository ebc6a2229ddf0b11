package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.base.Deadline;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.CascadeGraph;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceConnection.OwnedGtid;
import io.quorate.importer.source.SourceConnector;
import io.quorate.importer.source.SourceSchema;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Supplier;

/** What the components of one run of an import share. */
record RunContext(
        SourceOptions source,
        SourceConnector connector,
        SourceSchema schema,
        List<SourceTable> tables,
        CascadeGraph cascades,
        RunScope scope,
        TargetWriter writer,
        SourceWorkers workers,
        ScanPacer pacer) {
    /** Most commits take less. */
    private static final Duration COMMIT_TIME = Duration.ofMillis(20);

    private static final Duration OWNED_GTID_TIMEOUT = Duration.ofMinutes(5);
    /**
     * Starts a snapshot of the source that lies between the writer's position at the call and at the return. For a
     * listener that was added before, each row of the snapshot is therefore unchanged or in one of the states reported.
     */
    void beginBoundedSnapshot(SourceConnection connection) {
        connection.requireTransactions(writer.getPosition().formatStartedGtids());
        connection.beginSnapshot();
        waitForPosition(readVisibleGtids(connection));
    }

    /**
     * Returns a set with every transaction that an earlier snapshot can show. InnoDB shows a transaction shortly before
     * its GTID moves from {@code gtid_owned} to {@code gtid_executed}. A session can own a GTID for any time before that,
     * but both happen within one of its statements.
     */
    GtidSet readVisibleGtids(SourceConnection connection) {
        Set<OwnedGtid> pending = new CopyOnWriteArraySet<>(connection.readOwnedGtids());
        Supplier<String> reason =
                () -> "sessions of the source own a GTID and have not finished their statement: connection_ids="
                        + pending.stream().map(OwnedGtid::connectionId).toList();
        Deadline expectedCommit = Deadline.after(COMMIT_TIME);
        Deadline timeout = Deadline.after(OWNED_GTID_TIMEOUT);
        try (var _ = scope.beginWait(reason)) {
            while (!pending.isEmpty()) {
                if (timeout.isExpired()) {
                    throw new SourceUnavailableException(reason.get());
                }
                boolean isSlow = expectedCommit.isExpired();
                scope.sleepFor(isSlow ? COMMIT_TIME : Duration.ofMillis(1));
                pending.retainAll(connection.readOwnedGtids());
                if (isSlow && !pending.isEmpty()) {
                    Set<Long> idleIds = connection.listIdleConnectionIds();
                    pending.removeIf(owned -> idleIds.contains(owned.connectionId()));
                }
            }
        }
        return connection.readExecutedGtids();
    }

    void waitForPosition(GtidSet gtids) {
        scope.waitUntil(
                () -> "the binary log is not yet applied up to gtids=" + gtids,
                () -> writer.getPosition().containsAll(gtids));
    }
}
