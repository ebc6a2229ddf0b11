package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.node.migration.MigratingTable.queryRows;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.NodeProgress;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Checks each migration control on real processes, through the CLI and through SQL. */
class MigrationControlIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String REWRITE = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY";
    private static final Map<String, String> NARROWING_BY_METHOD = Map.of(
            "validate", "MODIFY quantity TINYINT",
            "rewrite", "MODIFY quantity TINYINT, ALGORITHM=COPY");
    private static final String ADD_UNIQUE = "ADD UNIQUE KEY by_zip (zip)";
    private static final String SLOW_RATE = "--max-rows-per-second=5";
    private static final String POSTPONE = "--postpone-cut-over";
    private static final int REFUSED = 3;

    @Test
    void keepsPauseAndThrottleAcrossAFailover() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        table.startMigration(REWRITE, SLOW_RATE);
        table.runControl("pause").assertExitCode(0);
        table.runControl("throttle", "--max-rows-per-second=1000000").assertExitCode(0);

        table.failOver();
        table.writeRandomRows();
        GroupMigration paused = table.waitForState(State.PAUSED);
        assertThat(paused.maxRowsPerSecond()).isEqualTo(1_000_000);
        assertThat(paused.nodes()).hasSize(5).extracting(NodeProgress::phase).doesNotContain("ready");

        table.runControl("resume", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
        assertThat(table.runControl("cancel").assertExitCode(REFUSED).stderr()).contains("state=completed");
    }

    @Test
    void cancelsReclaimsSpaceOnANodeThatWasDownAndRetries() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        table.startMigration(REWRITE, POSTPONE);
        waitUntil("every node has build files", () -> countNodesWithBuildFiles(table) == 5);
        String primary = CLUSTER.waitForPrimary(GROUP);
        CLUSTER.getProcess(primary).kill();

        table.runControl("cancel").assertExitCode(0);
        CLUSTER.startProcess(primary);
        assertThat(table.waitForState(State.ROLLED_BACK).error()).contains("1317", "cancelled");
        waitUntil("no node has build files", () -> countNodesWithBuildFiles(table) == 0);

        table.writeRandomRows();
        table.runControl("retry").assertExitCode(0);
        assertThat(table.waitForState(State.READY).attempt()).isEqualTo(2);
        table.runControl("complete", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
    }

    @Test
    void keepsDuplicateWrittenJustBeforeTheCutOverAndRollsBack() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(ADD_UNIQUE, POSTPONE);
        table.waitForState(State.READY);

        table.executeOnBothTables("UPDATE items SET zip = '10001' WHERE id = 2");
        table.runControl("complete");

        assertThat(table.waitForState(State.ROLLED_BACK).error()).contains("1062", "10001", "by_zip");
        table.assertEqualsExpected();
    }

    /**
     * The duplicate is sent at increasing delays after {@code complete}, so that it lands on both sides of the
     * cut-over.
     */
    @Test
    void acceptsEitherARacingDuplicateOrTheUniqueIndex() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        try (Connection connection = table.connectToPrimary();
                Statement statement = connection.createStatement()) {
            for (int delayMillis = 0; delayMillis < 40; delayMillis += 2) {
                String id = "race" + delayMillis;
                table.runStart(ADD_UNIQUE, POSTPONE, "--id=" + id).assertExitCode(0);
                table.waitForState(id, State.READY);
                CompletableFuture<?> completion = CompletableFuture.runAsync(() -> completeMigration(id));
                Thread.sleep(delayMillis);
                boolean written =
                        statement.executeUpdate("INSERT IGNORE INTO items VALUES (0, 'race', 0, 0, 'web', '10001', '')")
                                == 1;
                completion.exceptionally(_ -> null).join();

                table.waitForState(id, written ? State.ROLLED_BACK : State.COMPLETED);
                statement.execute(written ? "DELETE FROM items WHERE id = 0" : "DROP INDEX by_zip ON items");
            }
        }
        table.assertEqualsExpected();
    }

    private static void completeMigration(String id) {
        CLUSTER.getCluster()
                .getClient()
                .callPrimary(
                        CLUSTER.getConfig().getGroup(GROUP),
                        MigrationApi.CONTROL,
                        new MigrationApi.ControlRequest(id, MigrationApi.Action.COMPLETE, 0, 0),
                        Polling.TIMEOUT);
    }

    @Test
    void waitsOnConflictsAcrossAFailoverUntilTheyAreFixed() throws SQLException {
        String change = "MODIFY quantity TINYINT NOT NULL, ALGORITHM=COPY";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.executeSql(
                "UPDATE items SET quantity = 999 WHERE id = 7", "UPDATE items SET quantity = NULL WHERE id = 8");
        table.startMigration(change, "--on-conflict=wait");
        table.waitForState(State.BLOCKED);

        table.failOver();
        waitUntil(
                "both conflicts are listed",
                () -> table.waitForState(State.BLOCKED).conflicts().size() == 2);
        assertThat(table.waitForState(State.BLOCKED).conflicts().toString())
                .contains("quantity", "999", "primary key 7", "primary key 8");

        table.executeOnBothTables("UPDATE items SET quantity = 9 WHERE id = 7", "DELETE FROM items WHERE id = 8");
        table.waitForState(State.COMPLETED);
        table.assertEqualsExpected();
    }

    @Test
    void failsAlterTableWithTheErrorOfTheRowThatDoesNotFit() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeOnBothTables("UPDATE items SET quantity = 999 WHERE id = 7");

        for (String change : NARROWING_BY_METHOD.values()) {
            assertSqlError(
                    () -> table.executeSql("ALTER TABLE items " + change), 1264, "quantity", "999", "primary key 7");
        }
        table.assertEqualsExpected();
    }

    @Test
    void reportsDryRunWithoutChangingAnything() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeOnBothTables("UPDATE items SET quantity = 999, zip = '10001' WHERE id = 7");

        NARROWING_BY_METHOD.forEach((method, change) -> {
            JsonNode report = table.runStart(change, "--dry-run")
                    .assertExitCode(1)
                    .parseJson()
                    .at("/groups/0");
            assertThat(report.get("method").asString()).isEqualTo(method);
            assertThat(report.get("conflicts").toString()).contains("999", "primary key 7");
        });
        assertThat(table.runStart(ADD_UNIQUE, "--dry-run").assertExitCode(1).stdout())
                .contains("\"index_build\"", "Duplicate entry '10001'");
        assertThat(table.runStart("DROP COLUMN note", "--dry-run")
                        .assertExitCode(0)
                        .stdout())
                .contains("\"metadata\"");
        table.assertEqualsExpected();
    }

    @Test
    void revertsInReverseOrderAndKeepsLaterWrites() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(REWRITE + ", DROP KEY by_quantity", "--wait");
        table.runStart("ADD COLUMN priority INT", "--id=later", "--wait").assertExitCode(0);
        table.writeRandomRows();
        assertThat(table.runControl("revert").assertExitCode(REFUSED).stderr()).contains("has changed since");

        table.failOver();
        CLUSTER.runCommand("migration", "revert", "later", "--wait").assertExitCode(0);
        table.runControl("revert", "--wait").assertExitCode(0);
        table.runControl("revert", "--wait").assertExitCode(0);

        table.assertEqualsExpected();
    }

    @Test
    void revertsWithInheritedOrChosenControlsAfterDryRun() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(REWRITE, POSTPONE, "--max-rows-per-second=1000000");
        table.runControl("complete", "--wait").assertExitCode(0);

        assertThat(table.runControl("revert", "--dry-run").assertExitCode(0).stdout())
                .contains("rewrite");
        JsonNode inherited = CLUSTER.runJsonCommand("migration", "revert", table.getId(), "--wait");
        assertThat(inherited.get("state").asString()).isEqualTo("ready");
        assertThat(inherited.at("/groups/0/max_rows_per_second").asLong()).isEqualTo(1_000_000);
        String revertId = inherited.get("id").asString();
        CLUSTER.runJsonCommand("migration", "complete", revertId, "--wait");
        assertThat(CLUSTER.runCommand("migration", "show", table.getId()).stdout())
                .contains("layout: old");

        table.runStart(REWRITE, "--id=second", POSTPONE, "--max-rows-per-second=1000000")
                .assertExitCode(0);
        CLUSTER.runJsonCommand("migration", "complete", "second", "--wait");
        JsonNode chosen = CLUSTER.runJsonCommand(
                "migration", "revert", "second", "--no-postpone-cut-over", "--max-rows-per-second=0", "--wait");
        assertThat(chosen.at("/groups/0/max_rows_per_second").asLong()).isZero();
        assertThat(chosen.get("state").asString()).isEqualTo("completed");
    }

    @Test
    void refusesToRevertAChangeThatDiscardedData() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration("DROP COLUMN note", "--wait");

        assertThat(table.runControl("revert").assertExitCode(REFUSED).stderr()).contains("column 'note' was dropped");
    }

    @Test
    void plansQueuedMigrationAgainstTheResultOfTheEarlierOne() throws SQLException {
        String first = REWRITE + ", ADD COLUMN priority INT NOT NULL DEFAULT 3";
        String second = "ADD KEY by_priority (priority)";
        MigratingTable table = new MigratingTable(CLUSTER, first, second);
        table.startMigration(first, POSTPONE);
        assertThat(table.runStart("DROP COLUMN missing", "--id=refused")
                        .assertExitCode(3)
                        .stderr())
                .contains("1091");
        table.runStart("ADD COLUMN priority INT", "--id=invalid").assertExitCode(0);
        table.runStart(second, "--id=queued").assertExitCode(0);

        table.failOver();
        assertThat(table.waitForState("queued", State.QUEUED).waitReason()).contains(table.getId());
        assertSqlError(() -> table.executeSql("TRUNCATE items"), 3572, table.getId());
        table.runControl("complete").assertExitCode(0);

        assertThat(table.waitForState("invalid", State.ROLLED_BACK).error()).contains("1060");
        table.waitForState("queued", State.COMPLETED);
        table.assertEqualsExpected();
    }

    @Test
    void runsRepeatedIdOnceAndRefusesItForAnotherStatement() throws SQLException {
        String change = "ADD COLUMN priority INT";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, "--wait");

        table.startMigration(change, "--wait");
        assertThat(table.runStart(REWRITE, "--id=" + table.getId())
                        .assertExitCode(REFUSED)
                        .stderr())
                .contains("choose another id");
        table.assertEqualsExpected();
    }

    @Test
    void attachesIdenticalAlterTableAfterThePrimaryDies() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, ADD_UNIQUE);
        table.startMigration(ADD_UNIQUE, POSTPONE);
        table.failOver();
        try (Connection connection = table.connectToPrimary();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Boolean> alter = executor.submit(() -> {
                table.executeSql("ALTER TABLE items " + ADD_UNIQUE);
                return true;
            });
            waitUntil(
                    "the statement waits",
                    () -> queryRows(connection, "SHOW PROCESSLIST").toString().contains("ALTER"));
            List<List<String>> migrations = queryRows(connection, "SHOW MIGRATIONS");
            table.runControl("complete").assertExitCode(0);

            assertThat(alter.get()).isTrue();
            assertThat(migrations)
                    .filteredOn(row ->
                            row.get(1).equals(table.getId()) && row.get(2).equals("items"))
                    .hasSize(1);
        }
        table.assertEqualsExpected();
    }

    @Test
    void namesLeftOutNodesWhichThenCatchUp() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        List<String> replicas = CLUSTER.listReplicas(GROUP).subList(0, 2);
        CLUSTER.getProcess(replicas.get(0)).kill();
        CLUSTER.runCommand("fault", "delay-apply", replicas.get(1), "600s").assertExitCode(0);

        table.startMigration(REWRITE);
        GroupMigration completed = table.waitForState(State.COMPLETED);
        table.writeRandomRows();
        CLUSTER.runCommand("fault", "delay-apply", replicas.get(1), "0s").assertExitCode(0);
        CLUSTER.startProcess(replicas.get(0));

        assertThat(completed.nodes())
                .filteredOn(NodeProgress::leftOut)
                .extracting(NodeProgress::id)
                .isEqualTo(replicas);
        table.assertEqualsExpected();
    }

    @Test
    void continuesOnlyTransactionsWhoseSnapshotHasTheShadowTable() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        String query = "SELECT price FROM items WHERE id = 1";
        try (Connection early = table.connectToPrimary();
                Connection late = table.connectToPrimary()) {
            early.setAutoCommit(false);
            late.setAutoCommit(false);
            queryRows(early, query);
            table.startMigration(REWRITE, POSTPONE);
            table.waitUntilAllNodesAreReady();
            queryRows(late, query);
            table.executeSql("UPDATE items SET price = 0 WHERE id = 1");
            table.runControl("complete", "--wait").assertExitCode(0);

            assertThat(queryRows(late, query)).containsExactly(List.of("1.2500"));
            assertSqlError(() -> queryRows(early, query), 1213, "restarting transaction");
        }
    }

    private static long countNodesWithBuildFiles(MigratingTable table) {
        return CLUSTER.getConfig().getGroup(GROUP).nodes().stream()
                .filter(node -> table.hasBuildFiles(node.id()))
                .count();
    }

    private static void assertSqlError(ThrowingCallable action, int expectedCode, String... expectedTexts) {
        assertThatThrownBy(action)
                .hasMessageContainingAll(expectedTexts)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getErrorCode()).isEqualTo(expectedCode));
    }
}
