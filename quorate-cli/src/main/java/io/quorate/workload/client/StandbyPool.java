package io.quorate.workload.client;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;

/** Idle connections to the replicas, which writers take when one of them becomes the primary. Thread-safe. */
public final class StandbyPool {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** Connections that no writer has taken this long after a promotion are closed, because a step-down would break them. */
    private static final Duration TAKEOVER_TIME = Duration.ofSeconds(1);

    private final Map<SqlEndpoint, Queue<Connection>> connections = new ConcurrentHashMap<>();

    /**
     * Keeps {@code count} connections to {@code node} until {@code tasks} end. It opens one at a time while {@code isReplica}
     * holds, and closes them while {@code isServing} does not.
     */
    public void maintainConnections(
            SqlEndpoint node, int count, BooleanSupplier isServing, BooleanSupplier isReplica, Tasks tasks) {
        Queue<Connection> idle = new LinkedBlockingQueue<>();
        connections.put(node, idle);
        try {
            while (tasks.isRunning()) {
                if (!isReplica.getAsBoolean()) {
                    Timing.sleep(TAKEOVER_TIME);
                    closeConnections(idle);
                } else if (!isServing.getAsBoolean()) {
                    closeConnections(idle);
                    Timing.sleep(CHECK_INTERVAL);
                } else if (idle.size() >= count || !tryAddConnection(node, idle)) {
                    Timing.sleep(CHECK_INTERVAL);
                }
            }
        } finally {
            closeConnections(idle);
        }
    }

    /** Returns an idle connection to {@code node}, or else a new one. */
    public Connection takeConnection(SqlEndpoint node) throws SQLException {
        Queue<Connection> idle = connections.get(node);
        Connection connection = idle == null ? null : idle.poll();
        return connection != null ? connection : node.openConnection();
    }

    private static boolean tryAddConnection(SqlEndpoint node, Queue<Connection> idle) {
        try {
            return idle.add(node.openConnection());
        } catch (SQLException _) {
            return false;
        }
    }

    private static void closeConnections(Queue<Connection> idle) {
        for (Connection connection = idle.poll(); connection != null; connection = idle.poll()) {
            SqlSession.closeConnection(connection);
        }
    }
}
