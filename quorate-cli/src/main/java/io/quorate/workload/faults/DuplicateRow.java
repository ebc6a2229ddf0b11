package io.quorate.workload.faults;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;

/**
 * A row that duplicates another under the unique index that a migration adds. Its insert races with the cut-over: if
 * the insert takes effect, the migration must not complete, and otherwise nothing may stop the migration.
 */
final class DuplicateRow {
    private final RowWriter rows;
    private final SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT);
    private final long key;
    private final SqlEndpoint primary;
    private volatile WriteOutcome outcome = WriteOutcome.REFUSED;

    /** Commits the original row and opens a connection, so that {@link #sendInsert} takes one round trip. */
    DuplicateRow(RowWriter rows) {
        this.rows = rows;
        this.key = ListTable.getDuplicateKey(rows.commitRow());
        this.primary = rows.connectToPrimary(session);
    }

    void sendInsert() {
        try (session) {
            outcome = rows.sendInsert(session, primary, key);
        }
    }

    /** Allows the cut-over, records the row's effect on {@code attempt}, deletes it, and returns whether it existed. */
    boolean auditAndDelete(MigrationAttempt attempt) {
        GroupMigration migration =
                attempt.releaseAndWait("is finished or blocked", state -> state.isFinished() || state == State.BLOCKED);
        boolean present = rows.isRowCommitted(key);
        if (outcome != WriteOutcome.UNKNOWN) {
            attempt.recordAudit("presence of the duplicate", outcome == WriteOutcome.ACKNOWLEDGED, present);
        }
        if (present) {
            attempt.recordAudit("completion with a duplicate", false, migration.state() == State.COMPLETED);
            rows.commitDelete(key);
        } else {
            attempt.recordAudit("blocking without a duplicate", false, migration.state() == State.BLOCKED);
        }
        return present;
    }
}
