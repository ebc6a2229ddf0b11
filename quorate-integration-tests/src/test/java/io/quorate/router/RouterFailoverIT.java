package io.quorate.router;

import static io.quorate.router.RouterClient.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mysql.cj.jdbc.JdbcConnection;
import io.quorate.node.DiskFaultInjector;
import io.quorate.router.RouterClient.Promotion;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.workload.group.GroupAdmin;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RouterFailoverIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final String READ_COUNTER = "SELECT value FROM counters WHERE id = 1";

    private final RouterClient router = new RouterClient(CLUSTER);

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newCachedThreadPool();

    @BeforeEach
    void resetDatabase() throws SQLException {
        router.resetDatabase();
    }

    @ParameterizedTest
    @EnumSource
    void appliesAutocommitStatementsExactlyOnce(Promotion promotion) throws Exception {
        CounterLoad.assertExactlyOnceDuring(router::connectForWrites, () -> {
            for (int count = 0; count < 3; count++) {

                router.replacePrimary(promotion);
            }
        });
    }

    @Test
    void appliesAutocommitStatementsExactlyOnceWhilePrimaryResetsConnections() throws Exception {
        GroupAdmin admin = CLUSTER.createAdmin(GROUP);
        AtomicInteger resetCount = new AtomicInteger();

        CounterLoad.assertExactlyOnceDuring(
                router::connectForWrites,
                () -> Polling.waitUntil(
                        "enough connections are reset",
                        () -> resetCount.addAndGet(admin.resetRouterConnections(admin.waitForPrimary())) >= 50));
    }

    @Test
    void keepsSessionStateAndNamedLocksAndAbortsOpenTransactions() throws Exception {
        try (Connection holder = router.connectForWrites();
                Connection waiter = router.connectForWrites();
                Connection committer = router.connectForWrites();
                Connection aborter = router.connectForWrites()) {
            executeSql(
                    holder,
                    "SET @name = 'kept', time_zone = '+02:00'",
                    "CREATE TABLE serials (id INT AUTO_INCREMENT PRIMARY KEY)",
                    "INSERT INTO serials VALUES (NULL)",
                    "SELECT GET_LOCK('job', 60)");
            String readState =
                    "SELECT CONCAT_WS(' ', @name, @@time_zone, DATABASE(), LAST_INSERT_ID(), CONNECTION_ID())";
            String expectedState = queryString(holder, readState);
            Future<Long> waiterResult = executor.submit(() -> queryLong(waiter, "SELECT GET_LOCK('job', 600)"));
            router.waitForStatement("SELECT GET_LOCK", waiterResult);
            executeSql(committer, "BEGIN", "UPDATE counters SET value = 5 WHERE id = 1");
            executeSql(aborter, "BEGIN", "UPDATE counters SET value = 5 WHERE id = 2");

            router.replacePrimary(Promotion.KILL);

            assertThat(queryString(holder, readState))
                    .startsWith("kept +02:00 shop 1 ")
                    .isEqualTo(expectedState);
            assertThat(waiterResult).isNotDone();
            assertThat(queryLong(holder, "SELECT RELEASE_LOCK('job')")).isEqualTo(1);
            assertThat(waiterResult.get()).isEqualTo(1);
            assertSqlError(1213, () -> executeSql(committer, "COMMIT"));
            executeSql(aborter, "ROLLBACK");
            assertThat(queryLong(committer, "SELECT SUM(value) FROM counters")).isZero();
        }
    }

    @Test
    void keepsRoutedConnectionWhileDeposedPrimaryClosesDirectOne() throws SQLException {
        try (Connection direct = CLUSTER.connectToPrimary(GROUP);
                Connection routed = router.connectForWrites()) {
            router.replacePrimary(Promotion.SWITCHOVER);
            Polling.waitUntil("the direct connection is closed", () -> !direct.isValid(0));
            assertThat(queryLong(routed, READ_COUNTER)).isZero();
        }
    }

    /** The read never ends where it starts, as one that waits for a disk, and ends at once when it is repeated. */
    @Test
    void repeatsReadOfReplicaWhoseDiskHangs(@TempDir Path faultDirectory) throws Exception {
        String faultyNode = CLUSTER.listReplicas(GROUP).getFirst();
        Path tablesDirectory =
                CLUSTER.getConfig().getNode(faultyNode).dataDirectory().resolve("tables");
        var injector = new DiskFaultInjector(CLUSTER.getProcess(faultyNode), tablesDirectory, faultDirectory);
        CLUSTER.waitUntilHealthy(GROUP);
        String query = "SELECT value + SLEEP(600 * (1 - value)) FROM counters WHERE id = 1";
        List<Connection> readers = new ArrayList<>();
        Map<Long, Future<Long>> resultsByConnectionId = new HashMap<>();
        AtomicLong connectionId = new AtomicLong();
        try (Connection direct = CLUSTER.connectToNode(faultyNode)) {
            Polling.waitUntil(faultyNode + " runs a read", () -> {
                Connection reader = router.connectForReads();
                readers.add(reader);
                long id = queryLong(reader, "SELECT CONNECTION_ID()");
                String findSession = "SELECT COALESCE(MAX(ID), 0) FROM information_schema.PROCESSLIST WHERE ";
                if (queryLong(direct, findSession + "ID = " + id) == id) {
                    resultsByConnectionId.put(id, executor.submit(() -> queryLong(reader, query)));
                } else {
                    reader.close();
                }
                connectionId.set(queryLong(direct, findSession + "TIME > 0 AND INFO LIKE '%SLEEP%'"));
                return connectionId.get() != 0;
            });
            CLUSTER.executeSql(GROUP, "UPDATE shop.counters SET value = 1");

            injector.startFault(DiskFaultInjector.Fault.STALLED_READ);

            assertThat(resultsByConnectionId.get(connectionId.get()))
                    .succeedsWithin(Polling.TIMEOUT)
                    .isEqualTo(1L);
        } finally {
            for (Connection reader : readers) {
                reader.abort(Runnable::run);
            }
            CLUSTER.getProcess(faultyNode).kill();
            CLUSTER.startProcess(faultyNode);
        }
    }

    @Test
    void neverReadsOlderDataOrLayoutWhileReplicasFail() throws Exception {
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        List<String> delayed = replicas.subList(2, 4);
        delayed.forEach(
                id -> CLUSTER.runCommand("fault", "delay-apply", id, "10m").assertExitCode(0));
        try (Connection writer = router.connectForWrites();
                Connection reader = router.connectForReads()) {
            executeSql(writer, "ALTER TABLE counters ADD COLUMN added INT DEFAULT 3", "UPDATE counters SET value = 7");
            Polling.waitUntil("the reader sees the update", () -> queryLong(reader, READ_COUNTER) == 7);
            assertSqlError(1290, () -> executeSql(reader, "DELETE FROM counters"));

            // Only the delayed replicas and the primary remain, while a read is in progress.
            Future<Long> slowRead = executor.submit(
                    () -> queryLong(reader, "SELECT value + added + SLEEP(1) FROM counters WHERE id = 1"));
            CLUSTER.getProcess(replicas.get(0)).kill();
            CLUSTER.getProcess(replicas.get(1)).pause();
            assertThat(slowRead.get()).isEqualTo(10);
            assertThat(queryLong(reader, READ_COUNTER)).isEqualTo(7);
            assertSqlError(1290, () -> executeSql(reader, "DELETE FROM counters"));
        } finally {
            CLUSTER.getProcess(replicas.get(1)).resume();
            delayed.forEach(
                    id -> CLUSTER.runCommand("fault", "delay-apply", id, "0s").assertExitCode(0));
        }
    }

    @Test
    void neverReadsOlderDataAfterChangeOfUser() throws Exception {
        String password = CLUSTER.getCluster().getCredentials().adminPassword();
        assertReadsAreMonotonicAcross(
                reader -> reader.unwrap(JdbcConnection.class).changeUser("admin@" + GROUP, password));
    }

    @Test
    void killsQueryOnReplicaThatIsBehindKillingSession() throws Exception {
        assertReadsAreMonotonicAcross(reader -> {
            try (Connection target = router.connectForReads()) {
                executeSql(reader, "KILL QUERY " + queryLong(target, "SELECT CONNECTION_ID()"));
            }
        });
    }

    /** Runs {@code action} on new readers that have seen a write which two replicas, still in use, may not have applied. */
    private void assertReadsAreMonotonicAcross(ThrowingConsumer<Connection> action) throws Exception {
        CLUSTER.waitUntilHealthy(GROUP);
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        // Unlike the table, which an earlier test may have had too, the value shows that a replica is current.
        CLUSTER.executeSql(GROUP, "UPDATE shop.counters SET value = -1");
        for (String replica : replicas) {
            try (Connection direct = CLUSTER.connectToNode(replica)) {
                Polling.waitUntil(
                        replica + " is current",
                        () -> catchThrowable(() -> assertThat(queryLong(direct, "SELECT MIN(value) FROM shop.counters"))
                                        .isEqualTo(-1))
                                == null);
            }
        }
        List<String> delayed = replicas.subList(0, 2);
        delayed.forEach(
                id -> CLUSTER.runCommand("fault", "delay-apply", id, "300ms").assertExitCode(0));
        try (Connection writer = router.connectForWrites()) {
            for (int count = 1; count <= 25; count++) {
                int value = count;
                try (Connection reader = router.connectForReads()) {
                    executeSql(writer, "UPDATE counters SET value = " + value);
                    Polling.waitUntil("the reader sees the update", () -> queryLong(reader, READ_COUNTER) == value);
                    action.accept(reader);
                    assertThat(queryLong(reader, READ_COUNTER)).isEqualTo(value);
                }
            }
        } finally {
            delayed.forEach(
                    id -> CLUSTER.runCommand("fault", "delay-apply", id, "0s").assertExitCode(0));
        }
    }

    @Test
    void killsQueriesAndConnectionsByTheirRouterIds() throws Exception {
        for (Callable<Connection> connector :
                List.<Callable<Connection>>of(router::connectForWrites, router::connectForReads)) {
            try (Connection target = connector.call();
                    Connection killer = connector.call()) {
                long id = queryLong(target, "SELECT CONNECTION_ID()");
                Future<?> query = executor.submit(() ->
                        assertSqlError(1317, () -> executeSql(target, "SELECT * FROM counters WHERE SLEEP(600) = 0")));
                Polling.waitUntil("the query has ended", () -> {
                    executeSql(killer, "KILL QUERY " + id);
                    return query.isDone();
                });
                query.get();
                assertThat(queryLong(target, READ_COUNTER)).isZero();
                executeSql(killer, "KILL " + id);
                Polling.waitUntil("the connection is closed", () -> !target.isValid(0));
            }
        }
    }
}
