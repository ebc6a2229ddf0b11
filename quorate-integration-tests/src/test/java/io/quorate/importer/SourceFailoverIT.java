package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.SqlQuoting;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports from an address that moves from a server to its promoted replica. */
class SourceFailoverIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer PRIMARY = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    @Order(2)
    static final MysqlServer REPLICA = new MysqlServer().withBinaryLog(2);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @BeforeAll
    static void configureServers() throws SQLException {
        TestImport.createAccount(PRIMARY);
        TestImport.createAccount(REPLICA);
        try (Connection primary = PRIMARY.openConnection()) {
            executeOn(REPLICA, "SET GLOBAL gtid_purged = '" + queryString(primary, "SELECT @@gtid_executed") + "'");
        }
        executeOn(
                REPLICA,
                "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 1"
                        .formatted(PRIMARY.getPort()));
    }

    /** A moved IP address closes the connections, and a changed DNS record does not. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void comparesEveryRowWithPromotedReplica(boolean closesConnections, @TempDir Path directory) throws Exception {
        TestImport app = new TestImport(CLUSTER, closesConnections ? "closed" : "kept");
        String useDatabase = "USE " + app.database();
        executeOn(
                PRIMARY,
                "CREATE DATABASE " + app.database(),
                useDatabase,
                "CREATE TABLE items (id INT PRIMARY KEY, n INT)",
                "INSERT INTO items VALUES (1, 1), (2, 2)");
        replicateTransactions();
        executeOn(REPLICA, useDatabase, "SET sql_log_bin = 0", "UPDATE items SET n = 7 WHERE id = 1");
        Path authorityFile = Files.writeString(
                directory.resolve("ca.pem"),
                Files.readString(PRIMARY.getAuthorityFile()) + Files.readString(REPLICA.getAuthorityFile()));
        try (SourceProxy proxy = new SourceProxy(PRIMARY)) {
            String options = TestImport.formatOptions(proxy.getPort(), authorityFile);
            app.startImport(options, "--wait").assertExitCode(0);

            proxy.setTarget(REPLICA);
            if (closesConnections) {
                proxy.closeConnections();
            }

            app.completeImport(REPLICA, "--trust-binlog").assertExitCode(1);
            assertThat(app.waitForError()).contains("items", "differ");
            executeOn(REPLICA, useDatabase, "SET sql_log_bin = 0", "UPDATE items SET n = 1 WHERE id = 1");
            app.startImport(options).assertExitCode(0);
            app.completeImport(REPLICA).assertExitCode(0);
            app.assertSameTables(REPLICA);
        }
    }

    private static void replicateTransactions() throws SQLException {
        try (Connection primary = PRIMARY.openConnection()) {
            executeOn(
                    REPLICA,
                    "START REPLICA USER = 'importer' PASSWORD = " + SqlQuoting.quoteString(TestImport.PASSWORD),
                    "DO WAIT_FOR_EXECUTED_GTID_SET('" + queryString(primary, "SELECT @@gtid_executed") + "')",
                    "STOP REPLICA");
        }
    }
}
