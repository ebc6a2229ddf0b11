package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.queryRows;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.workload.group.GroupAdmin;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks on real processes that a rewrite renumbers, mixes up, truncates and discards no value. */
class MigrationValuesIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String REWRITE = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY";
    private static final String POSTPONE = "--postpone-cut-over";

    @Test
    void keepsAutoIncrementCounterAndRowWithIdZero() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeOnBothTables(
                "DROP TABLE items",
                "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, price DECIMAL(8,2) NOT NULL)");
        table.executeSql("ALTER TABLE expected " + REWRITE);
        table.executeOnBothTables("INSERT INTO items VALUES (1, 1)", "UPDATE items SET id = 0");
        table.startMigration(REWRITE, POSTPONE);
        table.executeOnBothTables("INSERT INTO items VALUES (9000, 2)", "DELETE FROM items WHERE id = 9000");

        failOverAndComplete(table);
        table.executeOnBothTables("INSERT INTO items VALUES (NULL, 3)");

        try (Connection connection = table.connectToPrimary()) {
            assertThat(queryRows(connection, "SELECT id FROM items ORDER BY id"))
                    .containsExactly(List.of("0"), List.of("9001"));
        }
        table.assertEqualsExpected();
    }

    @Test
    void addsAutoIncrementAboveTheLargestValueOnceNoRowHasZero() throws SQLException {
        String change = "MODIFY id INT NOT NULL AUTO_INCREMENT";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.executeOnBothTables("UPDATE items SET id = 0 WHERE id = 1");
        table.startMigration(change, POSTPONE, "--on-conflict=wait");
        assertThat(table.waitForState(State.BLOCKED).conflicts().toString())
                .contains("numbering existing rows", "primary key 0");

        table.executeOnBothTables("UPDATE items SET id = 9000 WHERE id = 0");
        failOverAndComplete(table);
        table.executeOnBothTables("DELETE FROM items WHERE id = 9000");

        table.assertEqualsExpected();
    }

    @Test
    void keepsValuesOfColumnsThatSwapNames() throws SQLException {
        String change = REWRITE + ", RENAME COLUMN code TO zip, RENAME COLUMN zip TO code";
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(change, POSTPONE);
        table.waitForState(State.READY);
        table.executeSql("UPDATE items SET code = 'updated' WHERE id = 2");

        failOverAndComplete(table);

        try (Connection connection = table.connectToPrimary()) {
            assertThat(queryRows(connection, "SELECT code, zip FROM items WHERE id <= 2 ORDER BY id"))
                    .containsExactly(List.of("10001", "B1"), List.of("10002", "updated"));
        }
    }

    @Test
    void givesCopiedAndConcurrentRowsOneCurrentTimestampOnEveryNode() throws SQLException {
        String change = REWRITE + ", ADD COLUMN created DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6)";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, POSTPONE);
        table.waitForState(State.READY);
        table.writeRandomRows();

        failOverAndComplete(table);

        try (Connection connection = table.connectToPrimary()) {
            table.executeSql("UPDATE expected SET created = '%s'"
                    .formatted(queryString(connection, "SELECT created FROM items WHERE id = 1")));
        }
        table.assertEqualsExpected();
    }

    @Test
    void convertsInTheSessionTimeZoneOnEveryNode() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, "ADD COLUMN created TIMESTAMP NULL");
        table.executeSql(
                "SET time_zone = '+00:00'",
                "ALTER TABLE items ADD COLUMN created DATETIME",
                "UPDATE items SET created = '2024-01-01 12:00:00'",
                "UPDATE expected SET created = '2024-01-01 06:30:00'");

        table.executeSql("SET time_zone = '+05:30'", "ALTER TABLE items MODIFY created TIMESTAMP NULL");

        table.assertEqualsExpected();
    }

    @Test
    void convertsConcurrentWritesInTheTimeZoneOfTheMigration() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE, "ADD COLUMN created TIMESTAMP NULL");
        table.executeSql("ALTER TABLE items ADD COLUMN created DATETIME");
        // The statement queues behind this migration, so that it can be paused before it starts.
        table.startMigration(REWRITE, POSTPONE);
        FutureTask<Boolean> alterTable = new FutureTask<>(() -> {
            table.executeSql("SET time_zone = '+05:30'", "ALTER TABLE items MODIFY created TIMESTAMP NULL");
            return true;
        });
        Thread.startVirtualThread(alterTable);
        GroupAdmin admin = new GroupAdmin(
                CLUSTER.getCluster().getClient(), CLUSTER.getConfig().getGroup(MigratingTable.GROUP));
        Polling.waitUntil(
                "the statement is queued",
                () -> admin.findLatestMigration()
                        .filter(latest -> latest.state() == State.QUEUED)
                        .isPresent());
        String id = admin.findLatestMigration().orElseThrow().id();
        admin.controlMigration(id, MigrationApi.Action.PAUSE);
        table.runControl("complete", "--wait").assertExitCode(0);
        Polling.waitUntil(
                "every node captures writes",
                () -> admin.readMigration(id).nodes().stream()
                                .filter(node -> "paused".equals(node.waitReason()))
                                .count()
                        == admin.listNodeIds().size());

        table.executeSql(
                "SET time_zone = '+00:00'",
                "UPDATE items SET created = '2024-01-01 12:00:00' WHERE id < 100",
                "UPDATE expected SET created = '2024-01-01 06:30:00' WHERE id < 100");
        admin.controlMigration(id, MigrationApi.Action.RESUME);

        alterTable.get();
        table.assertEqualsExpected();
    }

    @Test
    void keepsWritesOfTransactionThatIsOpenFromBeforeTheStartUntilAfterTheScan() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        try (Connection connection = table.connectToPrimary();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (String name : List.of("items", "expected")) {
                statement.execute("UPDATE " + name + " SET id = -id WHERE id < 10");
            }
            table.startMigration(REWRITE, POSTPONE);
            table.waitForState(State.READY);
            connection.commit();
        }
        table.runControl("complete", "--wait").assertExitCode(0);

        table.assertEqualsExpected();
    }

    @Test
    void refusesCollationThatMakesUniqueValuesEqual() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        String statement = "ALTER TABLE items MODIFY code VARCHAR(20) COLLATE %s NOT NULL";
        table.executeOnBothTables(statement.formatted("utf8mb4_bin"), "UPDATE items SET code = 'b1' WHERE id = 2");

        assertSqlError(1062, () -> table.executeSql(statement.formatted("utf8mb4_0900_ai_ci")))
                .hasMessageContaining("by_code");

        table.assertEqualsExpected();
    }

    @Test
    void rollsBackRevertIfALaterRowDoesNotFit() throws SQLException {
        String change = "MODIFY quantity BIGINT";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, "--wait");
        table.executeOnBothTables("UPDATE items SET quantity = 5000000000 WHERE id = 7");

        table.runControl("revert");

        assertThat(table.waitForState(table.getId() + "-revert", State.ROLLED_BACK)
                        .error())
                .contains("1264", "quantity");
        table.assertEqualsExpected();
    }

    /** The table has generated the ids 1 to 3, and holds only 1. {@code statements} follow the change. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 2000 | DO 0                                      | 4
            MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 2000 | INSERT INTO items VALUES (50, 1)          | 51
            MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 2000 | INSERT INTO items SET n = 1; DELETE FROM items | 4
            MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 100  | DO 0                                      | 100
            MODIFY id INT AUTO_INCREMENT                        | ALTER TABLE items AUTO_INCREMENT = 2000   | 4
            MODIFY id TINYINT, MODIFY n INT NOT NULL AUTO_INCREMENT | DO 0                                  | 4
            MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 2000 | ALTER TABLE items AUTO_INCREMENT = 20; \
                INSERT INTO items SET n = 1; DELETE FROM items; ALTER TABLE items AUTO_INCREMENT = 3000     | 21
            MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 127  | INSERT INTO items (n) VALUES (1), (2); DELETE FROM items |
            """)
    void restoresCounterInRevertWithoutRepeatingAnId(String change, String statements, @Nullable String expectedId)
            throws SQLException {
        MigratingTable table = revertCounterChange(change, statements.split(";"));

        if (expectedId == null) {
            assertSqlError(1467, () -> generateId(table));
        } else {
            assertThat(generateId(table)).isEqualTo(expectedId);
        }
    }

    @Test
    void raisesCounterAgainInRevertOfRevert() throws SQLException {
        MigratingTable table = revertCounterChange(
                "MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 2000",
                "INSERT INTO items SET n = 1",
                "DELETE FROM items");
        assertThat(generateId(table)).isEqualTo("4");

        CLUSTER.runCommand("migration", "revert", table.getId() + "-revert", "--wait")
                .assertExitCode(0);

        assertThat(generateId(table)).isEqualTo("2001");
        assertThat(table.runControl("revert").assertExitCode(3).stderr())
                .contains("run 'quorate migration revert %s-revert-revert".formatted(table.getId()));
    }

    /** The revert lowers the counter from 40001 to 4. {@code statements} follow the revert. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE items MODIFY id INT AUTO_INCREMENT                                                       | 40001
            ALTER TABLE items MODIFY id SMALLINT AUTO_INCREMENT                                                  | 4
            ALTER TABLE items MODIFY id SMALLINT AUTO_INCREMENT; ALTER TABLE items MODIFY id INT AUTO_INCREMENT  | 40001
            ALTER TABLE items AUTO_INCREMENT = 20; ALTER TABLE items MODIFY id INT AUTO_INCREMENT                | 20
            """)
    void raisesCounterAgainInWideningAfterRevert(String statements, String expectedId) throws SQLException {
        MigratingTable table = revertCounterChange(
                "MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 40000",
                "INSERT INTO items SET n = 1",
                "DELETE FROM items");

        table.executeSql(statements.split(";"));

        assertThat(generateId(table)).isEqualTo(expectedId);
    }

    @Test
    void repeatsNoIdOfAnEarlierRangeInATypeThatCannotStoreTheFormerCounter() throws SQLException {
        MigratingTable table = revertCounterChange(
                "MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 2000",
                "INSERT INTO items SET n = 1",
                "ALTER TABLE items AUTO_INCREMENT = 32767",
                "INSERT INTO items (n) VALUES (1), (2)",
                "DELETE FROM items");

        assertSqlError(1467, () -> table.executeSql("ALTER TABLE items MODIFY id SMALLINT AUTO_INCREMENT"))
                .hasMessageContaining("choose a wider type");
        table.failOver();
        table.executeSql("ALTER TABLE items MODIFY id SMALLINT UNSIGNED AUTO_INCREMENT");

        assertThat(generateId(table)).isEqualTo("32769");
    }

    /** Runs {@code statements} between {@code change} and its revert. */
    private static MigratingTable revertCounterChange(String change, String... statements) throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeSql(
                "DROP TABLE items",
                "CREATE TABLE items (id TINYINT AUTO_INCREMENT PRIMARY KEY, n INT NOT NULL, KEY (n))",
                "INSERT INTO items (n) VALUES (2000), (2000), (2000)",
                "DELETE FROM items WHERE id > 1");
        table.startMigration(change, "--wait");
        table.executeSql(statements);
        table.runControl("revert", "--wait").assertExitCode(0);
        return table;
    }

    private static String generateId(MigratingTable table) throws SQLException {
        table.executeSql("INSERT INTO items SET n = 0");
        try (Connection connection = table.connectToPrimary()) {
            return queryString(connection, "SELECT MAX(id) FROM items WHERE n = 0");
        }
    }

    private static void failOverAndComplete(MigratingTable table) {
        table.failOver();
        table.runControl("complete", "--wait").assertExitCode(0);
    }
}
