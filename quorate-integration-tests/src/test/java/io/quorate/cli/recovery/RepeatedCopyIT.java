package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** In a group of five, two snapshots of a damaged node are compared while no intact node answers. */
class RepeatedCopyIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1);

    @Test
    void letsNoSnapshotConfirmAnother() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        TableDamage damage = new TableDamage(cluster);
        table.writeBeyondLogRetention();
        String damagedId = cluster.listReplicas(GROUP).getFirst();
        List<String> otherIds = table.listVoterIds().stream()
                .filter(id -> !id.equals(damagedId))
                .toList();
        List<String> intactIds = otherIds.subList(2, 4);
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(damagedId, "items", 4900, 0);
            waitUntil(damagedId + " is the primary", () -> {
                cluster.runCommand("switchover", GROUP, "--to", damagedId, "--yes");
                return cluster.waitForPrimary(GROUP).equals(damagedId);
            });
            for (String id : otherIds) {
                cluster.runJsonCommand("fault", "delay-apply", id, "10m");
                // A file in place of the directory keeps the node from being a snapshot's source.
                Path directory = new DataDirectory(
                                cluster.getConfig().getNode(id).dataDirectory())
                        .getOutgoingSnapshotDirectory();
                Directories.deleteRecursively(directory);
                Files.createFile(directory);
            }
        });
        for (String id : otherIds.subList(0, 2)) {
            table.eraseNode(id);
            cluster.startProcess(id);
            assertThat(table.waitForFirstRead(id)).hasSize(4900);
        }
        intactIds.forEach(id -> cluster.runJsonCommand("fault", "delay-apply", id, "0s"));

        waitUntil(
                "a check has compared the intact nodes",
                () -> cluster.runCommand("group", "check", GROUP).exitCode() == 1);
        assertThat(cluster.runCommand("events", GROUP).stdout())
                .contains("no majority agrees")
                .doesNotContain("the majority lacks");
        for (String id : intactIds) {
            assertThat(table.waitForFirstRead(id)).hasSize(5000);
        }
    }
}
