package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.log.LogSettings;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SqlAssertions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Runs each kind of change on real processes, with writes before and after a failover and the cut-over. */
class MigrationChangeIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final List<String> CHANGES = List.of(
            "ADD COLUMN priority SMALLINT NOT NULL DEFAULT 3 AFTER id",
            "DROP COLUMN note",
            "RENAME COLUMN note TO remark, MODIFY zip VARCHAR(8) NOT NULL FIRST",
            "ALTER COLUMN quantity SET DEFAULT 1, MODIFY channel ENUM('web','shop','phone') NOT NULL",
            "DROP KEY by_quantity, RENAME KEY by_code TO by_item_code",
            "MODIFY quantity BIGINT UNSIGNED NOT NULL",
            "MODIFY code VARCHAR(12) NOT NULL, MODIFY price DECIMAL(14,4) NOT NULL",
            "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY",
            "MODIFY channel ENUM('phone','shop','web') NOT NULL",
            "MODIFY note VARCHAR(16) CHARACTER SET utf8mb4 DEFAULT 'café'",
            "MODIFY code VARCHAR(20) COLLATE utf8mb4_bin NOT NULL",
            "MODIFY quantity VARCHAR(12), MODIFY zip INT NOT NULL",
            "ADD KEY by_price (price, channel)",
            "ADD UNIQUE KEY by_zip (zip)",
            "ADD KEY by_prefix (code(2), price DESC), ADD UNIQUE KEY by_zip (zip(6) DESC)",
            "ADD COLUMN priority SMALLINT NOT NULL DEFAULT 3, ADD KEY by_priority (priority, zip)",
            "MODIFY id BIGINT UNSIGNED NOT NULL",
            "DROP PRIMARY KEY, ADD PRIMARY KEY (channel, code), ADD UNIQUE KEY by_id (id)");

    @Test
    void runsAllKindsOfChangeTogetherThroughAFailover() throws SQLException {
        Map<String, MigratingTable> tables = new LinkedHashMap<>();
        for (String change : CHANGES) {
            MigratingTable table = new MigratingTable(CLUSTER, change);
            table.startMigration(change, "--postpone-cut-over", "--max-rows-per-second=20");
            table.writeRandomRows();
            tables.put(change, table);
        }
        tables.get(CHANGES.getFirst()).failOver();
        for (MigratingTable table : tables.values()) {
            table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
            table.writeRandomRows();
            table.waitForState(State.READY);
            table.runControl("complete").assertExitCode(0);
            table.writeRandomRows();
            table.waitForState(State.COMPLETED);
            table.assertEqualsExpected();
        }
    }

    @Test
    void validatesWithoutACopyThroughConflictsAndAFailover() throws SQLException {
        String change = "MODIFY quantity SMALLINT NOT NULL, MODIFY code VARCHAR(12) NOT NULL";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.executeSql("INSERT INTO items VALUES (-1, 'stored', NULL, 1, 'web', '1', '')");
        JsonNode dryRun = table.runStart(change, "--dry-run").parseJson().at("/groups/0");
        assertThat(dryRun.get("method").asText()).isEqualTo("validate");
        assertThat(dryRun.get("required_disk_bytes").asLong()).isZero();
        assertThat(dryRun.get("conflicts")).hasSize(1);
        assertThat(table.runStart(change + ", ALGORITHM=COPY", "--dry-run")
                        .parseJson()
                        .at("/groups/0/copy_reason")
                        .asText())
                .startsWith("ALGORITHM=COPY");

        table.startMigration(change, "--postpone-cut-over", "--on-conflict=wait");
        assertThat(table.waitForState(State.BLOCKED).conflicts())
                .singleElement()
                .asString()
                .contains("quantity");
        table.writeRandomRows();
        table.failOver();
        table.waitForState(State.BLOCKED);
        try (Connection reader = table.connectToPrimary()) {
            reader.setAutoCommit(false);
            String nullQuery = "SELECT id FROM items WHERE quantity IS NULL";
            assertThat(MigratingTable.queryRows(reader, nullQuery)).hasSize(1);
            table.executeSql("DELETE FROM items WHERE id = -1");
            table.waitForState(State.READY);
            table.executeSql("INSERT INTO items VALUES (-1, 'written when ready', 1, 1, 'web', '1', '')");
            table.runControl("complete").assertExitCode(0);
            table.waitForState(State.BLOCKED);
            table.executeSql("DELETE FROM items WHERE id = -1");
            table.waitForState(State.COMPLETED);

            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> MigratingTable.queryRows(reader, nullQuery))
                    .matches(error -> error.getErrorCode() == 1213);
        }
        table.writeRandomRows();
        table.assertEqualsExpected();

        table.runControl("revert", "--no-postpone-cut-over", "--wait").assertExitCode(0);
        table.executeSql("ALTER TABLE expected MODIFY quantity INT, MODIFY code VARCHAR(20) NOT NULL");
        table.assertEqualsExpected();
    }

    @Test
    void keepsOvertakingChangesThroughAFailoverACutOverARevertAndARollback() throws SQLException {
        String change =
                "MODIFY price DECIMAL(14,4) NOT NULL, ADD priority INT NOT NULL DEFAULT 3, ADD KEY (priority), FORCE";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, "--postpone-cut-over");
        table.waitUntilAllNodesAreReady();

        table.executeOnBothTables(
                "ALTER TABLE items ADD color VARCHAR(8) DEFAULT 'red'",
                "UPDATE items SET color = code WHERE id % 3 = 0");
        table.runControl("pause").assertExitCode(0);
        table.failOver();
        table.executeOnBothTables(
                "ALTER TABLE items ADD weight INT FIRST, ALTER note SET DEFAULT 'tea'",
                "UPDATE items SET weight = id WHERE id % 5 = 0");
        table.writeRandomRows();
        table.runControl("resume").assertExitCode(0);
        table.runControl("complete", "--wait").assertExitCode(0);
        table.writeRandomRows();
        table.assertEqualsExpected();

        String revertId = MigrationApi.getRevertId(table.getId());
        table.runControl("revert").assertExitCode(0);
        table.waitForState(revertId, State.READY);
        table.executeOnBothTables(
                "ALTER TABLE items ADD size INT DEFAULT 1", "UPDATE items SET size = id WHERE id % 7 = 0");
        CLUSTER.runCommand("migration", "complete", revertId, "--wait").assertExitCode(0);
        table.executeSql("ALTER TABLE expected MODIFY price DECIMAL(8,2) NOT NULL, DROP priority");
        table.assertEqualsExpected();

        table.runStart(change, "--id=cancelled", "--postpone-cut-over").assertExitCode(0);
        table.waitForState("cancelled", State.READY);
        table.executeOnBothTables(
                "ALTER TABLE items ADD age INT DEFAULT 2", "UPDATE items SET age = id WHERE id % 2 = 0");
        CLUSTER.runCommand("migration", "cancel", "cancelled").assertExitCode(0);
        table.executeOnBothTables("ALTER TABLE items ADD priority INT NOT NULL DEFAULT 3");
        table.assertEqualsExpected();
        CLUSTER.getConfig()
                .getGroup(GROUP)
                .nodes()
                .forEach(node -> assertThat(CLUSTER.getProcess(node.id()).getLogFile())
                        .content()
                        .doesNotContain("the build is invalid"));
    }

    @Test
    void overtakesFromTheQueueOnceTheEarlierBuildStarts() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, "ADD color INT DEFAULT 1, ADD size INT FIRST");
        table.runStart("FORCE", "--id=first-copy", "--postpone-cut-over").assertExitCode(0);
        table.startMigration("FORCE", "--postpone-cut-over");
        table.runStart("ADD color INT DEFAULT 1", "--id=add-color").assertExitCode(0);
        table.runStart("ADD size INT FIRST", "--id=add-size").assertExitCode(0);
        table.waitForState("add-size", State.QUEUED);

        CLUSTER.runCommand("migration", "complete", "first-copy").assertExitCode(0);

        table.waitForState("add-color", State.COMPLETED);
        table.waitForState("add-size", State.COMPLETED);
        table.waitForState(State.READY);
        table.executeOnBothTables("UPDATE items SET color = id, size = id WHERE id % 3 = 0");
        table.runControl("complete", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FORCE                 | complete | NULL | MODIFY priority INT NOT NULL DEFAULT 5
            FORCE                 | complete | 300  | MODIFY priority TINYINT DEFAULT 5
            ADD KEY (price, code) | complete | NULL | MODIFY priority INT NOT NULL DEFAULT 5
            ADD CHECK (id > -9)   | cancel   | NULL | MODIFY priority INT NOT NULL DEFAULT 5
            """)
    void abortsASnapshotWithAValueOfAnOvertakingColumnThatALaterValidationForbids(
            String change, String control, String value, String validation) throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(change, "--postpone-cut-over");
        table.waitUntilAllNodesAreReady();
        table.executeSql("ALTER TABLE items ADD priority INT DEFAULT 5");
        table.executeSql("UPDATE items SET priority = " + value + " WHERE id = 1");
        try (Connection reader = table.connectToPrimary()) {
            String query = "SELECT id FROM items WHERE priority <=> " + value;
            SqlAssertions.executeSql(reader, "BEGIN");
            assertThat(SqlAssertions.queryColumn(reader, query)).containsExactly("1");

            table.runControl(control).assertExitCode(0);
            table.waitForState(control.equals("cancel") ? State.ROLLED_BACK : State.COMPLETED);
            table.executeSql("UPDATE items SET priority = 5 WHERE id = 1");
            table.executeSql("ALTER TABLE items " + validation);

            SqlAssertions.assertSqlError(1213, () -> SqlAssertions.queryColumn(reader, query));
        }
    }

    @Test
    void raisesAScaleAsMetadataAndRewritesItForAKey() throws SQLException {
        String change = "MODIFY price DECIMAL(14,4) NOT NULL";
        MigratingTable table = new MigratingTable(CLUSTER, change + ", ALGORITHM=COPY");
        assertThat(table.runStart(change, "--dry-run")
                        .parseJson()
                        .at("/groups/0/method")
                        .asString())
                .isEqualTo("metadata");
        try (Connection writer = table.connectToPrimary()) {
            SqlAssertions.executeSql(writer, "BEGIN", "UPDATE items SET price = 1.5 WHERE id = 1");
            table.startMigration(change, "--wait");
            SqlAssertions.executeSql(writer, "UPDATE items SET price = price + 0.0001 WHERE id = 1", "COMMIT");
        }
        table.executeSql("UPDATE expected SET price = 1.5001 WHERE id = 1");
        table.executeOnBothTables("UPDATE items SET price = -price / 7 WHERE id % 3 = 0");
        table.writeRandomRows();
        table.assertEqualsExpected();

        table.runControl("revert");
        assertThat(table.waitForState(MigrationApi.getRevertId(table.getId()), State.ROLLED_BACK)
                        .error())
                .contains("would become");
        table.executeOnBothTables("ALTER TABLE items ADD KEY by_price (price)");
        table.assertEqualsExpected();
    }

    @Test
    void rebuildsShadowTableOnNodeThatInstallsASnapshot() throws SQLException {
        String change = "MODIFY quantity VARCHAR(12)";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, "--postpone-cut-over");
        table.waitForState(State.READY);
        String replica = CLUSTER.listReplicas(GROUP).getFirst();
        CLUSTER.getProcess(replica).kill();
        table.writeRandomRows();
        exceedLogRetention(table);

        CLUSTER.startProcess(replica);
        CLUSTER.waitUntilHealthy(GROUP);
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);

        table.assertEqualsExpected();
        table.waitForSnapshotInstallation(replica);
    }

    private static void exceedLogRetention(MigratingTable table) throws SQLException {
        int valueBytes = 1_000_000;
        table.executeSql(
                "CREATE TABLE filler (id INT PRIMARY KEY, content MEDIUMBLOB)", "INSERT INTO filler VALUES (1, '')");
        // Each update logs the old and the new value.
        long updateCount = LogSettings.SMALL.retentionBytes() * 5 / 4 / (2L * valueBytes);
        table.executeSql(LongStream.range(0, updateCount)
                .mapToObj(i -> "UPDATE filler SET content = REPEAT('%d', %d)".formatted(i % 10, valueBytes))
                .toArray(String[]::new));
    }

    @Test
    void revertsTheConversionOfLabelsToBinaryStrings() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeOnBothTables(
                "ALTER TABLE items ADD e ENUM('x','é'), ADD l ENUM('x','é') CHARSET latin1, ADD s SET('x','é')",
                "UPDATE items SET e = 'é', l = 'é', s = 'x,é' WHERE id < 3");
        table.startMigration("MODIFY e VARBINARY(9), MODIFY l BLOB, MODIFY s VARBINARY(9)", "--wait");

        table.runControl("revert", "--wait").assertExitCode(0);

        table.assertEqualsExpected();
    }
}
