package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What other sessions of the source do must not stall an import, or force a new copy. */
class BusySourceIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    private final TestImport app = new TestImport(CLUSTER, "app");

    @BeforeAll
    static void createAccount() throws SQLException {
        TestImport.createAccount(SOURCE);
    }

    @BeforeEach
    void createSourceTable() throws SQLException {
        executeOn(
                SOURCE,
                "DROP DATABASE IF EXISTS app",
                "CREATE DATABASE app",
                "CREATE TABLE app.items (id INT PRIMARY KEY, n INT)",
                "INSERT INTO app.items VALUES (1, 1), (2, 2)");
    }

    @AfterEach
    void removeImport() throws SQLException {
        app.runCommand("cancel");
        CLUSTER.executeSql("g1", "DROP DATABASE IF EXISTS app");
    }

    @Test
    void copiesKeylessTableUnderOverlappingTransactions() throws Exception {
        executeOn(SOURCE, "CREATE TABLE app.audit (n INT)");
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> writers = new ArrayList<>();
            for (int index = 0; index < 8; index++) {
                double seconds = 0.05 + 0.007 * index;
                writers.add(executor.submit(() -> {
                    try (Connection writer = SOURCE.openConnection()) {
                        while (!isStopped.get()) {
                            executeSql(
                                    writer,
                                    "BEGIN",
                                    "INSERT INTO app.audit VALUES (1)",
                                    "DO SLEEP(" + seconds + ")",
                                    "COMMIT");
                        }
                    }
                    return null;
                }));
            }
            try {
                app.startImport(SOURCE, "--wait").assertExitCode(0);
            } finally {
                isStopped.set(true);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        completeAndCompare();
    }

    @Test
    void namesKeylessTableThatStaysLocked() throws Exception {
        executeOn(SOURCE, "CREATE TABLE app.audit (n INT)");
        try (Connection writer = SOURCE.openConnection()) {
            executeSql(writer, "BEGIN", "INSERT INTO app.audit VALUES (1)");
            app.startImport(SOURCE).assertExitCode(0);
            waitForReason("table app.audit");
            executeSql(writer, "COMMIT");
        }
        completeAndCompare();
    }

    @Test
    void namesRunningOwnerOfGtidAndIgnoresIdleOne() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection owner = SOURCE.openConnection();
                Connection blocker = SOURCE.openConnection()) {
            long ownerId = queryLong(owner, "SELECT CONNECTION_ID()");
            executeSql(blocker, "DO GET_LOCK('pause', 0)");
            executeSql(owner, "SET gtid_next = 'aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:7'");
            Future<Long> statement = executor.submit(() -> queryLong(owner, "SELECT GET_LOCK('pause', -1)"));
            try {
                Polling.waitUntil(
                        "the owner runs its statement",
                        () -> queryLong(
                                        blocker,
                                        "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE = 'User lock'")
                                == 1);
                app.startImport(SOURCE).assertExitCode(0);
                waitForReason("connection_ids=[" + ownerId + "]");
            } finally {
                executeSql(blocker, "DO RELEASE_LOCK('pause')");
            }
            statement.get();

            completeAndCompare();
        }
    }

    @Test
    void sortsRowsAboveSortBuffer() throws Exception {
        executeOn(
                SOURCE,
                "CREATE TABLE app.documents (name TEXT, document JSON, PRIMARY KEY (name(20)))",
                "INSERT INTO app.documents VALUES ('a', JSON_ARRAY(REPEAT('y', 400000))), ('b', '1'), (REPEAT('c', 60000), JSON_ARRAY(REPEAT('y', 3 << 20)))");
        app.startImport(SOURCE, "--wait").assertExitCode(0);
        completeAndCompare();
    }

    /** The source evaluates a virtual column for each read, and refuses this value. */
    @Test
    void stopsAtPermanentErrorOfSource() throws Exception {
        executeOn(SOURCE, "ALTER TABLE app.items ADD product BIGINT AS (n * 9000000000000000000) VIRTUAL");

        assertThat(app.startImport(SOURCE, "--wait").assertExitCode(1).stdout()).contains("error 1690");
    }

    @Test
    void addsNewTablesWithoutCopyingOthersAgain() throws Exception {
        app.startImport(SOURCE, "--wait").assertExitCode(0);
        executeOn(
                SOURCE,
                "CREATE DATABASE `app-staging`",
                "USE app",
                "CREATE TABLE scratch (p POINT)",
                "INSERT INTO scratch VALUES (POINT(1, 1))",
                "DROP TABLE scratch",
                "CREATE TABLE backup SELECT * FROM items",
                "CREATE VIEW recent AS SELECT 1",
                "INSERT INTO items VALUES (3, 3)");
        app.runCommand("verify").assertExitCode(0);
        CommandResult refusal = app.completeImport(SOURCE).assertExitCode(3);
        assertThat(refusal.stdout() + refusal.stderr()).contains("table backup", "view recent");
        app.startImport(SOURCE).assertExitCode(3);

        // The import's position is before these statements when it adds the table.
        executeOn(
                SOURCE,
                "SET sql_log_bin = 0",
                "CREATE USER second",
                "GRANT SELECT, LOCK TABLES, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO second");
        TestImport.runWhileDisconnected(SOURCE, () -> {
            executeOn(
                    SOURCE,
                    "CREATE TABLE app.added (id INT PRIMARY KEY)",
                    "INSERT INTO app.added VALUES (1)",
                    "ALTER TABLE app.added ADD code INT DEFAULT 7, ADD UNIQUE KEY (code)",
                    "INSERT INTO app.backup VALUES (1, 1)");
            app.startImport(
                            "[client]\nhost=127.0.0.1\nuser=second\nport=" + SOURCE.getPort(),
                            "--tables-only",
                            "--wait")
                    .assertExitCode(0);
        });
        assertThat(app.readStatus().get("copied_rows").asLong()).isEqualTo(2 + 3 + 1);
        executeOn(
                SOURCE,
                "INSERT INTO app.added VALUES (2, 2)",
                "DELETE FROM app.backup LIMIT 1",
                "DROP VIEW app.recent");

        completeAndCompare();
    }

    private void waitForReason(String expectedText) {
        app.waitForStatus(
                "the wait reason has " + expectedText,
                status -> status.get("wait_reason").toString().contains(expectedText));
    }

    private void completeAndCompare() throws SQLException {
        app.completeImport(SOURCE).assertExitCode(0);
        app.assertSameTables(SOURCE);
    }
}
