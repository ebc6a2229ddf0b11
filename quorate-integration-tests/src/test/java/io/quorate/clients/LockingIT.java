package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.testing.ClusterFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invariants that applications keep with locks, under concurrent clients of a five-node group. */
class LockingIT {
    private static final int CLIENT_COUNT = 8;
    private static final int ACCOUNT_COUNT = 100;
    private static final int DEADLOCK = 1213;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private interface ClientTransaction {
        void run(Connection client, int round, Random random) throws SQLException;
    }

    private Connection connection;

    @BeforeEach
    void createLedger() throws SQLException {
        ClientTarget.resetDatabase(CLUSTER);
        connection = openConnection();
        executeSql(connection, "CREATE TABLE ledger (id BIGINT PRIMARY KEY, account INT, amount INT, KEY (account))");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void overdrawsNoAccount(String isolation) throws Exception {
        for (int account = 0; account < ACCOUNT_COUNT; account++) {
            executeSql(connection, "INSERT INTO ledger VALUES (%d, %d, 100)".formatted(account, account));
        }

        runClients(isolation, (client, account, random) -> {
            if (queryLong(client, "SELECT SUM(amount) FROM ledger WHERE account = " + account + " FOR UPDATE") >= 30) {
                executeSql(client, "INSERT INTO ledger VALUES (%d, %d, -30)".formatted(random.nextLong(), account));
            }
        });

        assertThat(queryColumn(connection, "SELECT SUM(amount) FROM ledger GROUP BY account"))
                .hasSize(ACCOUNT_COUNT)
                .containsOnly("10");
    }

    @Test
    void fillsEachEmptyRangeOnce() throws Exception {
        runClients("REPEATABLE READ", (client, account, random) -> {
            if (queryLong(client, "SELECT COUNT(*) FROM ledger WHERE account = " + account + " FOR UPDATE") == 0) {
                executeSql(client, "INSERT INTO ledger VALUES (%d, %d, 0)".formatted(random.nextLong(), account));
            }
        });

        assertThat(queryColumn(connection, "SELECT COUNT(*) FROM ledger GROUP BY account"))
                .hasSize(ACCOUNT_COUNT)
                .containsOnly("1");
    }

    @Test
    void archivesEveryDeletedRow() throws Exception {
        executeSql(connection, "CREATE TABLE archive LIKE ledger", "CREATE TABLE expected LIKE ledger");

        runClients("REPEATABLE READ", (client, _, random) -> {
            if (random.nextInt(CLIENT_COUNT) == 0) {
                executeSql(
                        client,
                        "INSERT INTO archive SELECT * FROM ledger WHERE account = 1",
                        "DELETE FROM ledger WHERE account = 1");
            } else {
                String row = " VALUES (" + random.nextLong() + ", 1, 0)";
                executeSql(client, "INSERT INTO ledger" + row, "INSERT INTO expected" + row);
            }
        });

        executeSql(connection, "INSERT INTO archive SELECT * FROM ledger");
        assertThat(queryColumn(connection, "SELECT id FROM archive ORDER BY id"))
                .isNotEmpty()
                .isEqualTo(queryColumn(connection, "SELECT id FROM expected ORDER BY id"));
    }

    @Test
    void refusesCommitOfLockThatRewriteEnded() throws SQLException {
        executeSql(
                connection,
                "INSERT INTO ledger VALUES (1, 1, 100)",
                "BEGIN",
                "SELECT * FROM ledger WHERE id = 1 FOR UPDATE");
        CLUSTER.executeSql(
                "g1",
                "ALTER TABLE shop.ledger MODIFY amount DECIMAL(12, 2), ALGORITHM=COPY",
                "UPDATE shop.ledger SET amount = 0");

        assertSqlError(DEADLOCK, () -> executeSql(connection, "COMMIT"));
    }

    @Test
    void continuesTransactionAcrossMetadataChanges() throws SQLException {
        executeSql(connection, "BEGIN", "INSERT INTO ledger VALUES (1, 1, 100), (2, 1, 100)");
        CLUSTER.executeSql(
                "g1", "ALTER TABLE shop.ledger ADD fee INT NOT NULL DEFAULT 7", "ALTER TABLE shop.ledger DROP amount");
        executeSql(connection, "UPDATE ledger SET fee = fee + 1 WHERE id = 2", "COMMIT");

        assertThat(queryColumn(connection, "SELECT fee FROM ledger WHERE account = 1"))
                .containsExactly("7", "8");
    }

    @Test
    void continuesExhaustedCounterInWiderColumn() throws SQLException {
        executeSql(
                connection,
                "CREATE TABLE small (id TINYINT AUTO_INCREMENT PRIMARY KEY)",
                "INSERT INTO small VALUES (127)",
                "ALTER TABLE small MODIFY id INT AUTO_INCREMENT",
                "INSERT INTO small VALUES ()");

        assertThat(queryColumn(connection, "SELECT id FROM small")).containsExactly("127", "128");
    }

    @Test
    void switchesOverWithoutAbortingTransactions() throws Exception {
        try (Connection client = openRoutedConnection()) {
            executeSql(connection, "BEGIN", "INSERT INTO ledger VALUES (0, 0, 0)");
            String primary = CLUSTER.waitForPrimary("g1");
            var switchover = CompletableFuture.runAsync(() -> CLUSTER.runJsonCommand("switchover", "g1", "--yes"));
            assertThatThrownBy(() -> switchover.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            executeSql(connection, "COMMIT");
            int rowCount = 1;
            do {
                executeSql(client, "BEGIN", "INSERT INTO shop.ledger VALUES (" + rowCount++ + ", 0, 0)", "COMMIT");
            } while (!switchover.isDone());

            switchover.get();
            assertThat(CLUSTER.waitForPrimary("g1")).isNotEqualTo(primary);
            assertThat(queryLong(client, "SELECT COUNT(*) FROM shop.ledger")).isEqualTo(rowCount);
        }
    }

    /** Follows the protocol of parallel dump programs such as mydumper. */
    @Test
    void givesEqualSnapshotsUnderGlobalReadLock() throws Exception {
        executeSql(connection, "INSERT INTO ledger VALUES (1, 1, 0)");
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<?> writers = thread.submit(() -> {
                runClients(
                        "REPEATABLE READ",
                        (client, _, _) -> executeSql(client, "UPDATE ledger SET amount = amount + 1"));
                return null;
            });
            int dumpCount = 0;
            do {
                List<Long> amounts = new ArrayList<>();
                executeSql(connection, "FLUSH TABLES WITH READ LOCK", "START TRANSACTION WITH CONSISTENT SNAPSHOT");
                for (int count = 0; count < 4; count++) {
                    try (Connection worker = openRoutedConnection()) {
                        amounts.add(queryLong(worker, "SELECT amount FROM ledger"));
                    }
                }
                executeSql(connection, "UNLOCK TABLES");
                assertThat(amounts).containsOnly(queryLong(connection, "SELECT amount FROM ledger"));
            } while (!writers.isDone() && ++dumpCount < 10);
            writers.get();
        }
    }

    @Test
    void closesSessionsThatLoseTableLocks() throws SQLException {
        try (Connection client = openRoutedConnection()) {
            executeSql(client, "FLUSH TABLES WITH READ LOCK");
            executeSql(connection, "LOCK TABLES ledger READ");
            CLUSTER.runJsonCommand("switchover", "g1", "--yes");

            for (Connection holder : List.of(client, connection)) {
                assertThatThrownBy(() -> executeSql(holder, "UNLOCK TABLES")).isInstanceOf(SQLException.class);
                assertThat(holder.isValid(0)).isFalse();
            }
        }
    }

    private static Connection openRoutedConnection() throws SQLException {
        return ClientTarget.ROUTER.connectAsAdmin(CLUSTER, "");
    }

    private static Connection openConnection() throws SQLException {
        Connection opened = CLUSTER.connectToPrimary("g1");
        executeSql(opened, "USE shop");
        return opened;
    }

    /** Every client commits {@code transaction} once for each account. */
    private static void runClients(String isolation, ClientTransaction transaction) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(CLIENT_COUNT)) {
            List<Future<?>> clients = new ArrayList<>();
            for (int seed = 0; seed < CLIENT_COUNT; seed++) {
                Random random = new Random(seed);
                clients.add(threads.submit(() -> {
                    runClient(isolation, transaction, random);
                    return null;
                }));
            }
            for (Future<?> client : clients) {
                client.get();
            }
        }
    }

    private static void runClient(String isolation, ClientTransaction transaction, Random random) throws SQLException {
        try (Connection client = openConnection()) {
            executeSql(client, "SET SESSION TRANSACTION ISOLATION LEVEL " + isolation, "SET autocommit = 0");
            for (int round = 0; round < ACCOUNT_COUNT; ) {
                try {
                    transaction.run(client, round, random);
                    executeSql(client, "COMMIT");
                    round++;
                } catch (SQLException e) {
                    if (e.getErrorCode() != DEADLOCK) {
                        throw e;
                    }
                }
            }
        }
    }
}
