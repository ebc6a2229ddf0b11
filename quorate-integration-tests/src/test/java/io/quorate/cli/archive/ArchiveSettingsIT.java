package io.quorate.cli.archive;

import static io.quorate.cli.archive.ArchiveFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Enables an archive at a location that already has a history. */
class ArchiveSettingsIT {
    @TempDir
    Path location;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(1);

    private final ArchiveFixture archive = new ArchiveFixture(cluster);

    private ArchiveApi.Status enableArchive(String... options) {
        archive.runCommand(
                        "enable",
                        Stream.concat(Stream.of("--to=" + location, "--wait"), Stream.of(options))
                                .toArray(String[]::new))
                .assertExitCode(0);
        return cluster.getCluster()
                .getClient()
                .callPrimary(cluster.getConfig().getGroup(GROUP), ArchiveApi.STATUS, Empty.INSTANCE, Polling.TIMEOUT);
    }

    private void createTable(int id) throws SQLException {
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY)",
                "INSERT INTO shop.items VALUES (" + id + ")");
    }

    @Test
    void keepsTheSettingsOfOmittedOptions() {
        assertThat(enableArchive().retention()).isEqualTo(Duration.ofDays(7));
        archive.runCommand("disable").assertExitCode(0);
        assertThat(enableArchive().retention()).isEqualTo(Duration.ofDays(7));

        enableArchive("--retention=30d");
        assertThat(enableArchive("--backup-interval=1h").retention()).isEqualTo(Duration.ofDays(30));
        assertThat(enableArchive().backupInterval()).isEqualTo(Duration.ofHours(1));

        archive.runCommand("disable").assertExitCode(0);
        assertThat(enableArchive().retention()).isEqualTo(Duration.ofDays(30).plusHours(1));
        archive.runCommand("disable").assertExitCode(0);
        assertThat(enableArchive("--retention=7d").retention()).isEqualTo(Duration.ofDays(7));
    }

    @Test
    void restoresFromAnEarlierGroupWithTheSameNameOnlyByGroupId() throws SQLException {
        createTable(1);
        String earlierId = enableArchive().groupId();
        String point = "--until=" + Instant.now();
        archive.restoreTable("shop.items", point);
        NodeConfig node = cluster.getConfig().getGroup(GROUP).nodes().getFirst();
        cluster.getProcess(node.id()).kill();
        Directories.deleteRecursively(node.dataDirectory());
        cluster.startProcess(node.id());
        cluster.runCommand("group", "create", GROUP).assertExitCode(0);
        createTable(2);
        enableArchive();

        assertThat(archive.runCommand("restore", point, "--table=shop.items", "--as=shop.earlier")
                        .assertExitCode(3)
                        .stderr())
                .contains("only group_id=" + earlierId);
        archive.runCommand("restore", point, "--table=shop.items", "--as=shop.earlier", "--group-id=" + earlierId)
                .assertExitCode(0);
        assertThat(archive.readTable("shop.earlier")).containsExactly("id INT", "1");

        cluster.getProcess(node.id()).kill();
        Directories.deleteRecursively(node.dataDirectory());
        assertThat(archive.runCommand("restore", point, "--to=" + node.id(), "--single-copy")
                        .assertExitCode(3)
                        .stderr())
                .contains("only group_id=" + earlierId);
    }
}
