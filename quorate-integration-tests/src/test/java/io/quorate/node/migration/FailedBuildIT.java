package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Makes the builds of some nodes fail, by replacing the directory for their files with a regular file. */
class FailedBuildIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String CHANGE = "MODIFY quantity VARCHAR(12)";

    @Test
    void rollsBackIfAMajorityFailsAndOtherwiseReplacesTheFailedPrimaryAndSendsItASnapshot() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, CHANGE);
        String primary = CLUSTER.waitForPrimary(GROUP);
        List<String> replicas = CLUSTER.listReplicas(GROUP).subList(0, 2);
        for (String node : List.of(primary, replicas.get(0), replicas.get(1))) {
            // The files of the reference table's migration are deleted in the background.
            Polling.waitUntil(node + " has no build files", () -> !table.hasBuildFiles(node));
            Files.delete(table.getBuildDirectory(node));
            Files.createFile(table.getBuildDirectory(node));
        }
        table.startMigration(CHANGE);
        assertThat(table.waitForState(State.ROLLED_BACK).error()).contains("no majority can build", primary);

        for (String node : replicas) {
            Files.delete(table.getBuildDirectory(node));
        }
        table.runControl("retry");
        table.waitForState(State.COMPLETED);
        table.writeRandomRows();

        assertThat(CLUSTER.waitForPrimary(GROUP)).isNotEqualTo(primary);
        table.assertEqualsExpected();
        table.waitForSnapshotInstallation(primary);
    }
}
