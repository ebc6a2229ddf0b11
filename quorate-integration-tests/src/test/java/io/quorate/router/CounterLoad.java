package io.quorate.router;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Increments counters from several connections. Any error, lost increment or repeated increment fails the test. */
final class CounterLoad {
    private static final int CONNECTION_COUNT = 8;
    private static final String INCREMENT = "UPDATE counters SET value = value + 1 WHERE id = ";

    private final Callable<Connection> connector;
    private volatile boolean started;
    private volatile boolean stopped;

    private CounterLoad(Callable<Connection> connector) {
        this.connector = connector;
    }

    static void assertExactlyOnceDuring(Callable<Connection> connector, Runnable faults) throws Exception {
        CounterLoad load = new CounterLoad(connector);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Long>> results = IntStream.rangeClosed(1, CONNECTION_COUNT)
                    .mapToObj(id -> executor.submit(() -> load.runClient(id)))
                    .toList();
            try {
                Polling.waitUntil(
                        "the load has started",
                        () -> load.started || results.getFirst().isDone());
                faults.run();
            } finally {
                load.stopped = true;
            }
            long expectedTotal = 0;
            for (Future<Long> result : results) {
                expectedTotal += result.get();
            }
            try (Connection connection = connector.call()) {
                assertThat(queryLong(connection, "SELECT value FROM counters WHERE id = 0"))
                        .isPositive()
                        .isEqualTo(expectedTotal);
            }
        }
    }

    /** Each round increments counter {@code id} twice, and counter 0, which all clients share, once. */
    private long runClient(int id) throws Exception {
        long roundCount = 0;
        try (Connection connection = connector.call();
                PreparedStatement increment = connection.prepareStatement(INCREMENT + "?")) {
            increment.setInt(1, id);
            while (!stopped) {
                assertThat(increment.executeUpdate()).isEqualTo(1);
                executeSql(connection, INCREMENT + "0; " + INCREMENT + id);
                roundCount++;
                started = true;
                assertThat(queryLong(connection, "SELECT value FROM counters WHERE id = " + id))
                        .isEqualTo(2 * roundCount);
            }
        }
        return roundCount;
    }
}
