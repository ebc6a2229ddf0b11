package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.TIMEOUT;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs every operation that links or moves table files, with {@code tables/} or {@code log/} on another file system. */
class DirectoryLayoutIT {
    private static final List<String> TABLE_FILE_DIRECTORIES =
            List.of("migrations", "snapshot-outgoing", "snapshot-incoming", "archive-outgoing", "quarantine");

    static final class MemoryDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "quorate-test-");
        }
    }

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(3).withoutAutomaticStart();

    @TempDir(factory = MemoryDirectoryFactory.class)
    private Path otherVolume;

    @TempDir
    private Path outputDirectory;

    @ParameterizedTest
    @ValueSource(strings = {"tables", "log"})
    void buildsRepairsBacksUpAndArchives(String linkedName) throws Exception {
        for (NodeConfig node : cluster.getConfig().listNodes()) {
            Files.createSymbolicLink(
                    Files.createDirectories(node.dataDirectory()).resolve(linkedName),
                    Files.createDirectory(otherVolume.resolve(node.id())));
        }
        cluster.getCluster().startAll(TIMEOUT);
        RecoveryFixture table = new RecoveryFixture(cluster);
        TableDamage damage = new TableDamage(cluster);
        // A restart writes table files, which a build links.
        cluster.listReplicas(GROUP).forEach(damage::restartNode);

        cluster.executeSql(GROUP, "ALTER TABLE shop.items MODIFY id BIGINT, ADD KEY (label, id), ALGORITHM=COPY");
        String damagedNode = cluster.listReplicas(GROUP).getFirst();
        damage.truncateIndexes(damagedNode, "items", 100, 0, 1, 2);
        waitUntil("the node is repaired from a snapshot", () -> {
            boolean isConsistent = cluster.runCommand("group", "check", GROUP).exitCode() == 0;
            return isConsistent && table.waitForFirstRead(damagedNode).size() == 5000;
        });
        cluster.runJsonCommand(
                "backup", "create", GROUP, outputDirectory.resolve("backup").toString());
        cluster.runJsonCommand("archive", "enable", GROUP, "--to=" + outputDirectory.resolve("archive"), "--wait");

        table.assertCompleteOnEveryMember();
        boolean hasTablesVolume = linkedName.equals("tables");
        Path dataDirectory = cluster.getConfig().getNode(damagedNode).dataDirectory();
        assertThat(Directories.listChildren(
                        dataDirectory.resolve(hasTablesVolume ? "tables/quarantine" : "quarantine")))
                .singleElement()
                .matches(copy -> copy.toFile().getName().startsWith("tables-"));
        for (NodeConfig node : cluster.getConfig().listNodes()) {
            Path otherParent = hasTablesVolume ? node.dataDirectory() : otherVolume.resolve(node.id());
            assertThat(TABLE_FILE_DIRECTORIES).noneMatch(name -> Files.exists(otherParent.resolve(name)));
        }
        cluster.getCluster().stopAll();
    }
}
