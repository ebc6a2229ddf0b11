package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A {@code group repair} whose planned keyspaces are deleted before its pass reaches them. */
class RepairUnderDdlIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    /** More keyspaces than the steps of one poll compare, so that the pass pauses before the last tables. */
    private static final int TABLE_COUNT = 260;

    @Test
    void endsWhileTablesAreTruncatedAndRewritten() throws Exception {
        CLUSTER.executeSql(GROUP, "CREATE DATABASE shop");
        CLUSTER.executeSql(
                GROUP,
                IntStream.range(0, TABLE_COUNT)
                        .mapToObj(number -> "CREATE TABLE shop.orders" + number + " (id INT PRIMARY KEY)")
                        .toArray(String[]::new));
        CLUSTER.executeSql(
                GROUP,
                "CREATE TABLE shop.staging (id INT PRIMARY KEY, amount INT, KEY (amount))",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, amount INT, KEY (amount))",
                "INSERT INTO shop.items VALUES (1, 1)");
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Integer> truncations = executor.submit(() -> repeatStatement("TRUNCATE shop.staging", isStopped));
            Future<Integer> rewrites =
                    executor.submit(() -> repeatStatement("ALTER TABLE shop.items ALGORITHM=COPY, FORCE", isStopped));
            try {
                CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", CLUSTER.waitForPrimary(GROUP), "--yes");

                waitUntil(
                        "the repair has ended",
                        () -> CLUSTER.readGroup(GROUP)
                                .findPrimaryStatus()
                                .filter(status -> !status.alerts().toString().contains("repair"))
                                .isPresent());
            } finally {
                isStopped.set(true);
            }
            assertThat(truncations.get()).isPositive();
            assertThat(rewrites.get()).isPositive();
        }
    }

    /** Returns the number of executions. */
    private static int repeatStatement(String sql, AtomicBoolean isStopped) throws SQLException {
        int executionCount = 0;
        try (Connection connection = CLUSTER.connectToPrimary(GROUP);
                Statement statement = connection.createStatement()) {
            for (; !isStopped.get(); executionCount++) {
                statement.execute(sql);
            }
        }
        return executionCount;
    }
}
