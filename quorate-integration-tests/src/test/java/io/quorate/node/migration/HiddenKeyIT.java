package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes, migrates, checks and backs up tables without a declared primary key, on real processes. */
class HiddenKeyIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String DROP_KEYS = "DROP PRIMARY KEY, DROP KEY by_code";
    private static final String COPY_FIRST_ROWS = "INSERT INTO items SELECT * FROM items WHERE id <= 3";

    @Test
    void keepsDuplicateRowsThroughFailoversChecksAndBackups(@TempDir Path backup) throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, DROP_KEYS);
        table.startMigration(DROP_KEYS, "--postpone-cut-over", "--wait");
        table.executeOnBothTables("DELETE FROM items WHERE id % 10 = 0", "UPDATE items SET quantity = 1 WHERE id < 50");
        table.runControl("complete", "--wait").assertExitCode(0);

        table.executeOnBothTables(COPY_FIRST_ROWS);
        table.failOver();
        table.executeOnBothTables(COPY_FIRST_ROWS, "DELETE FROM items WHERE id = 3 LIMIT 1");
        table.executeOnBothTables(
                "ALTER TABLE items MODIFY price DECIMAL(10,3) NOT NULL, ADD rating INT, ALGORITHM=COPY",
                COPY_FIRST_ROWS);

        try (Connection connection = table.connectToPrimary()) {
            assertThat(SqlAssertions.queryColumn(
                            connection, "SELECT COUNT(*) FROM items WHERE id <= 4 GROUP BY id ORDER BY id"))
                    .containsExactly("8", "8", "6", "1");
        }
        table.assertEqualsExpected();
        CLUSTER.waitUntilHealthy(MigratingTable.GROUP);
        CLUSTER.runCommand("group", "check", MigratingTable.GROUP).assertExitCode(0);
        CLUSTER.runCommand("backup", "create", MigratingTable.GROUP, backup.toString())
                .assertExitCode(0);
        CommandResult.runCommand("backup", "verify", backup.toString()).assertExitCode(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP_KEYS, "DROP PRIMARY KEY"})
    void dropsKeyUnderWritesAndReverts(String change) throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.runStart(change, "--dry-run").assertExitCode(0);
        table.startMigration(change, "--postpone-cut-over");
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);
        table.executeOnBothTables("INSERT INTO items VALUES (-1, 'new', 1, 1, 'web', '1', '')");

        table.runControl("revert", "--no-postpone-cut-over", "--wait").assertExitCode(0);

        table.assertEqualsExpected();
    }

    @Test
    void dropsKeyColumnUnderWritesAndAcrossAFailover() throws SQLException {
        String change = "DROP id, ADD rating INT";
        MigratingTable table = new MigratingTable(CLUSTER);
        // A unique key on NOT NULL columns would take the role of the primary key.
        table.executeOnBothTables("ALTER TABLE items MODIFY code VARCHAR(20) NULL");
        table.runStart(change, "--dry-run").assertExitCode(0);
        table.startMigration(change, "--postpone-cut-over", "--max-rows-per-second=500");
        table.writeRandomRows();
        table.failOver();
        table.writeRandomRows();
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        table.waitForState(State.READY);
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);

        table.executeSql("ALTER TABLE expected DROP PRIMARY KEY", "ALTER TABLE expected " + change);
        table.executeOnBothTables(
                "INSERT INTO items (code, price, channel, zip) VALUES ('new', 1, 'web', '1')",
                "DELETE FROM items WHERE quantity < 10",
                "ALTER TABLE items ADD PRIMARY KEY (code)");
        table.assertEqualsExpected();
    }

    @Test
    void replacesAnEarlierKeyBesideAnAutoIncrementColumn() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeOnBothTables(
                "ALTER TABLE items MODIFY id INT AUTO_INCREMENT, DROP PRIMARY KEY, ADD PRIMARY KEY (id, zip), ADD KEY by_id (id)",
                "ALTER TABLE items " + DROP_KEYS,
                COPY_FIRST_ROWS,
                "ALTER TABLE items DROP zip, ALGORITHM=INSTANT");
        String insert = "INSERT INTO items (code, price, channel) VALUES ('new', 1, 'web')";
        table.runStart("FORCE", "--dry-run").assertExitCode(0);
        table.startMigration("FORCE", "--postpone-cut-over", "--max-rows-per-second=1");
        Polling.waitUntil(
                "the rows are being numbered",
                () -> String.valueOf(table.showMigration(table.getId()).waitReason())
                        .contains("numbering the existing rows"));
        table.executeOnBothTables(insert);
        table.failOver();
        table.executeOnBothTables(insert, "DELETE FROM items WHERE id % 10 = 0");
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);

        table.runControl("complete", "--wait").assertExitCode(0);

        table.executeOnBothTables(insert);
        table.assertEqualsExpected();
        table.runControl("revert", "--no-postpone-cut-over", "--wait").assertExitCode(0);
        table.executeOnBothTables(insert);
        table.assertEqualsExpected();
    }

    @Test
    void addsNumberedKeyTogetherWithOtherColumn() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeSql("ALTER TABLE items " + DROP_KEYS);
        String change = "ADD day DATE, ADD number INT AUTO_INCREMENT PRIMARY KEY";

        table.runStart(change, "--dry-run").assertExitCode(0);
        table.startMigration(change, "--wait");

        try (Connection connection = table.connectToPrimary()) {
            assertThat(SqlAssertions.queryLong(
                            connection, "SELECT COUNT(*) FROM items WHERE number = id AND day IS NULL"))
                    .isEqualTo(MigratingTable.ROW_COUNT);
        }
    }

    @Test
    void dropsKeyColumnAndAddsAutoIncrementColumnUnderWrites() throws SQLException {
        String change = "DROP id, DROP KEY by_code, ADD number INT AUTO_INCREMENT, ADD KEY (number)";
        MigratingTable table = new MigratingTable(CLUSTER);
        table.runStart(change, "--dry-run").assertExitCode(0);
        table.startMigration(change, "--postpone-cut-over");
        table.writeRandomRows();
        table.waitForState(State.READY);
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);

        table.executeSql("ALTER TABLE expected DROP id, DROP KEY by_code");
        table.executeOnBothTables("INSERT INTO items (code, price, channel, zip) VALUES ('new', 1, 'web', '1')");
        table.executeSql("ALTER TABLE items DROP number");
        table.executeOnBothTables("ALTER TABLE items ADD PRIMARY KEY (code)");
        table.assertEqualsExpected();
    }

    @Test
    void addsKeyOnceDuplicatesAreDeletedAndReverts() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, DROP_KEYS);
        table.executeSql("ALTER TABLE items " + DROP_KEYS, "INSERT INTO items SELECT * FROM items WHERE id = 2");

        table.startMigration("ADD PRIMARY KEY (id)", "--on-conflict=wait");
        assertThat(table.waitForState(State.BLOCKED).toString()).contains("none [id=2, code=a2, ");
        table.executeSql("DELETE FROM items WHERE id = 2 LIMIT 1");
        table.waitForState(State.COMPLETED);
        SqlAssertions.assertSqlError(1062, () -> table.executeSql(COPY_FIRST_ROWS));
        table.runControl("revert", "--wait").assertExitCode(0);

        table.executeOnBothTables(COPY_FIRST_ROWS);
        table.assertEqualsExpected();
    }
}
