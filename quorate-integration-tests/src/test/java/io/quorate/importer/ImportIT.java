package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MonitoringFiles;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLTransactionRollbackException;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports from a real MySQL server that takes writes, through crashes and failovers on both sides. */
class ImportIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String MAIN_JOB = """
            ALTER TABLE shop.orders MODIFY customer_id BIGINT NOT NULL, MODIFY amount DECIMAL(14,4) NOT NULL,
              ADD COLUMN priority SMALLINT NOT NULL DEFAULT 0, ADD KEY by_status (status, created_at), ALGORITHM=COPY""";

    private final TestImport shop = new TestImport(CLUSTER, "shop");

    @Test
    void importsEveryTypeUnderWritesAndCrashes() throws Exception {
        TestImport.createAccount(SOURCE);
        try (Connection source = SOURCE.openConnection()) {
            SourceDatabase.createTables(source);
        }
        try (SourceWriters writers = new SourceWriters(SOURCE)) {
            shop.startImport(SOURCE, "--max-rows-per-second=1", "--json-as-text")
                    .assertExitCode(0);
            for (String counter : List.of("copied_rows", "verified_rows")) {
                advanceImport(counter, 5_000);
                assertExportsMetrics();
                executeLargeTransaction();
                killPrimary(writers);
                advanceImport(counter, 30_000);
                SOURCE.killAndRestart();
                writers.waitForCommits(100);
            }
            throttleImport(0);
            shop.waitForStatus(
                    "the import follows",
                    status -> status.get("state").asString().equals("following"));
            killPrimary(writers);
            shop.runCommand("verify").assertExitCode(0);
            executeLargeTransaction();
            writers.waitForCommits(100);
        }
        executeOn(
                SOURCE,
                "INSERT INTO shop.orders VALUES (900000, 1, 1, 1, 1, NOW(), 'last', NULL)",
                "DELETE FROM shop.orders WHERE id = 900000");

        shop.completeImport(SOURCE).assertExitCode(0);
        shop.assertSameTables(SOURCE);

        CLUSTER.runCommand("migration", "start", MAIN_JOB, "--database=shop", "--wait")
                .assertExitCode(0);
        executeOn(SOURCE, MAIN_JOB);
        shop.assertSameTables(SOURCE);
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            executeSql(
                    target,
                    "INSERT INTO shop.orders VALUES (NULL, 1, 1, 1, 1, NOW(), 'first', NULL, 0)",
                    "INSERT INTO shop.keyless_duplicates VALUES (77, 'a'), (77, 'a')");
            assertThat(queryLong(target, "SELECT id FROM shop.orders WHERE reference = 'first'"))
                    .isEqualTo(900_001);
            assertThat(queryLong(target, "SELECT COUNT(*) FROM shop.keyless_duplicates WHERE c0 = 77"))
                    .isEqualTo(2);
        }
        CLUSTER.waitUntilHealthy("g1");
        CLUSTER.runCommand("group", "check", "g1").assertExitCode(0);
    }

    /** The rate is low enough to split the small tables into several chunks, and the import then nearly stands still. */
    private void advanceImport(String counter, long rowCount) {
        throttleImport(5_000);
        shop.waitForStatus(
                counter + " reaches " + rowCount, status -> status.get(counter).asLong() >= rowCount);
        throttleImport(1);
    }

    private static void assertExportsMetrics() throws IOException {
        String page = MonitoringFiles.readMetrics(CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")));

        assertThat(MonitoringFiles.listUsedMetrics())
                .filteredOn(name -> name.startsWith(MonitoringFiles.IMPORT_PREFIX))
                .isNotEmpty()
                .isSubsetOf(MonitoringFiles.listExportedMetrics(page));
        assertThat(page).containsPattern("quorate_import_status.*state=\"(copying|verifying)\"");
    }

    private void throttleImport(int rowsPerSecond) {
        shop.runCommand("throttle", "--max-rows-per-second=" + rowsPerSecond).assertExitCode(0);
    }

    private static void executeLargeTransaction() {
        Polling.waitUntil("a large transaction commits", () -> {
            try {
                executeOn(SOURCE, SourceDatabase.generateLargeTransaction());
                return true;
            } catch (SQLTransactionRollbackException deadlock) {
                return false;
            }
        });
    }

    /** The primary is also the importer. */
    private static void killPrimary(SourceWriters writers) {
        CLUSTER.waitUntilHealthy("g1");
        String primary = CLUSTER.waitForPrimary("g1");
        CLUSTER.getProcess(primary).kill();
        writers.waitForCommits(100);
        CLUSTER.startProcess(primary);
    }
}
