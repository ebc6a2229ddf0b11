package io.quorate.workload.faults;

import io.quorate.base.Parallel;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.history.History;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Writes the single rows that faults and scenarios need, and records each write in the history. Thread-safe. */
record RowWriter(GroupEndpoints endpoints, ListKeys keys, HistoryRecorder recorder) {
    /** Returns the key of a new row, once a primary has acknowledged it. */
    long commitRow() {
        try (SqlSession session = createSession()) {
            return Polling.waitForSuccess("an insert is acknowledged", () -> {
                long key = keys.allocateColdKey();
                writeRow(session, findPrimary(), key, false);
                return key;
            });
        }
    }

    void commitDelete(long key) {
        try (SqlSession session = createSession()) {
            Polling.waitForSuccess("a delete is acknowledged", () -> writeRow(session, findPrimary(), key, true));
        }
    }

    /** Returns whether the row exists after a new write, which settles every earlier write of unknown outcome. */
    boolean isRowCommitted(long key) {
        long markerKey = commitRow();
        try (SqlSession session = createSession()) {
            SqlSession.Request<Optional<Boolean>> read = () -> ListTable.containsRow(session, markerKey)
                    ? Optional.of(ListTable.containsRow(session, key))
                    : Optional.empty();
            return Polling.waitForResult(
                            "the primary shows row " + markerKey,
                            () -> session.execute(findPrimary(), read),
                            Optional::isPresent)
                    .orElseThrow();
        }
    }

    /** Returns the node to which {@code session} is then connected. */
    SqlEndpoint connectToPrimary(SqlSession session) {
        return Polling.waitForSuccess("the primary accepts a connection", () -> {
            SqlEndpoint primary = findPrimary();
            return session.execute(primary, () -> primary);
        });
    }

    WriteOutcome sendInsert(SqlSession session, SqlEndpoint node, long key) {
        try {
            writeRow(session, node, key, false);
            return WriteOutcome.ACKNOWLEDGED;
        } catch (SQLException e) {
            return WriteOutcome.classifyFailure(e);
        }
    }

    /**
     * Opens {@code rowCount} connections to the node, runs {@code fault}, and then sends one insert on each at once.
     */
    void insertRowsAfterFault(String nodeId, int rowCount, Runnable fault) {
        SqlEndpoint node = endpoints.getNode(nodeId);
        List<SqlSession> sessions =
                Stream.generate(RowWriter::createSession).limit(rowCount).toList();
        try {
            Parallel.runAll(
                    sessions,
                    rowCount,
                    session -> Polling.waitForSuccess(
                            "node %s accepts a connection".formatted(node), () -> session.execute(node, () -> true)));
            fault.run();
            Parallel.runAll(sessions, rowCount, session -> sendInsert(session, node, keys.allocateColdKey()));
        } finally {
            sessions.forEach(SqlSession::close);
        }
    }

    private int writeRow(SqlSession session, SqlEndpoint node, long key, boolean delete) throws SQLException {
        long token = recorder.allocateToken();
        long startNanos = Timing.getNanos();
        WriteOutcome outcome = WriteOutcome.ACKNOWLEDGED;
        try {
            return session.execute(
                    node, () -> delete ? ListTable.deleteRow(session, key) : ListTable.insertRow(session, key, token));
        } catch (SQLException e) {
            outcome = WriteOutcome.classifyFailure(e);
            throw e;
        } finally {
            recorder.recordWrite(new History.Write(
                    node.getName(), TimeRange.endNow(startNanos), null, token, delete, List.of(key), outcome));
        }
    }

    private SqlEndpoint findPrimary() {
        return PrimaryLocator.findPrimary(endpoints.nodes());
    }

    private static SqlSession createSession() {
        return new SqlSession(ListClient.RESPONSE_TIMEOUT);
    }
}
