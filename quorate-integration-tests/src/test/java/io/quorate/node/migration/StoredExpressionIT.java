package io.quorate.node.migration;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Adds, changes and reverts generated columns and CHECK constraints on real processes, under writes and failovers. */
class StoredExpressionIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String POSTPONE = "--postpone-cut-over";
    private static final String ADD_TOTAL = "ADD total DECIMAL(12,2) AS (price * quantity) STORED";

    @Test
    void computesCopiedAndConcurrentRowsOnEveryNode(@TempDir Path directory) throws SQLException {
        String change = ADD_TOTAL
                + ", ADD label VARCHAR(40) AS (CONCAT(channel, '/', code)) UNIQUE, ADD KEY (total), ADD CHECK (total >= 0)";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, POSTPONE);
        table.writeRandomRows();
        table.waitForState(State.READY);
        table.failOver();
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);
        table.writeRandomRows();
        table.assertEqualsExpected();

        String backup = directory.resolve("backup").toString();
        CLUSTER.runCommand("group", "check", MigratingTable.GROUP).assertExitCode(0);
        CLUSTER.runCommand("backup", "create", MigratingTable.GROUP, backup).assertExitCode(0);
        CommandResult.runCommand("backup", "verify", backup).assertExitCode(0);
    }

    @Test
    void blocksConstraintUntilCopiedAndConcurrentViolationsAreRepaired() throws SQLException {
        String change = "ADD CHECK (quantity >= 0), ALGORITHM=COPY";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.executeSql("UPDATE items SET quantity = -1 WHERE id = 7");
        assertThat(table.runStart(change, "--dry-run").assertExitCode(1).stdout())
                .contains("'items_chk_1' is violated", "primary key 7");

        table.startMigration(change, POSTPONE, "--on-conflict=wait");
        assertThat(table.waitForState(State.BLOCKED).conflicts().toString()).contains("primary key 7");
        table.executeOnBothTables("UPDATE items SET quantity = NULL WHERE id = 7");
        table.waitForState(State.READY);
        table.executeSql("UPDATE items SET quantity = -1 WHERE id = 8");
        assertThat(table.waitForState(State.BLOCKED).conflicts().toString()).contains("primary key 8");
        table.executeOnBothTables("DELETE FROM items WHERE id = 8");
        table.waitForState(State.READY);
        table.runControl("complete", "--wait").assertExitCode(0);

        assertSqlError(3819, () -> table.executeSql("UPDATE items SET quantity = -1 WHERE id = 9"));
        table.assertEqualsExpected();

        table.runControl("revert", "--no-postpone-cut-over", "--wait").assertExitCode(0);
        table.executeSql("UPDATE items SET quantity = -1 WHERE id = 9");
    }

    @Test
    void revertsDropOfGeneratedColumnByComputingIt() throws SQLException {
        String addition = ADD_TOTAL + ", ADD KEY (total)";
        MigratingTable table = new MigratingTable(CLUSTER, addition);
        table.executeSql("ALTER TABLE items " + addition);
        table.startMigration("DROP total", "--wait");
        table.writeRandomRows();

        table.runControl("revert", "--wait").assertExitCode(0);

        table.assertEqualsExpected();
    }

    @Test
    void revertsNeitherOverAssignedValuesNorToReplacedOnes() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.executeSql("ALTER TABLE items " + ADD_TOTAL);
        table.startMigration("MODIFY total DECIMAL(12,2)", "--wait");
        table.executeSql("UPDATE items SET total = -5 WHERE id = 7");

        table.runControl("revert");
        assertThat(table.waitForState(table.getId() + "-revert", State.ROLLED_BACK)
                        .error())
                .contains("'-5.00' would become");

        String replacement = ADD_TOTAL.replace("ADD", "MODIFY");
        assertThat(table.runStart(replacement, "--dry-run").stdout()).contains("'-5.00' would become");
        table.runStart(replacement, "--id=replacement", "--accept-data-loss", "--wait")
                .assertExitCode(0);
        assertThat(CLUSTER.runCommand("migration", "revert", "replacement")
                        .assertExitCode(3)
                        .stderr())
                .contains("column 'total' were replaced");
    }
}
