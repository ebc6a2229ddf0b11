package io.quorate.differential;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A connection whose statements may wait for locks while the test continues. A second one observes its waits. */
final class InterleavedSession implements AutoCloseable {
    static final String MYSQL_WAIT_QUERY = """
            SELECT COUNT(*) FROM performance_schema.data_lock_waits
            WHERE requesting_thread_id = PS_THREAD_ID(?)""";
    static final String QUORATE_WAIT_QUERY =
            "SELECT COUNT(*) FROM information_schema.processlist WHERE id = ? AND state LIKE 'Waiting%'";
    private static final long POLL_INTERVAL_MILLIS = 5;

    private final Connection connection;
    private final Connection observer;
    private final String waitQuery;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private CompletableFuture<Outcome> outcome = CompletableFuture.completedFuture(new Outcome.Update(0));

    InterleavedSession(Callable<Connection> connector, String waitQueryTemplate, String database) throws Exception {
        connection = connector.call();
        observer = connector.call();
        waitQuery = waitQueryTemplate.replace("?", String.valueOf(queryLong(connection, "SELECT CONNECTION_ID()")));
        executeSql(connection, "CREATE DATABASE IF NOT EXISTS " + database, "USE " + database);
    }

    /** Runs statements that must succeed without waiting. */
    void executeAll(String... statements) throws SQLException {
        executeSql(connection, statements);
    }

    /** Starts a statement, and returns the result of {@link #awaitReplyOrLockWait}. */
    boolean startStatement(String sql) throws Exception {
        outcome = CompletableFuture.supplyAsync(() -> Outcome.executeStatement(connection, sql), executor);
        return awaitReplyOrLockWait();
    }

    /** Returns true once the last statement has ended, or false once it waits for a lock. */
    boolean awaitReplyOrLockWait() throws SQLException, InterruptedException, ExecutionException {
        while (true) {
            try {
                outcome.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                return true;
            } catch (TimeoutException e) {
                if (queryLong(observer, waitQuery) > 0) {
                    return false;
                }
            }
        }
    }

    Outcome awaitOutcome() {
        return outcome.join();
    }

    Outcome execute(String sql) {
        return Outcome.executeStatement(connection, sql);
    }

    @Override
    public void close() throws SQLException {
        connection.abort(Runnable::run);
        observer.close();
        executor.shutdown();
    }
}
