package io.quorate.importer;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows the guide's way back to MySQL, and then imports the same database again. */
class WayBackIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1).withOption("--replicate-wild-do-table=shop.%");

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    private final TestImport shop = new TestImport(CLUSTER, "shop");
    private final MysqlReplica formerSource = new MysqlReplica(SOURCE, CLUSTER);

    @Test
    void keepsSourceDatabaseThroughSecondImport() throws Exception {
        TestImport.createAccount(SOURCE);
        TestImport.executeOn(
                SOURCE,
                "CREATE DATABASE wiki",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
                "CREATE VIEW shop.report AS SELECT 1");
        executeOnGroup("CREATE DATABASE billing", "CREATE TABLE billing.invoices (id INT PRIMARY KEY)");
        importAndStartWayBack();
        SOURCE.killAndRestart();
        executeOnGroup("INSERT INTO billing.invoices VALUES (1)", "INSERT INTO shop.orders VALUES (1)");
        waitForFormerSource();

        // The filter excludes this database.
        new TestImport(CLUSTER, "wiki").startImport(SOURCE).assertExitCode(0);
        new TestImport(CLUSTER, "wiki").runCommand("cancel").assertExitCode(0);
        TestImport.executeOn(SOURCE, "STOP REPLICA");
        TestImport.makeWritable(SOURCE);
        assertThat(shop.startImport(SOURCE, "--tables-only").assertExitCode(3).toString())
                .contains("the source replicates from this group", "RESET REPLICA ALL")
                .doesNotContain("already has tables");

        TestImport.executeOn(SOURCE, "RESET REPLICA ALL", "INSERT INTO shop.orders VALUES (2)");
        executeOnGroup("DROP DATABASE shop");
        importAndStartWayBack();
        executeOnGroup("INSERT INTO shop.orders VALUES (3)");
        waitForFormerSource();
        try (Connection source = SOURCE.openConnection()) {
            assertThat(queryColumn(source, "SELECT id FROM shop.orders")).containsExactly("1", "2", "3");
            assertThat(queryColumn(source, "SELECT * FROM shop.report")).containsExactly("1");
        }
    }

    private void importAndStartWayBack() throws Exception {
        shop.startImport(SOURCE, "--tables-only", "--wait").assertExitCode(0);
        TestImport.executeOn(SOURCE, "SET PERSIST super_read_only = ON");
        shop.runCommand("complete", "--wait").assertExitCode(0);
        String gtids = shop.readStatus().get("completion_gtids").asString();
        TestImport.executeOn(SOURCE, "SET GLOBAL gtid_purged = '+%s'".formatted(gtids));
        formerSource.startAfterGtids(
                CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")).sqlAddress(), "");
    }

    private void waitForFormerSource() throws SQLException {
        try (Connection group = CLUSTER.connectToPrimary("g1")) {
            formerSource.waitUntilCurrent(group);
        }
    }

    private static void executeOnGroup(String... statements) throws SQLException {
        try (Connection group = CLUSTER.connectToPrimary("g1")) {
            executeSql(group, statements);
        }
    }
}
