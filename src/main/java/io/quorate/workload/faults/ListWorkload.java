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
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Clients on every node that record a history, and the migrations of their table. Driven by one thread. */
public final class ListWorkload implements AutoCloseable {
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration AUDIT_INTERVAL = Duration.ofSeconds(1);
    private static final int REQUESTS_PER_CONNECTION_SECOND = 150;

    private final List<SqlEndpoint> nodes;
    private final GroupAdmin admin;
    private final int initialRowCount;
    private final ListKeys keys;
    private final HistoryRecorder recorder = new HistoryRecorder();
    private final Tasks tasks = new Tasks();
    private final String migrationIdPrefix = "faults-" + Long.toHexString(System.currentTimeMillis()) + "-";
    private long migrationStartNanos;
    private volatile boolean cancelRequested;
    private int generation;

    /** Creates the table and starts about {@code requestsPerSecond} on the primary, and as many over the replicas. */
    public ListWorkload(TargetGroup group, int initialRowCount, int requestsPerSecond, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        this.nodes = group.getEndpoints().nodes();
        this.admin = group.getAdmin();
        this.initialRowCount = initialRowCount;
        this.keys = new ListKeys(initialRowCount, random);
        ListTable.createTable(PrimaryLocator.findPrimary(nodes), initialRowCount);
        waitForCatchUp(nodes);
        int clientCount = Math.ceilDiv(requestsPerSecond, REQUESTS_PER_CONNECTION_SECOND);
        Duration interval = Duration.ofSeconds(clientCount).dividedBy(requestsPerSecond);
        for (SqlEndpoint node : nodes) {
            tasks.start("audit-" + node, () -> auditIndexes(node));
            for (int index = 0; index < clientCount; index++) {
                ListClient client = new ListClient(node, keys, recorder, random.split());
                tasks.start("client-%s-%d".formatted(node, index), () -> client.sendRequests(interval, tasks));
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
        return finishHistory(nodes);
    }

    /** Like {@link #finishHistory()}, with the final table read from {@code servingNodes} only. */
    History finishHistory(List<SqlEndpoint> servingNodes) {
        tasks.stop(ListClient.RESPONSE_TIMEOUT);
        waitForCatchUp(servingNodes);
        return recorder.createHistory(initialRowCount, Parallel.mapAll(servingNodes, node -> {
            ListTable.Rows rows = waitForRows(node, 0, Long.MAX_VALUE);
            return new History.FinalTable(node.getName(), rows.generation(), rows.rowCount(), rows.lists());
        }));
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

    /** Inserts a row and waits until each of {@code servingNodes} shows it. */
    private void waitForCatchUp(List<SqlEndpoint> servingNodes) {
        long key = waitForResult("a write is acknowledged", this::insertRow, _ -> true);
        servingNodes.forEach(node -> waitForRows(node, key, key));
    }

    private long insertRow() throws SQLException {
        SqlEndpoint primary = PrimaryLocator.findPrimary(nodes);
        List<Long> rowKeys = List.of(keys.allocateColdKey());
        long token = recorder.allocateToken();
        long startNanos = Timing.getNanos();
        WriteOutcome outcome = WriteOutcome.UNKNOWN;
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            session.execute(primary, () -> ListTable.appendToken(session, rowKeys, token));
            outcome = WriteOutcome.ACKNOWLEDGED;
            return rowKeys.getFirst();
        } finally {
            recorder.recordWrite(new History.Write(
                    primary.getName(), TimeRange.endNow(startNanos), null, token, false, rowKeys, outcome));
        }
    }

    private static ListTable.Rows waitForRows(SqlEndpoint node, long firstKey, long lastKey) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            return waitForResult(
                    "node %s shows rows from %d".formatted(node, firstKey),
                    () -> session.execute(node, () -> ListTable.readRows(session, firstKey, lastKey)),
                    rows -> rows.rowCount() > 0);
        }
    }

    /** Repeats {@code request}, through failures, until its result meets {@code condition}. */
    private static <T> T waitForResult(String description, SqlSession.Request<T> request, Predicate<T> condition) {
        Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
        while (true) {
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
                Timing.sleep(AUDIT_INTERVAL);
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
