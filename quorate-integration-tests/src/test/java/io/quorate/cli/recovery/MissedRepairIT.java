package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A node returns with a disk from before a {@code group repair}, whose log entries count its name as compared. */
class MissedRepairIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(3);

    @Test
    void servesNoRejectedRowsFromAnOldDisk(@TempDir Path directory) throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        TableDamage damage = new TableDamage(cluster);
        String source = cluster.waitForPrimary(GROUP);
        List<String> replicas = cluster.listReplicas(GROUP);
        String returningId = replicas.getFirst();
        Path dataDirectory = cluster.getConfig().getNode(returningId).dataDirectory();
        Path oldDisk = directory.resolve("old-disk");
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(returningId, "items", 4900, 0);
            cluster.getProcess(returningId).stop();
            Directories.copyRecursively(dataDirectory, oldDisk);
            cluster.startProcess(returningId);
            cluster.waitUntilHealthy(GROUP);
            cluster.runJsonCommand("group", "repair", GROUP, "--from", source, "--yes");
        });
        waitUntil(
                "the repair has ended",
                () -> cluster.readGroup(GROUP)
                        .findPrimaryStatus()
                        .filter(status -> !status.alerts().toString().contains("repair"))
                        .isPresent());
        table.assertCompleteOnEveryMember();

        damage.runWithoutBackgroundCheck(() -> {
            table.eraseNode(returningId);
            Directories.copyRecursively(oldDisk, dataDirectory);
            cluster.startProcess(returningId);

            assertThat(table.waitForFirstRead(returningId)).hasSize(5000);
        });
        for (String id : List.of(source, replicas.getLast())) {
            assertThat(Files.readString(cluster.getProcess(id).getLogFile())).doesNotContain("missed a group repair");
        }
    }
}
