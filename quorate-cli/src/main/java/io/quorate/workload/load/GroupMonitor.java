package io.quorate.workload.load;

import io.quorate.base.Majority;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.StandbyPool;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import java.net.SocketTimeoutException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Probes every node over SQL for its role, its apply lag and its layout, and routes the load. Thread-safe. */
public final class GroupMonitor implements AutoCloseable {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(10);

    private final List<NodeObservation> nodes;
    private final TableModel model;
    private final LayoutClassifier classifier;
    private final List<String> newIndexQueries;
    private final Heartbeat heartbeat;
    private final Queue<SqlSession> primarySessions = new ConcurrentLinkedQueue<>();
    private final Queue<SqlSession> readSessions = new ConcurrentLinkedQueue<>();
    private final Map<NodeObservation, Long> minProbeNanos = new ConcurrentHashMap<>();
    private final StandbyPool standbyPool = new StandbyPool();
    private final PrimaryLocator locator;
    private final Tasks tasks = new Tasks();

    GroupMonitor(GroupEndpoints endpoints, TableModel model, ProbeSettings probes, Duration probeInterval) {
        this.nodes = endpoints.nodes().stream().map(NodeObservation::new).toList();
        this.model = model;
        this.classifier = new LayoutClassifier(probes.sourceSignature(), probes.targetSignature());
        this.newIndexQueries = model.getTargetLayout().indexes().stream()
                .filter(index -> !model.getSourceLayout().indexes().contains(index))
                .map(index -> model.getTargetLayout().formatIndexScan(index) + " LIMIT 1")
                .toList();
        this.heartbeat = new Heartbeat(probes.heartbeatRowId());
        this.locator = new PrimaryLocator(
                endpoints.nodes(),
                probeInterval,
                promoted -> primarySessions.forEach(session -> session.abortUnless(promoted)));
        nodes.forEach(node -> tasks.start("probe-" + node.getEndpoint(), () -> probeNode(node, probeInterval)));
    }

    /** One monitor of a run writes the heartbeat. */
    void startHeartbeats(Duration interval) {
        tasks.start("heartbeat", () -> writeHeartbeats(interval));
    }

    /** Keeps {@code count} idle connections to each replica until {@code trafficTasks} end. */
    void keepStandbyConnections(int count, Tasks trafficTasks) {
        for (NodeObservation node : nodes) {
            trafficTasks.start(
                    "standby-" + node.getEndpoint(),
                    () -> standbyPool.maintainConnections(
                            node.getEndpoint(), count, node::isServing, () -> !isPrimary(node), trafficTasks));
        }
    }

    /** Returns the shortest time that a probe has taken on the most distant node that has answered one. */
    Duration getRoundTripTime() {
        return Duration.ofNanos(
                minProbeNanos.values().stream().mapToLong(Long::longValue).max().orElse(0));
    }

    public List<NodeObservation> getNodes() {
        return nodes;
    }

    public NodeObservation waitForPrimary() {
        SqlEndpoint primary = locator.waitForPrimary();
        return nodes.stream()
                .filter(node -> node.getEndpoint().equals(primary))
                .findFirst()
                .orElseThrow();
    }

    public List<NodeObservation> listReplicas() {
        return nodes.stream().filter(node -> !isPrimary(node)).toList();
    }

    /** Returns whether a client can tell from reads that the change has taken effect. */
    public boolean isChangeObservable() {
        return classifier.distinguishesLayouts() || !newIndexQueries.isEmpty();
    }

    /** Returns when any node first showed the change, or {@link Timing#NEVER}. */
    public long getCutOverNanos() {
        return nodes.stream()
                .mapToLong(node -> Math.min(node.getTargetLayoutNanos(), node.getMigratedNanos()))
                .min()
                .orElseThrow();
    }

    /** Returns when a majority first served the new layout and indexes, or {@link Timing#NEVER}. */
    public long getMajorityMigratedNanos() {
        return nodes.stream()
                .mapToLong(NodeObservation::getMigratedNanos)
                .sorted()
                .toArray()[Majority.computeSize(nodes.size()) - 1];
    }

    /** Returns the apply lag over the replicas that have no injected fault or delay. */
    public double computeApplyLagP99Millis(TimeRange range) {
        return heartbeat.computeLagP99Millis(range);
    }

    @Override
    public void close() {
        try (locator) {
            tasks.close();
        }
    }

    /** Waits until every node with no fault in force has applied all that is committed now, and returns those nodes. */
    List<NodeObservation> waitForCatchUp() {
        long barrier = Timing.getNanos();
        List<NodeObservation> liveNodes =
                nodes.stream().filter(node -> !node.isFaulted()).toList();
        for (NodeObservation node : liveNodes) {
            Timing.waitUntil(
                    "node %s has applied every write".formatted(node.getEndpoint()),
                    CATCH_UP_TIMEOUT,
                    () -> node.getHeartbeat() > barrier);
        }
        return liveNodes;
    }

    LayoutClassifier getClassifier() {
        return classifier;
    }

    /** Returns a session whose request is abandoned when the node that it addresses is replaced as primary. */
    SqlSession createPrimarySession() {
        SqlSession session = new SqlSession(Duration.ZERO, standbyPool::takeConnection);
        primarySessions.add(session);
        return session;
    }

    /** Returns a session whose request is abandoned when the node that it addresses stops answering its probe. */
    SqlSession createReadSession() {
        SqlSession session = new SqlSession(Duration.ZERO, SqlEndpoint::openSpareConnection);
        readSessions.add(session);
        return session;
    }

    SqlEndpoint waitForPrimaryEndpoint() {
        return locator.waitForPrimary();
    }

    void reportFailedWrite() {
        locator.requestPoll();
    }

    /**
     * Returns the order in which a reader prefers the nodes. Consecutive indexes enumerate all orders, so a fault moves
     * only the readers of the failed node, and spreads them evenly.
     */
    static <T> List<T> rankNodes(List<T> nodes, int readerIndex) {
        List<T> ranking = new ArrayList<>(nodes);
        int quotient = readerIndex;
        for (int index = 0; index < ranking.size(); index++) {
            int remainingCount = ranking.size() - index;
            Collections.swap(ranking, index, index + quotient % remainingCount);
            quotient /= remainingCount;
        }
        return ranking;
    }

    /** Returns the first replica of {@code ranking} that serves reads, or else the primary. */
    NodeObservation chooseReadNode(List<NodeObservation> ranking) {
        for (NodeObservation node : ranking) {
            if (node.isServing() && !isPrimary(node)) {
                return node;
            }
        }
        return waitForPrimary();
    }

    private boolean isPrimary(NodeObservation node) {
        return node.getEndpoint().equals(locator.getPrimary());
    }

    private void writeHeartbeats(Duration interval) {
        try (SqlSession session = createPrimarySession()) {
            while (tasks.isRunning()) {
                try {
                    heartbeat.writeValue(session, locator.waitForPrimary());
                } catch (SQLException e) {
                    session.close();
                }
                Timing.sleep(interval);
            }
        }
    }

    private void probeNode(NodeObservation node, Duration interval) {
        try (SqlSession session = new SqlSession(RESPONSE_TIMEOUT)) {
            while (tasks.isRunning()) {
                try {
                    long queryNanos = Timing.getNanos();
                    long value = heartbeat.readValue(session, node.getEndpoint());
                    minProbeNanos.merge(node, Timing.getNanos() - queryNanos, Math::min);
                    // The layout is probed first, so that it is up to date for whoever waits for the heartbeat.
                    probeLayout(session, node);
                    node.recordHeartbeat(value);
                    if (node.isHealthy() && !node.isApplyDelayed() && !isPrimary(node)) {
                        heartbeat.recordLag(value, queryNanos);
                    }
                } catch (SQLException e) {
                    handleFailedProbe(node, e);
                }
                Timing.sleep(interval);
            }
        }
    }

    /** A frozen or partitioned node closes no connection, so its readers would wait until it returns. */
    private void handleFailedProbe(NodeObservation node, SQLException failure) {
        node.recordFailedRead();
        if (isTimeout(failure)) {
            node.recordProbeTimeout();
            readSessions.forEach(session -> session.abortRequestTo(node.getEndpoint()));
        }
    }

    private static boolean isTimeout(Throwable failure) {
        return failure instanceof SocketTimeoutException
                || (failure.getCause() != null && isTimeout(failure.getCause()));
    }

    private void probeLayout(SqlSession session, NodeObservation node) throws SQLException {
        try {
            if (node.getMigratedNanos() == Timing.NEVER
                    && isChangeObservable()
                    && session.execute(node.getEndpoint(), () -> servesTargetLayout(session))) {
                node.recordMigrated();
            }
        } catch (SQLException e) {
            // Other failures are expected: a query on an index that does not exist yet fails.
            if (isTimeout(e)) {
                throw e;
            }
        }
    }

    private boolean servesTargetLayout(SqlSession session) throws SQLException {
        if (classifier.distinguishesLayouts()) {
            TableLayout layout = model.getSourceLayout();
            PreparedStatement statement = session.prepareStatement(layout.formatPointRead());
            model.bindValues(statement, 1, layout.getKeyColumns(), 0, 0);
            try (ResultSet rows = statement.executeQuery()) {
                if (classifier.classifyResult(rows) != LayoutClassifier.Layout.TARGET) {
                    return false;
                }
            }
        }
        for (String query : newIndexQueries) {
            session.prepareStatement(query).executeQuery().close();
        }
        return true;
    }
}
