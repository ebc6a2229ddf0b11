package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.SqlQuoting;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports from servers that replicate or restart. Each test has a database of its own. */
class ReplicaSourceIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer PRIMARY = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    @Order(2)
    static final MysqlServer REPLICA = new MysqlServer().withBinaryLog(2);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @BeforeAll
    static void createAccounts() throws SQLException {
        TestImport.createAccount(PRIMARY);
        TestImport.createAccount(REPLICA);
    }

    @Test
    void completesOnlyOnceReplicaHasAppliedAllThatItReceivedAndHasStopped() throws Exception {
        try (Connection primary = PRIMARY.openConnection()) {
            executeOn(REPLICA, "SET GLOBAL gtid_purged = '" + queryString(primary, "SELECT @@gtid_executed") + "'");
        }
        TestImport app = createDatabase("stopped");
        executeOn(
                REPLICA,
                "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 1"
                        .formatted(PRIMARY.getPort()),
                "START REPLICA USER = 'importer' PASSWORD = " + SqlQuoting.quoteString(TestImport.PASSWORD));
        waitUntilReplicaHasApplied();
        app.startImport(REPLICA, "--wait").assertExitCode(0);
        executeOn(REPLICA, "STOP REPLICA SQL_THREAD");
        executeOn(PRIMARY, "INSERT INTO stopped.keyless VALUES (2)");
        try (Connection replica = REPLICA.openConnection()) {
            String query = "SELECT GTID_SUBSET(RECEIVED_TRANSACTION_SET, @@gtid_executed)"
                    + " FROM performance_schema.replication_connection_status";
            waitUntil("the replica has received the row", () -> queryLong(replica, query) == 0);
        }

        assertRefused(app.completeImport(REPLICA), "running replica");
        executeOn(REPLICA, "STOP REPLICA");
        assertRefused(app.completeImport(REPLICA), "has not applied");

        executeOn(REPLICA, "START REPLICA SQL_THREAD");
        waitUntilReplicaHasApplied();
        executeOn(REPLICA, "STOP REPLICA");
        app.completeImport(REPLICA).assertExitCode(0);
        app.assertSameTables(PRIMARY);
    }

    @Test
    void completesOnlyOnceSourceHasLeftItsReplicationGroup() throws Exception {
        TestImport app = createDatabase("grouped");
        app.startImport(PRIMARY, "--wait").assertExitCode(0);
        executeOn(
                PRIMARY,
                "INSTALL PLUGIN group_replication SONAME 'group_replication.so'",
                "SET GLOBAL group_replication_group_name = UUID()",
                "SET GLOBAL group_replication_local_address = '127.0.0.1:%d'".formatted(PRIMARY.getPort() + 1),
                "SET GLOBAL group_replication_bootstrap_group = ON",
                "START GROUP_REPLICATION");
        try (Connection source = PRIMARY.openConnection()) {
            waitUntil("the member is the primary", () -> queryLong(source, "SELECT @@super_read_only") == 0);
            assertRefused(app.completeImport(PRIMARY), "member of a replication group");
        } finally {
            executeOn(PRIMARY, "STOP GROUP_REPLICATION", "SET GLOBAL read_only = OFF");
        }

        app.completeImport(PRIMARY).assertExitCode(0);
    }

    /** A replica's applier owns its GTID in the same way while it waits for the import's table lock. */
    @Test
    void copiesKeylessTableWhileAnotherSessionOwnsGtid() throws Exception {
        TestImport app = createDatabase("owned");
        try (Connection owner = PRIMARY.openConnection()) {
            executeSql(owner, "SET gtid_next = 'aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1'");
            app.startImport(PRIMARY).assertExitCode(0);

            app.waitForStatus(
                    "the table is copied", status -> status.get("copied_rows").asLong() == 1);

            executeSql(owner, "INSERT INTO owned.keyless VALUES (2)");
        }
        app.completeImport(PRIMARY).assertExitCode(0);
        app.assertSameTables(PRIMARY);
    }

    @Test
    void continuesWhenRestartedSourceEmptiesMemoryTableOfAnotherDatabase() throws Exception {
        TestImport app = createDatabase("restarted");
        executeOn(PRIMARY, "CREATE DATABASE cache", "CREATE TABLE cache.entries (n INT) ENGINE=MEMORY");
        app.startImport(PRIMARY, "--wait").assertExitCode(0);

        PRIMARY.killAndRestart();
        executeOn(PRIMARY, "USE restarted", "SELECT * FROM cache.entries", "INSERT INTO keyless VALUES (2)");

        app.completeImport(PRIMARY).assertExitCode(0);
        app.assertSameTables(PRIMARY);
    }

    private static TestImport createDatabase(String name) throws SQLException {
        executeOn(
                PRIMARY,
                "CREATE DATABASE " + name,
                "USE " + name,
                "CREATE TABLE keyless (n INT)",
                "INSERT INTO keyless VALUES (1)");
        return new TestImport(CLUSTER, name);
    }

    private static void waitUntilReplicaHasApplied() throws SQLException {
        try (Connection primary = PRIMARY.openConnection();
                Connection replica = REPLICA.openConnection()) {
            String query = "SELECT GTID_SUBSET('%s', @@gtid_executed)"
                    .formatted(queryString(primary, "SELECT @@gtid_executed"));
            waitUntil("the replica has applied " + query, () -> queryLong(replica, query) == 1);
        }
    }

    private static void assertRefused(CommandResult result, String expectedReason) {
        result.assertExitCode(3);
        assertThat(result.stdout() + result.stderr()).contains(expectedReason);
    }
}
