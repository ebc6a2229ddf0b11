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
    /** A transaction can also be committed, sent and purged between two samples. It is applied within this time. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

    private final SourceConnection connection;
    private final BinlogPosition position;
    private String loggedGtids;
    private Deadline deadline = Deadline.after(APPLY_TIMEOUT);
    private String suspectGtids = "";

    UnloggedGtidMonitor(SourceConnection connection, BinlogPosition position) {
        this.connection = connection;
        this.position = position;
        loggedGtids = position.formatStartedGtids();
    }

    void checkSource() {
        if (position.containsAll(new GtidSet(suspectGtids))) {
            String executedGtids = connection.readExecutedGtids().toString();
            suspectGtids = connection.readPurgedGtidsExcept(loggedGtids);
            loggedGtids = executedGtids;
            deadline = Deadline.after(APPLY_TIMEOUT);
        } else if (deadline.isExpired()) {
            throw new ImportException(
                    "gtid_purged of the source has transactions that its binary log never had: gtids=" + suspectGtids);
        }
    }
}
