package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An empty node installs the snapshot of a node that has silently lost rows. */
class SnapshotComparisonIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void servesNoReadFromTheSnapshotOfADamagedNode() throws Exception {
        RecoveryFixture table = new RecoveryFixture(CLUSTER);
        TableDamage damage = new TableDamage(CLUSTER);
        table.writeBeyondLogRetention();
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        String source = replicas.get(0);
        String receiver = replicas.get(1);
        List<Path> obstacles = table.listVoterIds().stream()
                .filter(node -> !node.equals(source) && !node.equals(receiver))
                .map(node -> new DataDirectory(getDataDirectory(node)).getOutgoingSnapshotDirectory())
                .toList();
        // A file in place of the directory keeps an intact node from serving a snapshot.
        for (Path path : obstacles) {
            Directories.deleteRecursively(path);
            Files.createFile(path);
        }

        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(source, "items", 4900, 0);
            table.eraseNode(receiver);
            CLUSTER.startProcess(receiver);
            Polling.waitUntil(
                    "the snapshot is being installed",
                    () -> Files.exists(getDataDirectory(receiver).resolve("unconfirmed-snapshot")));
            for (Path path : obstacles) {
                Files.delete(path);
                Files.createDirectory(path);
            }

            assertThat(table.waitForFirstRead(receiver)).hasSize(5000);
        });

        assertThat(CLUSTER.runCommand("events", GROUP).stdout())
                .contains("data differs from the majority: nodes=%s,%s".formatted(source, receiver));
    }

    private static Path getDataDirectory(String node) {
        return CLUSTER.getConfig().getNode(node).dataDirectory();
    }
}
