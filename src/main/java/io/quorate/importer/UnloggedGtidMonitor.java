package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.cluster.Deadline;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceConnection;
import java.time.Duration;

/**
 * Stops the import when {@code SET gtid_purged} adds transactions to the source, because no binary log has them. Confined
 * to one thread.
 */
final class UnloggedGtidMonitor {
    /** Outlasts the heartbeats that were in transit before a transaction. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

    private final SourceConnection connection;
    private final BinlogPosition position;
    private String loggedGtids;
    private Deadline deadline = Deadline.after(APPLY_TIMEOUT);
    private String suspectGtids = "";
    private GtidSet precedingGtids = new GtidSet("");

    UnloggedGtidMonitor(SourceConnection connection, BinlogPosition position) {
        this.connection = connection;
        this.position = position;
        loggedGtids = position.formatStartedGtids();
    }

    /** A transaction can also be committed, sent and purged between two samples, so the import must first pass its position. */
    void checkSource(boolean isApplyIdle) {
        if (position.containsAll(new GtidSet(suspectGtids))) {
            String executedGtids = connection.readExecutedGtids().toString();
            suspectGtids = connection.readPurgedGtidsExcept(loggedGtids);
            loggedGtids = executedGtids;
            if (!suspectGtids.isEmpty()) {
                precedingGtids = connection.readExecutedGtids();
            }
            deadline = Deadline.after(APPLY_TIMEOUT);
        } else if (!isApplyIdle && new GtidSet(position.formatStartedGtids()).isContainedWithin(precedingGtids)) {
            deadline = Deadline.after(APPLY_TIMEOUT);
        } else if (deadline.isExpired()) {
            throw new ImportException(
                    "gtid_purged of the source has transactions that its binary log never had: gtids=" + suspectGtids);
        }
    }
}
