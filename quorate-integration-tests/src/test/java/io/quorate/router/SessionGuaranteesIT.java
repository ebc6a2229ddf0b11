package io.quorate.router;

import static io.quorate.router.RouterClient.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.base.Deadline;
import io.quorate.cluster.Address;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.router.RouterClient.Promotion;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session keeps its state and its guarantees when its node changes role or fails, or it gets an error. */
class SessionGuaranteesIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final String READ_COUNTER = "SELECT value FROM shop.counters WHERE id = 1";

    private final RouterClient router = new RouterClient(CLUSTER);

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newCachedThreadPool();

    @BeforeEach
    void resetDatabase() throws SQLException {
        router.resetDatabase();
    }

    @Test
    void refusesDirectReadsOnDeposedPrimary() throws Exception {
        String deposed = CLUSTER.waitForPrimary(GROUP);
        List<Connection> readers = new ArrayList<>();
        while (readers.size() < 20) {
            readers.add(CLUSTER.connectToNode(deposed));
        }
        CLUSTER.runCommand("fault", "delay-apply", deposed, "10m").assertExitCode(0);
        CLUSTER.getProcess(deposed).pause();
        try (Connection writer = router.connectForWrites()) {
            executeSql(writer, "UPDATE counters SET value = 1");
        } finally {
            CLUSTER.getProcess(deposed).resume();
        }

        List<Integer> errorCodes = new ArrayList<>();
        try {
            for (Connection reader : readers) {
                assertThatThrownBy(() -> queryLong(reader, READ_COUNTER))
                        .isInstanceOfSatisfying(SQLException.class, error -> errorCodes.add(error.getErrorCode()));
                reader.close();
            }
        } finally {
            CLUSTER.runCommand("fault", "delay-apply", deposed, "0s").assertExitCode(0);
        }
        // The code of a closed connection is 0.
        assertThat(errorCodes).contains(1290).isSubsetOf(0, 1290);
    }

    @Test
    void keepsWhatLastStatementLeftAcrossSwitchover() throws SQLException {
        try (Connection updater = router.connectForWrites();
                Connection reader = router.connectForWrites();
                Connection warned = router.connectForWrites();
                Connection readOnly = router.connectForWrites();
                Connection preparer = router.connectForWrites();
                PreparedStatement prepared = preparer.prepareStatement("SELECT \"id\" FROM counters WHERE id = 1")) {
            executeSql(updater, "UPDATE counters SET value = 1 WHERE id < 2");
            executeSql(reader, "SELECT * FROM counters WHERE id < 3");
            executeSql(warned, "SELECT 1 / 0");
            executeSql(readOnly, "SET TRANSACTION READ ONLY");
            executeSql(preparer, "SET sql_mode = 'ANSI_QUOTES'", "USE information_schema");

            router.replacePrimary(Promotion.SWITCHOVER);

            assertThat(queryLong(updater, "SELECT ROW_COUNT()")).isEqualTo(2);
            assertThat(queryLong(reader, "SELECT FOUND_ROWS()")).isEqualTo(3);
            assertThat(queryColumn(warned, "SHOW WARNINGS")).containsExactly("Warning");
            executeSql(readOnly, "BEGIN");
            assertSqlError(1792, () -> executeSql(readOnly, "DELETE FROM counters"));
            ResultSet rows = prepared.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo("id");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK TABLES counters WRITE", "FLUSH TABLES WITH READ LOCK"})
    void closesSessionThatLosesTableLocks(String statement) throws SQLException {
        try (Connection holder = router.connectForWrites()) {
            executeSql(holder, statement);

            router.replacePrimary(Promotion.KILL);

            assertThatThrownBy(() -> executeSql(holder, "ROLLBACK")).isInstanceOf(SQLException.class);
            assertThat(holder.isValid(0)).isFalse();
        }
    }

    /** The primary that granted the lock in between is no longer the primary when the router restores it. */
    @Test
    void closesOnlySessionWhoseNamedLockAnotherHasHeld() throws SQLException {
        LocalProcess routerProcess =
                CLUSTER.getProcess(CLUSTER.getConfig().getRouter(null).id());
        try (Connection displaced = router.connectForWrites();
                Connection undisturbed = router.connectForWrites()) {
            executeSql(displaced, "DO GET_LOCK('taken', 60)");
            executeSql(undisturbed, "DO GET_LOCK('kept', 60)");
            routerProcess.pause();
            try {
                router.replacePrimary(Promotion.SWITCHOVER);
                try (Connection direct = CLUSTER.connectToPrimary(GROUP)) {
                    assertThat(queryLong(direct, "SELECT GET_LOCK('taken', 60) + RELEASE_LOCK('taken')"))
                            .isEqualTo(2);
                }
                router.replacePrimary(Promotion.SWITCHOVER);
            } finally {
                routerProcess.resume();
            }

            assertThatThrownBy(() -> queryLong(displaced, "SELECT IS_USED_LOCK('taken')"))
                    .isInstanceOf(SQLException.class);
            assertThat(displaced.isValid(0)).isFalse();
            assertThat(queryLong(undisturbed, "SELECT RELEASE_LOCK('kept')")).isEqualTo(1);
        }
    }

    @Test
    void killsAndExpiresSessionsThatAreIdleAtSwitchover() throws SQLException {
        try (Connection killer = router.connectForWrites();
                Connection target = router.connectForWrites();
                Connection expiring = router.connectForWrites()) {
            long targetId = queryLong(target, "SELECT CONNECTION_ID()");
            String countExpiring = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE ID = "
                    + queryLong(expiring, "SELECT CONNECTION_ID()");
            executeSql(expiring, "SET wait_timeout = 8");
            Deadline expiry = Deadline.after(Duration.ofSeconds(8));

            router.replacePrimary(Promotion.SWITCHOVER);

            executeSql(killer, "KILL " + targetId);
            Polling.waitUntil("the killed connection is closed", () -> !target.isValid(0));
            Polling.waitUntil(
                    "the idle session has ended", () -> expiry.isExpired() && queryLong(killer, countExpiring) == 0);
            assertThat(expiring.isValid(0)).isFalse();
        }
    }

    @Test
    void refusesNamedLocksAtReadAddress() throws SQLException {
        try (Connection reader =
                connectWithoutDatabase(CLUSTER.getConfig().getRouter(null).readAddress(), "admin")) {
            assertSqlError(1290, () -> executeSql(reader, "DO GET_LOCK('job', 0)"));
        }
    }

    @Test
    void acceptsOnlyOwnGroupInUserNameOnNode() throws SQLException {
        Address address =
                CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary(GROUP)).sqlAddress();
        try (Connection connection = connectWithoutDatabase(address, "admin@g1")) {
            assertThat(queryString(connection, "SELECT CURRENT_USER()")).isEqualTo("admin@%");
        }
        assertSqlError(1045, () -> connectWithoutDatabase(address, "admin@g2")).hasMessageContaining("group 'g1'");
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2000000, 2"})
    void stopsReplayingStatementOnWhichNodesDie(int valueLength, int expectedKillCount) throws Exception {
        try (Connection connection = router.connectForWrites()) {
            String statement = "UPDATE counters SET value = LENGTH(REPEAT('a', %d)) + SLEEP(600) WHERE id = 1"
                    .formatted(valueLength);
            Future<Throwable> result = executor.submit(() -> catchThrowable(() -> executeSql(connection, statement)));
            List<String> killed = new ArrayList<>();
            while (killed.size() < expectedKillCount) {
                waitUntilUpdateSleeps(result);
                killed.add(CLUSTER.waitForPrimary(GROUP));
                CLUSTER.getProcess(killed.getLast()).kill();
            }
            CLUSTER.getCluster().startAll(Polling.TIMEOUT);

            // Without a majority, the router may stop waiting before it can look up the outcome.
            Set<Integer> expectedCodes = expectedKillCount == 2 ? Set.of(1317) : Set.of(1317, 1180);
            assertThat(((SQLException) result.get(1, TimeUnit.MINUTES)).getErrorCode())
                    .isIn(expectedCodes);
        }
        try (Connection direct = CLUSTER.connectToPrimary(GROUP)) {
            assertThat(queryLong(direct, READ_COUNTER)).isZero();
        }
    }

    private static void waitUntilUpdateSleeps(Future<?> result) {
        Polling.waitUntil("the update has run for a second", () -> {
            assertThat(result).isNotDone();
            try (Connection direct = CLUSTER.connectToPrimary(GROUP)) {
                return queryLong(
                                direct,
                                "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'UPDATE%' AND TIME > 0")
                        > 0;
            }
        });
    }

    private static Connection connectWithoutDatabase(Address address, String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + address,
                user,
                CLUSTER.getCluster().getCredentials().adminPassword());
    }
}
