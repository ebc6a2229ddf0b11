package io.quorate.workload.faults;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.workload.Tasks;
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
import java.util.concurrent.Phaser;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Clients on every node that record a history on the {@link ListTable}. Driven by one thread. */
public final class ListWorkload implements AutoCloseable {
    private static final int AUDITED_ROWS_PER_SECOND = 20_000;
    private static final int MAX_AUDIT_INTERVAL_SECONDS = 10;
    private static final int REQUESTS_PER_CONNECTION_SECOND = 150;

    /** More than a node lets wait without a refusal. */
    private static final int OVERLOAD_CLIENT_COUNT = 1000;

    private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(5);

    private final TargetGroup group;
    private final List<SqlEndpoint> nodes;
    private final GroupAdmin admin;
    private final int initialRowCount;
    private final ListKeys keys;
    private final SplittableRandom random;
    private final HistoryRecorder recorder = new HistoryRecorder();
    private final Tasks tasks = new Tasks();
    private final LayoutSequence layouts = new LayoutSequence();
    private final RowWriter rowWriter;
    private volatile boolean writesSuspended;
    private volatile long auditedRowCount;

    /** Creates the table and starts about {@code requestsPerSecond} on the primary, and as many over the replicas. */
    public ListWorkload(TargetGroup group, int initialRowCount, int requestsPerSecond, long seed) {
        this.random = new SplittableRandom(seed);
        this.group = group;
        this.nodes = group.getEndpoints().nodes();
        this.admin = group.getAdmin();
        this.initialRowCount = initialRowCount;
        this.keys = new ListKeys(initialRowCount, random);
        this.rowWriter = new RowWriter(group.getEndpoints(), keys, recorder);
        this.auditedRowCount = initialRowCount;
        ListTable.createTable(PrimaryLocator.findPrimary(nodes), initialRowCount);
        long markerKey = rowWriter.commitRow();
        nodes.forEach(node -> waitForRows(node, markerKey, markerKey));
        nodes.forEach(node -> tasks.start("audit-" + node, () -> auditPeriodically(node)));
        startClients(
                requestsPerSecond, (client, interval) -> client.sendRequests(interval, tasks, () -> !writesSuspended));
    }

    /** Adds clients that only write, and only while their node is primary. */
    void addWriteLoad(int writesPerSecond) {
        startClients(writesPerSecond, (client, interval) -> client.sendWrites(interval, tasks, () -> !writesSuspended));
    }

    /** Runs many further clients, which write on the node without a pause. */
    void runOverload(String nodeId) {
        Phaser start = new Phaser(OVERLOAD_CLIENT_COUNT + 1);
        try (Tasks clients = new Tasks()) {
            for (int index = 0; index < OVERLOAD_CLIENT_COUNT; index++) {
                ListClient client =
                        new ListClient(group.getEndpoints().getNode(nodeId), keys, recorder, random.split());
                clients.start("overload-" + index, () -> client.sendPointWrites(clients, start));
            }
            start.arriveAndAwaitAdvance();
            Timing.sleep(OVERLOAD_DURATION);
            clients.stop(ListClient.RESPONSE_TIMEOUT);
        }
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

    /** Runs the next migration of the table to its end. */
    public void runMigration() {
        new MigrationRound(this, MigrationScenario.IMMEDIATE, true)
                .prepareScenario(Duration.ZERO)
                .runWithoutFault();
    }

    /** Waits until a write that is sent after this call has been acknowledged. */
    public void waitForAcknowledgedWrite() {
        long nanos = Timing.getNanos();
        if (!Timing.pollUntil(Polling.RECOVERY_TIMEOUT, () -> recorder.hasAcknowledgedWriteSentAfter(nanos))) {
            throw OperationException.ofFailure("no write was acknowledged within %d s: %s"
                    .formatted(
                            Polling.RECOVERY_TIMEOUT.toSeconds(),
                            admin.readGroup().describeNodes()));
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
        long markerKey = rowWriter.commitRow();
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

    GroupAdmin getAdmin() {
        return admin;
    }

    LayoutSequence getLayouts() {
        return layouts;
    }

    RowWriter getRowWriter() {
        return rowWriter;
    }

    /** Returns the row count that the last index audit found. The table grows, because it keeps every list. */
    long getAuditedRowCount() {
        return auditedRowCount;
    }

    /** Audits the index on every node now, so that no layout is replaced between two periodic audits. */
    void auditAllNodes() {
        Parallel.runAll(nodes, nodes.size(), node -> {
            try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
                auditIndex(session, node);
            }
        });
    }

    /** While suspended, the clients only read. */
    void setWritesSuspended(boolean suspended) {
        writesSuspended = suspended;
    }

    private ListTable.Rows waitForRows(SqlEndpoint node, long firstKey, long lastKey) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            return Polling.waitForResult(
                    "node %s shows rows from %d".formatted(node, firstKey),
                    () -> session.execute(node, () -> ListTable.readRows(session, firstKey, lastKey)),
                    rows -> rows.rowCount() > 0,
                    () -> group.checkNodeIsRunning(node.getName()));
        }
    }

    private void auditPeriodically(SqlEndpoint node) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            while (tasks.isRunning()) {
                Timing.sleep(Duration.ofSeconds(
                        Math.clamp(auditedRowCount / AUDITED_ROWS_PER_SECOND, 1, MAX_AUDIT_INTERVAL_SECONDS)));
                auditIndex(session, node);
            }
        }
    }

    private void auditIndex(SqlSession session, SqlEndpoint node) {
        long startNanos = Timing.getNanos();
        try {
            History.IndexAudit audit = session.execute(node, () -> ListTable.auditIndex(session, node.getName()));
            recorder.indexAudits.add(audit);
            auditedRowCount = audit.rowTotals().getFirst();
        } catch (SQLException e) {
            // Error 1213 is expected if the transaction's snapshot predates a cut-over.
            if (e.getErrorCode() != WriteOutcome.RESTART_TRANSACTION_ERROR) {
                recorder.recordFailedRead(node.getName(), startNanos, e);
            }
        }
    }
}
