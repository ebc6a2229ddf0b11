package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Adds an AUTO_INCREMENT column to tables that have rows, on real processes. */
class RowNumberingIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String CHANGE =
            "DROP PRIMARY KEY, ADD COLUMN number BIGINT AUTO_INCREMENT PRIMARY KEY FIRST, ADD UNIQUE KEY by_id (id)";
    private static final String OLD_COLUMNS = "id, code, quantity, price, channel, zip, note";

    @Test
    void numbersRowsInPrimaryKeyOrderAndReverts() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.runStart(CHANGE, "--dry-run").assertExitCode(0);

        table.startMigration(CHANGE + ", AUTO_INCREMENT = 101", "--wait");
        table.executeOnBothTables("INSERT INTO items (id, code, price, channel, zip) VALUES (%d, 'new', 1, 'web', '1')"
                .formatted(MigratingTable.ROW_COUNT + 1));

        assertThat(queryPrimary(table, "SELECT COUNT(*) FROM items WHERE number = id + 100"))
                .containsExactly(List.of(Integer.toString(MigratingTable.ROW_COUNT + 1)));
        assertThat(table.runControl("revert", "--wait").assertExitCode(1).stderr())
                .contains("would be dropped");
        CLUSTER.runCommand("migration", "retry", table.getId() + "-revert", "--accept-data-loss", "--wait")
                .assertExitCode(0);
        table.assertEqualsExpected();
    }

    @Test
    void givesEachRowOneNumberOnEveryNodeDespiteWritesAndFailovers() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        startSlowNumbering(table);
        table.writeRandomRows();
        table.failOver();
        table.writeRandomRows();
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        table.waitForState(State.READY);
        table.writeRandomRows();
        table.failOver();
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);
        table.writeRandomRows();

        assertThat(queryPrimary(table, "SELECT " + OLD_COLUMNS + " FROM items ORDER BY id"))
                .isEqualTo(queryPrimary(table, "SELECT * FROM expected ORDER BY id"));
        // The last statement makes the counters of both tables equal.
        table.executeSql(
                "DROP TABLE expected", "CREATE TABLE expected LIKE items", "INSERT INTO expected SELECT * FROM items");
        table.executeOnBothTables("ALTER TABLE items AUTO_INCREMENT = 1000000");
        table.assertEqualsExpected();
    }

    @Test
    void resumesAtCheckpointAfterFailover() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        startSlowNumbering(table);
        try (Connection connection = table.connectToPrimary()) {
            SqlAssertions.executeSql(connection, "BEGIN", "SELECT id FROM items WHERE id > 1500 FOR UPDATE");
            table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
            Polling.waitUntil(
                    "the locked rows are read repeatedly", () -> readProgress(table, "scanned_rows") > 20_000);
            table.runControl("throttle", "--max-rows-per-second=1").assertExitCode(0);
            table.failOver();
        }

        // At this rate a batch has one row, but passes any number of rows that have numbers.
        Polling.waitUntil("the new primary numbers a row", () -> readProgress(table, "next_number") > 1501);
        assertThat(readProgress(table, "scanned_rows")).isBetween(1L, 500L);
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        table.runControl("complete", "--wait").assertExitCode(0);
        assertThat(queryPrimary(table, "SELECT id FROM items WHERE number <> id"))
                .isEmpty();
    }

    @Test
    void numbersLockedRowAfterItsTransactionRollsBack() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        startSlowNumbering(table);
        try (Connection connection = table.connectToPrimary()) {
            connection.setAutoCommit(false);
            MigratingTable.queryRows(connection, "SELECT id FROM items WHERE id = 1900 FOR UPDATE");
            table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
            waitForReason(table, "next_number=" + MigratingTable.ROW_COUNT);
            connection.rollback();
        }

        table.runControl("complete", "--wait").assertExitCode(0);

        assertThat(queryPrimary(table, "SELECT id FROM items ORDER BY number DESC LIMIT 1"))
                .containsExactly(List.of("1900"));
    }

    @Test
    void abortsAnIdleTransactionThatKeepsARowLocked() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        try (Connection connection = table.connectToPrimary()) {
            SqlAssertions.executeSql(connection, "BEGIN", "DELETE FROM items WHERE id = 1900");

            table.startMigration(CHANGE, "--wait");

            assertThatThrownBy(() -> SqlAssertions.executeSql(connection, "COMMIT"))
                    .hasMessageContaining("try restarting transaction");
        }
        assertThat(queryPrimary(table, "SELECT id FROM items WHERE number = " + MigratingTable.ROW_COUNT))
                .containsExactly(List.of("1900"));
    }

    @Test
    void showsOnlyTheOldLayoutWhileNumberingAndAfterCancellation() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        startSlowNumbering(table);
        table.executeOnBothTables(
                "INSERT INTO items VALUES (1, 'x', 1, 1, 'web', '1', '') ON DUPLICATE KEY UPDATE note = VALUES(zip)");
        assertThat(queryPrimary(table, "SHOW COLUMNS FROM items"))
                .isEqualTo(queryPrimary(table, "SHOW COLUMNS FROM expected"));
        table.assertEqualsExpected();

        table.runControl("cancel").assertExitCode(0);
        table.writeRandomRows();
        table.executeOnBothTables("ALTER TABLE items ADD COLUMN priority INT NOT NULL DEFAULT 7");

        table.assertEqualsExpected();
    }

    @Test
    void keepsTheNumbersOfUpdatedRowsAcrossARetry() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(CHANGE, "--postpone-cut-over");
        table.waitForState(State.READY);
        table.runControl("cancel").assertExitCode(0);
        table.executeSql("UPDATE items SET id = -id WHERE id <= 100");

        table.runControl("retry").assertExitCode(0);
        table.runControl("complete", "--wait").assertExitCode(0);

        assertThat(queryPrimary(table, "SELECT COUNT(*) FROM items WHERE number = ABS(id)"))
                .containsExactly(List.of(Integer.toString(MigratingTable.ROW_COUNT)));
    }

    @Test
    void usesNoNumberBetweenARollbackAndItsRetry() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(CHANGE, "--postpone-cut-over");
        table.waitForState(State.READY);
        table.runControl("cancel").assertExitCode(0);
        table.executeSql(
                "INSERT INTO items (id, code, price, channel, zip) VALUES (5000, 'x', 1, 'web', '1'), (%d, 'y', 1, 'web', '1')"
                        .formatted(MigratingTable.ROW_COUNT + 1),
                "DELETE FROM items WHERE id = 5000");

        table.runControl("retry").assertExitCode(0);
        table.runControl("complete", "--wait").assertExitCode(0);

        assertThat(queryPrimary(table, "SELECT COUNT(*) FROM items WHERE number = id"))
                .containsExactly(List.of(Integer.toString(MigratingTable.ROW_COUNT + 1)));
    }

    @Test
    void numbersRowsAgainAfterAnotherMigrationHasFailed() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        try (Connection connection = table.connectToPrimary()) {
            assertThatThrownBy(() -> SqlAssertions.executeSql(
                            connection, "ALTER TABLE items ADD number TINYINT AUTO_INCREMENT UNIQUE"))
                    .hasMessageContaining("Out of range");
        }

        table.executeSql(
                "DELETE FROM items WHERE id <= " + (MigratingTable.ROW_COUNT - 2),
                "ALTER TABLE items ADD number TINYINT AUTO_INCREMENT UNIQUE, AUTO_INCREMENT = 5",
                "INSERT INTO items (id, code, price, channel, zip) VALUES (5000, 'new', 1, 'web', '1')");

        assertThat(queryPrimary(table, "SELECT number FROM items ORDER BY id"))
                .containsExactly(List.of("5"), List.of("6"), List.of("7"));
    }

    private static void startSlowNumbering(MigratingTable table) {
        table.startMigration(CHANGE, "--postpone-cut-over", "--max-rows-per-second=10");
        waitForReason(table, "numbering the existing rows");
    }

    private static long readProgress(MigratingTable table, String name) {
        Matcher value = Pattern.compile(name + "=(\\d+)")
                .matcher(String.valueOf(table.showMigration(table.getId()).waitReason()));
        return value.find() ? Long.parseLong(value.group(1)) : 0;
    }

    private static void waitForReason(MigratingTable table, String text) {
        Polling.waitUntil(
                "the wait reason contains " + text,
                () -> String.valueOf(table.showMigration(table.getId()).waitReason())
                        .contains(text));
    }

    private static List<List<String>> queryPrimary(MigratingTable table, String sql) throws SQLException {
        try (Connection connection = table.connectToPrimary()) {
            return MigratingTable.queryRows(connection, sql);
        }
    }
}
