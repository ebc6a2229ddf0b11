package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceConnection;
import java.time.Duration;

/**
 * Stops the import if the binary log does not deliver a transaction that the source has executed. {@code SET gtid_purged}
 * causes that, as does a truncated file, or a damaged GTID that makes the source skip its transaction. Confined to one
 * thread.
 */
final class UnloggedGtidMonitor {
    /** Outlasts the heartbeats that were in transit before a transaction. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);
    /** Applies until the first transaction, because the source also sends heartbeats while it skips the applied ones. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private final SourceConnection connection;
    private final BinlogPosition position;
    private final String initialGtids;
    private GtidSet expectedGtids = new GtidSet("");
    private long overdueSinceNanos;

    UnloggedGtidMonitor(SourceConnection connection, BinlogPosition position) {
        this.connection = connection;
        this.position = position;
        initialGtids = position.formatStartedGtids();
    }

    /** A transaction is overdue while the binary log is idle, or once a later one is applied. */
    void checkSource(boolean isApplyIdle) {
        if (position.containsAll(expectedGtids)) {
            expectedGtids = connection.readExecutedGtids();
            overdueSinceNanos = System.nanoTime();
            return;
        }
        String startedGtids = position.formatStartedGtids();
        boolean hasLaterTransaction = !new GtidSet(startedGtids).isContainedWithin(expectedGtids);
        if (!isApplyIdle && !hasLaterTransaction) {
            overdueSinceNanos = System.nanoTime();
        } else if (isOverdueFor(APPLY_TIMEOUT)) {
            String missingGtids = connection.subtractGtids(expectedGtids.toString(), startedGtids);
            if (missingGtids.isEmpty()) {
                return;
            }
            String purgedGtids = connection.readPurgedGtidsExcept(startedGtids);
            if (!connection.subtractGtids(missingGtids, purgedGtids).equals(missingGtids)) {
                throw new ImportException(
                        "gtid_purged of the source has transactions that its binary log never had: gtids="
                                + purgedGtids);
            }
            if (!startedGtids.equals(initialGtids) || isOverdueFor(IDLE_TIMEOUT)) {
                throw new ImportException(
                        "the binary log of the source is damaged: it lacks executed transactions: gtids="
                                + missingGtids);
            }
        }
    }

    private boolean isOverdueFor(Duration duration) {
        return System.nanoTime() - overdueSinceNanos >= duration.toNanos();
    }
}
