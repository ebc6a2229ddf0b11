package io.quorate.workload.client;

import io.quorate.platform.BackgroundScheduler;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;

/**
 * Opens a limited number of connections at a time, on threads of its own, as a connection pool does. The first ones are thus usable
 * early, and no handshake occupies a carrier thread that requests need (journal/failover-tail.md). Thread-safe.
 */
final class Connector {
    private static final int IDLE_THREAD_TIMEOUT_SECONDS = 1;

    private final String name;
    private final Configuration configuration;
    private final ThreadPoolExecutor handshakeExecutor;

    Connector(String name, Configuration configuration, int threadCount) {
        this.name = name;
        this.configuration = configuration;
        handshakeExecutor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                BackgroundScheduler::createHandshakeThread);
        handshakeExecutor.allowCoreThreadTimeOut(true);
    }

    Connection openConnection() throws SQLException {
        CompletableFuture<Connection> result = new CompletableFuture<>();
        handshakeExecutor.execute(() -> completeHandshake(result));
        try {
            return result.get();
        } catch (InterruptedException e) {
            if (!result.cancel(false) && !result.isCompletedExceptionally()) {
                result.resultNow().close();
            }
            Thread.currentThread().interrupt();
            throw new SQLException("interrupted while waiting to connect to " + name, e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SQLException failure) {
                throw failure;
            }
            throw new IllegalStateException("the driver failed to connect to " + name, e);
        }
    }

    private void completeHandshake(CompletableFuture<Connection> result) {
        if (result.isCancelled()) {
            return;
        }
        try {
            Connection connection = Driver.connect(configuration);
            if (!result.complete(connection)) {
                connection.close();
            }
        } catch (SQLException | RuntimeException e) {
            result.completeExceptionally(e);
        }
    }
}
