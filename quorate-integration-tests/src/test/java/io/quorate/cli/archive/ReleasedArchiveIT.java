package io.quorate.cli.archive;

import static io.quorate.testing.Polling.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Directories;
import io.quorate.testing.BillingSample;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores the archive of each release. Each has a base backup, and a log with DDL, a rewrite and writes. */
class ReleasedArchiveIT {
    private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/released-archives");
    private static final String RELEASE_PROPERTY = "released.data.version";
    private static final String GROUP = ArchiveFixture.GROUP;
    private static final String NODE = "g1-n1";
    private static final String ARCHIVE_DIRECTORY = "archive";
    private static final String KEY_FILE = "archive-key";

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(1).withoutAutomaticStart();

    @TempDir
    private Path directory;

    static List<Path> listSamples() throws IOException {
        return Directories.listChildren(SAMPLE_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void restoresTheGroupAndAnEarlierTable(Path sample) throws Exception {
        Path copy = directory.resolve("sample");
        try (FileSystem files = FileSystems.newFileSystem(sample)) {
            Directories.copyRecursively(files.getPath("/sample"), copy);
        }
        ArchiveFixture archive = new ArchiveFixture(
                cluster, "--from=" + copy.resolve(ARCHIVE_DIRECTORY), "--key-file=" + copy.resolve(KEY_FILE));

        archive.runCommand("restore", "--until=latest", "--to=" + NODE, "--allow-other-group")
                .assertExitCode(0);
        cluster.startProcess(NODE);

        assertThat(archive.readTable("shop.items"))
                .containsExactly("id INT", "label VARCHAR", "1|oak", "3|null", "4|ash");
        try (Connection connection = cluster.connectToPrimary(GROUP)) {
            BillingSample.verifyTables(connection);
        }
        String index =
                archive.findChange("shop.dropped", "DROP TABLE").path("index").asString();
        assertThat(archive.readTable(archive.restoreTable("shop.dropped", "--before-index=" + index)))
                .containsExactly("id INT", "7");
    }

    /** Run it once for each release that changes a format, with {@code -Dreleased.data.version=VERSION}. */
    @Test
    @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
    void archivesAHistoryOfThisBuild() throws Exception {
        cluster.getCluster().startAll(TIMEOUT);
        ArchiveFixture archive = new ArchiveFixture(cluster);
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, label CHAR(3))",
                "INSERT INTO shop.items VALUES (1, 'oak'), (2, 'elm'), (3, NULL)");
        archive.runCommand("enable", "--to=" + directory.resolve(ARCHIVE_DIRECTORY), "--wait")
                .assertExitCode(0);
        try (Connection connection = cluster.connectToPrimary(GROUP)) {
            BillingSample.createTables(connection);
        }
        cluster.executeSql(
                GROUP,
                "ALTER TABLE shop.items MODIFY label VARCHAR(64), ADD KEY (label), ALGORITHM=COPY",
                "DELETE FROM shop.items WHERE id = 2",
                "INSERT INTO shop.items VALUES (4, 'ash')",
                "CREATE TABLE shop.dropped (id INT PRIMARY KEY)",
                "INSERT INTO shop.dropped VALUES (7)",
                "DROP TABLE shop.dropped");
        // The command waits until the log is archived.
        archive.findChange("shop.dropped", "DROP TABLE");
        cluster.getCluster().stopAll();
        Files.copy(cluster.getConfig().credentialsDirectory().resolve(KEY_FILE), directory.resolve(KEY_FILE));

        Path sample = Files.createDirectories(SAMPLE_DIRECTORY).resolve(System.getProperty(RELEASE_PROPERTY) + ".zip");
        Files.deleteIfExists(sample);
        try (FileSystem files = FileSystems.newFileSystem(sample, Map.of("create", true))) {
            Directories.copyRecursively(directory, files.getPath("/sample"));
        }
    }
}
