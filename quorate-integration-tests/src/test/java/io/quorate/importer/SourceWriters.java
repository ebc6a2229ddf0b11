package io.quorate.importer;

import static io.quorate.testing.SqlAssertions.executeSql;

import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Threads that run random transactions on a source until closed, and reconnect when it restarts. */
final class SourceWriters implements AutoCloseable {
    private static final int THREAD_COUNT = 3;
    private static final Duration PAUSE = Duration.ofMillis(5);

    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    private final List<Future<?>> results = new ArrayList<>();
    private final AtomicLong commitCount = new AtomicLong();

    SourceWriters(MysqlServer source) {
        for (int seed = 0; seed < THREAD_COUNT; seed++) {
            Random random = new Random(seed);
            results.add(executor.submit(() -> runTransactions(source, random)));
        }
    }

    void waitForCommits(int count) {
        long expectedCount = commitCount.get() + count;
        Polling.waitUntil(
                "the source commits",
                () -> commitCount.get() >= expectedCount || results.stream().anyMatch(Future::isDone));
    }

    private Void runTransactions(MysqlServer source, Random random) throws SQLException, InterruptedException {
        while (!executor.isShutdown()) {
            try (Connection connection = source.openConnection()) {
                while (!executor.isShutdown()) {
                    executeSql(connection, SourceDatabase.generateTransaction(random));
                    commitCount.incrementAndGet();
                    Thread.sleep(PAUSE);
                }
            } catch (SQLException e) {
                // A failure of the connection has no error code.
                if (e.getErrorCode() != 0 && !(e instanceof SQLTransactionRollbackException)) {
                    throw e;
                }

                Thread.sleep(PAUSE);
            }
        }
        return null;
    }

    @Override
    public void close() throws ExecutionException {
        executor.close();
        for (Future<?> result : results) {
            if (result.state() == Future.State.FAILED) {
                throw new ExecutionException(result.exceptionNow());
            }
        }
    }
}
