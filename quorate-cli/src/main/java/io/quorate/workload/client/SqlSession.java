package io.quorate.workload.client;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One connection with its prepared statements, reopened when it fails or another endpoint is addressed. One thread uses
 * a session; only {@link #abortUnless} and {@link #abortRequestTo} may be called from others.
 */
public final class SqlSession implements AutoCloseable {
    /** Statements on the session's current connection. */
    @FunctionalInterface
    public interface Request<T> {
        T execute() throws SQLException;
    }

    @FunctionalInterface
    public interface ConnectionSource {
        Connection getConnection(SqlEndpoint endpoint) throws SQLException;
    }

    private final Duration responseTimeout;
    private final ConnectionSource connectionSource;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private @Nullable Connection connection;
    private @Nullable SqlEndpoint endpoint;
    private @Nullable Thread requestThread;
    private boolean aborted;
    private int connectionCount;
    public long threadId;

    /** @param responseTimeout the longest wait for a reply; zero for no limit */
    public SqlSession(Duration responseTimeout) {
        this(responseTimeout, SqlEndpoint::openConnection);
    }

    public SqlSession(Duration responseTimeout, ConnectionSource connectionSource) {
        this.responseTimeout = responseTimeout;
        this.connectionSource = connectionSource;
    }

    /** Returns the error code and message, without the driver's connection id. */
    public static String describeFailure(SQLException failure) {
        String message = String.valueOf(failure.getMessage());
        return "error " + failure.getErrorCode() + ": "
                + (message.startsWith("(conn=") ? message.substring(message.indexOf(' ') + 1) : message);
    }

    /** Runs {@code request} on a connection to {@code target}. */
    public <T> T execute(SqlEndpoint target, Request<T> request) throws SQLException {
        if (!target.equals(endpoint)) {
            close();
        }
        beginRequest(target);
        try {
            if (connection == null) {
                connect(target);
            }
            return request.execute();
        } catch (SQLException e) {
            // A deposed primary closes the connection after error 1290. Reusing it would make the next outcome unknown.
            if (WriteOutcome.isUnavailable(e)) {
                close();
            }
            throw e;
        } finally {
            endRequest();
        }
    }

    /** Runs {@code body} between BEGIN and COMMIT, as part of a request. */
    public <T> T runTransaction(Request<T> body) throws SQLException {
        try (Statement control = requireNonNull(connection).createStatement()) {
            T result;
            try {
                control.execute("BEGIN");
                result = body.execute();
            } catch (SQLException e) {
                rollBack(control);
                throw new NotSentException(e);
            }
            control.execute("COMMIT");
            return result;
        }
    }

    /** Returns the cached prepared statement for {@code sql}, as part of a request. */
    public PreparedStatement prepareStatement(String sql) throws SQLException {
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = requireNonNull(connection).prepareStatement(sql, Statement.RETURN_GENERATED_KEYS);
            statements.put(sql, statement);
        }
        return statement;
    }

    /** Returns the single value that {@code sql} selects, as part of a request. */
    public long queryLong(String sql) throws SQLException {
        try (ResultSet rows = prepareStatement(sql).executeQuery()) {
            if (!rows.next()) {
                throw new SQLException("query returned no row, expected one: " + sql);
            }
            return rows.getLong(1);
        }
    }

    /** Returns the number of connections opened so far, which identifies the current one. */
    public int getConnectionCount() {
        return connectionCount;
    }

    /** Fails a request in flight to any endpoint but {@code retained}. The request must run on a virtual thread. */
    public synchronized void abortUnless(SqlEndpoint retained) {
        if (endpoint != null && !endpoint.equals(retained)) {
            abortRequestTo(endpoint);
        }
    }

    /** Fails a request in flight to {@code target}. The request must run on a virtual thread. */
    public synchronized void abortRequestTo(SqlEndpoint target) {
        if (requestThread != null && target.equals(endpoint)) {
            aborted = true;
            requestThread.interrupt();
        }
    }

    /** Closes the connection. The next request opens another. */
    @Override
    public void close() {
        statements.clear();
        if (connection != null) {
            closeConnection(connection);
        }
        connection = null;
    }

    static void closeConnection(Connection connection) {
        try {
            connection.close();
        } catch (SQLException ignored) {
            // The socket is closed even if the server did not receive COM_QUIT.
        }
    }

    private void connect(SqlEndpoint target) throws NotSentException {
        try {
            connection = connectionSource.getConnection(target);
            connection.setNetworkTimeout(Runnable::run, (int) responseTimeout.toMillis());
            connectionCount++;
            threadId = connection.unwrap(org.mariadb.jdbc.Connection.class).getThreadId();
        } catch (SQLException e) {
            throw new NotSentException(e);
        }
    }

    private void rollBack(Statement control) {
        try {
            control.execute("ROLLBACK");
        } catch (SQLException e) {
            close();
        }
    }

    private synchronized void beginRequest(SqlEndpoint target) {
        endpoint = target;
        requestThread = Thread.currentThread();
    }

    private synchronized void endRequest() {
        requestThread = null;
        if (aborted) {
            aborted = false;
            Thread.interrupted();
            close();
        }
    }
}
