package io.quorate.workload.faults;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.Parallel;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.history.History;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Clients on every node that record a history, and the migrations of their table. Driven by one thread. */
public final class ListWorkload implements AutoCloseable {
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final int AUDITED_ROWS_PER_SECOND = 20_000;
    private static final int MAX_AUDIT_INTERVAL_SECONDS = 10;
    private static final int REQUESTS_PER_CONNECTION_SECOND = 150;

    private final TargetGroup group;
    private final List<SqlEndpoint> nodes;
    private final GroupAdmin admin;
    private final int initialRowCount;
    private final ListKeys keys;
    private final SplittableRandom random;
    private final HistoryRecorder recorder = new HistoryRecorder();
    private final Tasks tasks = new Tasks();
    private final String migrationIdPrefix = "faults-" + Long.toHexString(System.currentTimeMillis()) + "-";
    private long migrationStartNanos;
    private volatile boolean cancelRequested;
    private volatile boolean writesSuspended;
    private int generation;

    /** Creates the table and starts about {@code requestsPerSecond} on the primary, and as many over the replicas. */
    public ListWorkload(TargetGroup group, int initialRowCount, int requestsPerSecond, long seed) {
        this.random = new SplittableRandom(seed);
        this.group = group;
        this.nodes = group.getEndpoints().nodes();
        this.admin = group.getAdmin();
        this.initialRowCount = initialRowCount;
        this.keys = new ListKeys(initialRowCount, random);
        ListTable.createTable(PrimaryLocator.findPrimary(nodes), initialRowCount);
        long markerKey = commitRow();
        nodes.forEach(node -> waitForRows(node, markerKey, markerKey));
        nodes.forEach(node -> tasks.start("audit-" + node, () -> auditIndexes(node)));
        startClients(
                requestsPerSecond, (client, interval) -> client.sendRequests(interval, tasks, () -> !writesSuspended));
    }

    /** Adds clients that only write, and only while their node is primary. */
    void addWriteLoad(int writesPerSecond) {
        startClients(writesPerSecond, (client, interval) -> client.sendWrites(interval, tasks, () -> !writesSuspended));
    }

    private void startClients(int requestsPerSecond, BiConsumer<ListClient, Duration> loop) {
        int clientCount = Math.ceilDiv(requestsPerSecond, REQUESTS_PER_CONNECTION_SECOND);
        for (SqlEndpoint node : nodes) {
            for (int index = 0; index < clientCount; index++) {
                Duration interval = Duration.ofSeconds(clientCount).dividedBy(requestsPerSecond);
                ListClient client = new ListClient(node, keys, recorder, random.split());
                tasks.start("client-%s-%d".formatted(node, index), () -> loop.accept(client, interval));
            }
        }
    }

    /** Starts the migration to the next generation, with its cut-over postponed. */
    public void startMigration(long maxRowsPerSecond) {
        migrationStartNanos = Timing.getNanos();
        cancelRequested = false;
        waitForMigration(
                "is started",
                () -> admin.startPostponedMigration(
                        getMigrationId(), ListTable.formatMigration(generation), maxRowsPerSecond),
                _ -> true);
    }

    public GroupMigration waitForMigration(String description, Predicate<GroupMigration> condition) {
        return waitForMigration(description, () -> admin.readMigration(getMigrationId()), condition);
    }

    /** Sends {@code action} once. A fault may make it fail, or leave its outcome unknown. */
    public void tryControlMigration(MigrationApi.Action action) {
        if (action == MigrationApi.Action.CANCEL) {
            cancelRequested = true;
        }
        GroupAdmin.tryCommand(() -> admin.controlMigration(getMigrationId(), action));
    }

    /** Allows the cut-over, waits for the migration's final state and records it. */
    public void finishMigration() {
        GroupMigration migration = waitForMigration("is finished", current -> {
            if (current.state() == GroupMigration.State.PAUSED) {
                tryControlMigration(MigrationApi.Action.RESUME);
            } else if (current.postponeCutOver()) {
                tryControlMigration(MigrationApi.Action.COMPLETE);
            }
            return current.state().isFinished();
        });
        boolean completed = migration.state() == GroupMigration.State.COMPLETED;
        recorder.migrations.add(new History.Migration(
                migration.id(), TimeRange.endNow(migrationStartNanos), cancelRequested, completed, migration.error()));
        generation += completed ? 1 : 0;
    }

    /** Waits until a write that is sent after this call has been acknowledged. */
    public void waitForAcknowledgedWrite() {
        long nanos = Timing.getNanos();
        if (!Timing.pollUntil(RECOVERY_TIMEOUT, () -> recorder.hasAcknowledgedWriteSentAfter(nanos))) {
            throw OperationException.ofFailure("no write was acknowledged within %d s: %s"
                    .formatted(RECOVERY_TIMEOUT.toSeconds(), admin.readGroup().describeNodes()));
        }
    }

    /** Stops the clients, reads the table from every node, and returns the history. No fault may be in force. */
    public History finishHistory() {
        return finishHistory(failure -> {
            throw failure;
        });
    }

    /** Like {@link #finishHistory()}, but a node that cannot be read goes to {@code failureHandler} and is left out. */
    History finishHistory(Consumer<OperationException> failureHandler) {
        tasks.stop(ListClient.RESPONSE_TIMEOUT);
        long markerKey = commitRow();
        List<History.FinalTable> finalTables = new CopyOnWriteArrayList<>();
        Parallel.runAll(nodes, nodes.size(), node -> {
            try {
                waitForRows(node, markerKey, markerKey);
                ListTable.Rows rows = waitForRows(node, 0, Long.MAX_VALUE);
                finalTables.add(
                        new History.FinalTable(node.getName(), rows.generation(), rows.rowCount(), rows.lists()));
            } catch (OperationException e) {
                failureHandler.accept(e);
            }
        });
        if (finalTables.isEmpty()) {
            throw OperationException.ofFailure("cannot check the history: no node returned its final table");
        }
        return recorder.createHistory(initialRowCount, finalTables);
    }

    @Override
    public void close() {
        tasks.close();
    }

    HistoryRecorder getRecorder() {
        return recorder;
    }

    int getGeneration() {
        return generation;
    }

    private String getMigrationId() {
        return migrationIdPrefix + recorder.migrations.size();
    }

    private GroupMigration waitForMigration(
            String description, Supplier<GroupMigration> request, Predicate<GroupMigration> condition) {
        return waitForResult("migration %s %s".formatted(getMigrationId(), description), request::get, condition);
    }

    /** While suspended, the clients only read. */
    void setWritesSuspended(boolean suspended) {
        writesSuspended = suspended;
    }

    /** Returns the key of a new row, once a primary has acknowledged it. */
    long commitRow() {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            return waitForResult(
                    "a write is acknowledged", () -> insertRow(session, PrimaryLocator.findPrimary(nodes)), _ -> true);
        }
    }

    /** Opens {@code rowCount} connections to the node, runs {@code fault}, and then sends one insert on each at once. */
    void insertRowsAfterFault(String nodeId, int rowCount, Runnable fault) {
        SqlEndpoint node = group.getEndpoints().getNode(nodeId);
        List<SqlSession> sessions = Stream.generate(() -> new SqlSession(ListClient.RESPONSE_TIMEOUT))
                .limit(rowCount)
                .toList();
        try {
            Parallel.runAll(
                    sessions,
                    rowCount,
                    session -> waitForResult(
                            "node %s accepts a connection".formatted(node),
                            () -> session.execute(node, () -> true),
                            _ -> true));
            fault.run();
            Parallel.runAll(sessions, rowCount, session -> {
                try {
                    insertRow(session, node);
                } catch (SQLException expected) {
                    // The history has the outcome.
                }
            });
        } finally {
            sessions.forEach(SqlSession::close);
        }
    }

    private long insertRow(SqlSession session, SqlEndpoint node) throws SQLException {
        List<Long> rowKeys = List.of(keys.allocateColdKey());
        long token = recorder.allocateToken();
        long startNanos = Timing.getNanos();
        WriteOutcome outcome = WriteOutcome.ACKNOWLEDGED;
        try {
            session.execute(node, () -> ListTable.appendToken(session, rowKeys, token));
            return rowKeys.getFirst();
        } catch (SQLException e) {
            outcome = WriteOutcome.classifyFailure(e);
            throw e;
        } finally {
            recorder.recordWrite(new History.Write(
                    node.getName(), TimeRange.endNow(startNanos), null, token, false, rowKeys, outcome));
        }
    }

    private ListTable.Rows waitForRows(SqlEndpoint node, long firstKey, long lastKey) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            return waitForResult(
                    "node %s shows rows from %d".formatted(node, firstKey),
                    () -> session.execute(node, () -> ListTable.readRows(session, firstKey, lastKey)),
                    rows -> rows.rowCount() > 0,
                    () -> group.checkNodeIsRunning(node.getName()));
        }
    }

    private static <T> T waitForResult(String description, SqlSession.Request<T> request, Predicate<T> condition) {
        return waitForResult(description, request, condition, () -> {});
    }

    /** Repeats {@code request}, through failures, until its result meets {@code condition} or {@code guard} throws. */
    private static <T> T waitForResult(
            String description, SqlSession.Request<T> request, Predicate<T> condition, Runnable guard) {
        Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
        while (true) {
            guard.run();
            Object lastResult;
            try {
                T result = request.execute();
                if (condition.test(result)) {
                    return result;
                }
                lastResult = result;
            } catch (SQLException | OperationException e) {
                lastResult = e;
            }
            if (deadline.isExpired()) {
                throw OperationException.ofFailure("timed out after %d s waiting until %s; last result: %s"
                        .formatted(RECOVERY_TIMEOUT.toSeconds(), description, lastResult));
            }
            deadline.sleepAtMost(Duration.ofMillis(20));
        }
    }

    private void auditIndexes(SqlEndpoint node) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            while (tasks.isRunning()) {
                Timing.sleep(Duration.ofSeconds(
                        Math.clamp(initialRowCount / AUDITED_ROWS_PER_SECOND, 1, MAX_AUDIT_INTERVAL_SECONDS)));
                try {
                    recorder.indexAudits.add(
                            session.execute(node, () -> ListTable.auditIndex(session, node.getName())));
                } catch (SQLException expected) {
                    // The node is unavailable, or the transaction's snapshot predates a cut-over.
                }
            }
        }
    }
}
