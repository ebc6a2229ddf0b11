package io.quorate.node.migration;

import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** ALTER TABLE beside table locks and renames. */
class AlterLockIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @Test
    void altersTableThatHasTheNameAfterLockWait() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        try (Connection holder = table.connectToPrimary();
                Connection other = table.connectToPrimary()) {
            executeSql(holder, "LOCK TABLES items WRITE, expected WRITE");
            FutureTask<Boolean> alter = startStatement(other, "ALTER TABLE items DROP COLUMN zip");
            String query = "SELECT ID FROM information_schema.PROCESSLIST WHERE STATE LIKE 'Waiting for table%'";
            waitUntil("ALTER TABLE waits", () -> !queryColumn(holder, query).isEmpty());

            executeSql(holder, "RENAME TABLE items TO archive, expected TO items", "UNLOCK TABLES");

            waitForSuccess(alter);
            assertThat(queryColumn(holder, "SHOW COLUMNS FROM archive")).contains("zip");
            assertThat(queryColumn(holder, "SHOW COLUMNS FROM items")).doesNotContain("zip");
        }
    }

    @Test
    void rollsBackMigrationWhoseTableWasRenamedWhileItWasQueued() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        String queuedId = table.getId() + "-queued";
        table.startMigration("ADD extra INT, RENAME TO archive", "--postpone-cut-over");
        table.runStart("DROP COLUMN zip", "--id=" + queuedId).assertExitCode(0);

        table.runControl("complete", "--wait").assertExitCode(0);

        waitUntil(
                "the queued migration has ended",
                () -> table.showMigration(queuedId).state().isFinished());
        assertThat(table.showMigration(queuedId).state()).isEqualTo(State.ROLLED_BACK);
        assertThat(table.showMigration(queuedId).error()).contains("1146", "was renamed to");
    }

    @Test
    void runsEarlierMigrationAndNumberingForHolderOfWriteLock() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration("DROP COLUMN zip", "--postpone-cut-over");
        try (Connection holder = table.connectToPrimary()) {
            executeSql(holder, "LOCK TABLES items WRITE");
            table.runControl("complete").assertExitCode(0);

            waitForSuccess(startStatement(holder, "ALTER TABLE items ADD number INT AUTO_INCREMENT UNIQUE"));

            assertThat(queryColumn(holder, "SHOW COLUMNS FROM items")).doesNotContain("zip");
            assertThat(queryColumn(holder, "SELECT MAX(number) FROM items"))
                    .containsExactly(String.valueOf(MigratingTable.ROW_COUNT));
        }
    }

    @Test
    void cancelsMetadataChangeThatWaitsForTableLock() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        try (Connection holder = table.connectToPrimary()) {
            executeSql(holder, "LOCK TABLES items WRITE");
            table.startMigration("DROP COLUMN zip");

            table.runControl("cancel").assertExitCode(0);

            executeSql(holder, "UNLOCK TABLES");
            table.waitForState(State.ROLLED_BACK);
            assertThat(queryColumn(holder, "SHOW COLUMNS FROM items")).contains("zip");
        }
    }

    @Test
    void holdsMigrationOfChildWhileHolderAltersParent() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeSql("ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES expected (id)");
        try (Connection holder = table.connectToPrimary()) {
            executeSql(holder, "LOCK TABLES expected WRITE, items READ");
            table.startMigration("DROP COLUMN zip");

            waitForSuccess(startStatement(holder, "ALTER TABLE expected ADD KEY (price)"));

            assertThat(queryColumn(holder, "SHOW COLUMNS FROM items")).contains("zip");
            executeSql(holder, "UNLOCK TABLES");
            table.waitForState(State.COMPLETED);
        }
    }

    @Test
    void runsMigrationOfChildForWhichHolderWaits() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeSql(
                "CREATE TABLE codes (code VARCHAR(20) PRIMARY KEY)",
                "INSERT INTO codes SELECT code FROM items",
                "ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES expected (id)");
        try (Connection holder = table.connectToPrimary()) {
            executeSql(holder, "LOCK TABLES expected WRITE, codes READ");
            table.startMigration("ADD FOREIGN KEY (code) REFERENCES codes (code)");

            waitForSuccess(startStatement(holder, "ALTER TABLE expected RENAME COLUMN id TO expected_id"));

            table.waitForState(State.COMPLETED);
            assertThat(queryColumn(holder, "SHOW COLUMNS FROM expected")).contains("expected_id");
        }
    }

    private static FutureTask<Boolean> startStatement(Connection connection, String sql) {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            executeSql(connection, sql);
            return true;
        });
        Thread.ofVirtual().start(task);
        return task;
    }

    private static void waitForSuccess(FutureTask<Boolean> statement) throws Exception {
        statement.get(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
}
