package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A migration from the command line loses no information without {@code --accept-data-loss}. */
class DataLossIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String ROUNDING = "MODIFY price DECIMAL(8,1) NOT NULL";
    private static final String ACCEPT = "--accept-data-loss";

    @Test
    void rollsBackAtAValueWrittenDuringTheBuildUntilTheLossIsAccepted() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, ROUNDING);
        assertThat(table.runStart(ROUNDING, "--dry-run").assertExitCode(1).stdout())
                .contains("would become", ACCEPT);
        assertThat(table.runStart(ROUNDING, "--dry-run", ACCEPT)
                        .assertExitCode(0)
                        .stdout())
                .contains("would become");
        table.executeOnBothTables("UPDATE items SET price = id");
        table.startMigration(ROUNDING, "--postpone-cut-over", "--wait");

        table.executeOnBothTables("UPDATE items SET price = 9.99 WHERE id = 7");

        assertThat(table.waitForState(State.ROLLED_BACK).error()).contains("1265", "'9.99' would become '10.0'");
        table.runControl("retry", "--wait").assertExitCode(1);
        table.runControl("retry", ACCEPT, "--wait").assertExitCode(0);
        table.runControl("complete", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
    }

    @Test
    void keepsThePolicyOfAQueuedMigrationAcrossAFailover() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration("FORCE", "--postpone-cut-over");
        table.runStart(ROUNDING, "--id=queued").assertExitCode(0);

        table.failOver();
        table.runControl("complete", "--wait").assertExitCode(0);

        assertThat(table.waitForState("queued", State.ROLLED_BACK).error()).contains("would become");
        table.assertEqualsExpected();
    }

    @Test
    void blocksTheRevertOfAnAddedColumnWhileARowHasAValue() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER);
        String revertId = table.getId() + "-revert";
        table.startMigration("ADD priority INT NOT NULL DEFAULT 5", "--on-conflict=wait", "--wait");
        table.executeSql("UPDATE items SET priority = 1 WHERE id = 7");
        assertThat(table.runControl("revert", "--dry-run").assertExitCode(1).stdout())
                .contains("'1' would be dropped");
        assertThat(table.runControl("revert", "--dry-run", ACCEPT)
                        .assertExitCode(0)
                        .stdout())
                .contains("metadata");
        table.runControl("revert", "--postpone-cut-over").assertExitCode(0);
        assertThat(table.waitForState(revertId, State.BLOCKED).conflicts().toString())
                .contains("primary key 7");

        table.executeSql("UPDATE items SET priority = 2 WHERE id = 8", "UPDATE items SET priority = 5 WHERE id = 7");
        Polling.waitUntil(
                "the later value is a conflict",
                () -> table.showMigration(revertId).conflicts().toString().contains("primary key 8"));
        table.executeSql("UPDATE items SET priority = 5");
        table.writeRandomRows();
        CLUSTER.runCommand("migration", "complete", revertId, "--wait").assertExitCode(0);

        table.assertEqualsExpected();
    }
}
