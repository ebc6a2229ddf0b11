package io.quorate.node;

import static io.quorate.testing.Polling.TIMEOUT;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.binlog.EventReader;
import io.quorate.platform.Directories;
import io.quorate.testing.BillingSample;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SqlAssertions;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directory of each release. Each is from a one-node group that was killed during a backfill. */
class ReleasedDataIT {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/released-data");
    private static final Path BACKUP_ARCHIVE_DIRECTORY = Path.of("src/test/resources/released-backups");
    private static final String RELEASE_PROPERTY = "released.data.version";
    private static final String GROUP = "g1";
    private static final String NODE = "g1-n1";
    private static final int ROW_COUNT = 4000;
    private static final int UPDATED_ID_INTERVAL = 10;
    private static final int DELETED_ID_INTERVAL = 7;

    /** The maximum, so that the node keeps the binary log of an old archive. */
    private static final int BINLOG_RETENTION_HOURS = 99_999;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1)
            .withNodesPerGroup(1)
            .withBinlogRetentionHours(BINLOG_RETENTION_HOURS)
            .withoutAutomaticStart();

    static List<Path> listArchives() throws IOException {
        return Directories.listChildren(ARCHIVE_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void finishesTheMigrationWithEveryRow(Path archive) throws Exception {
        Files.createDirectories(getDataDirectory().getParent());
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            Directories.copyRecursively(files.getPath("/data"), getDataDirectory());
        }

        cluster.startProcess(NODE);
        cluster.runJsonCommand("node", "trust-disk", NODE);
        waitUntil(
                "the migration is complete",
                () -> hasRows("SELECT id FROM shop.orders FORCE INDEX (by_amount) LIMIT 1"));

        List<String> expectedRows = IntStream.rangeClosed(1, ROW_COUNT)
                .filter(id -> id % DELETED_ID_INTERVAL != 0)
                .mapToObj(id -> "%d|Größe %d|%d.2500".formatted(id, id, id % UPDATED_ID_INTERVAL == 0 ? -id : id))
                .toList();
        for (String access :
                List.of("(PRIMARY) WHERE id > 0", "(name) WHERE name LIKE 'GR%'", "(by_amount) WHERE amount < 9999")) {
            assertThat(queryColumn("SELECT CONCAT_WS('|', id, name, amount) FROM shop.orders FORCE INDEX " + access
                            + " ORDER BY id"))
                    .isEqualTo(expectedRows);
        }
        if (BillingSample.isInArchive(archive.toFile().getName().replace(".zip", ""))) {
            try (Connection connection = cluster.connectToNode(NODE);
                    EventReader reader = new EventReader(
                            cluster, cluster.getConfig().getNode(NODE).sqlAddress())) {
                BillingSample.verifyTables(connection);
                assertThat(reader.requestGtids("", true).readTransactions())
                        .anyMatch(event -> event.containsText(BillingSample.DROPPED_VALUE));
            }
        }
        // A build whose files cannot be read logs an error and starts again.
        assertThat(cluster.getProcess(NODE).getLogFile()).content().doesNotContain(" ERROR ");
    }

    /** Run it once for each release that changes a format, with {@code -Dreleased.data.version=VERSION}. */
    @Test
    @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
    void archivesTheDataOfThisBuild() throws Exception {
        cluster.getCluster().startAll(TIMEOUT);
        createBillingTables();
        cluster.executeSql(GROUP, "CREATE DATABASE shop");
        cluster.executeSql(
                GROUP, "CREATE TABLE shop.orders (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, amount DECIMAL(10,2))");
        cluster.executeSql(
                GROUP,
                IntStream.rangeClosed(1, ROW_COUNT)
                        .mapToObj("(%1$d, 'Größe %1$d', %1$d.25)"::formatted)
                        .collect(Collectors.joining(",", "INSERT INTO shop.orders VALUES ", "")));
        cluster.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE orders MODIFY amount DECIMAL(14,4), ADD KEY by_amount (amount)",
                "--database=shop",
                "--max-rows-per-second=800");
        waitUntil(
                "a segment is sorted",
                () -> Directories.listRecursively(getDataDirectory()).stream()
                        .anyMatch(path -> path.toString().endsWith(".run")));
        cluster.executeSql(GROUP, "UPDATE shop.orders SET amount = -amount WHERE id % " + UPDATED_ID_INTERVAL + " = 0");
        // The restart flushes those changes to the delta, and the next ones stay in the log.
        cluster.getCluster().stopAll();
        cluster.getCluster().startAll(TIMEOUT);
        cluster.executeSql(GROUP, "DELETE FROM shop.orders WHERE id % " + DELETED_ID_INTERVAL + " = 0");
        assertThat(queryColumn("SELECT amount FROM shop.orders WHERE id = 1")).containsExactly("1.25");
        cluster.getProcess(NODE).kill();
        // The archive is opened in a cluster with another id.
        Directories.listRecursively(getDataDirectory()).stream()
                .filter(path -> path.toFile().getName().startsWith("storage-id-"))
                .forEach(Directories::deleteRecursively);

        writeArchive(getDataDirectory(), ARCHIVE_DIRECTORY, "/data");
    }

    /** {@code BackupIT} restores the result. Run it like {@link #archivesTheDataOfThisBuild}. */
    @Test
    @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
    void archivesABackupOfThisBuild(@TempDir Path backup) throws Exception {
        cluster.getCluster().startAll(TIMEOUT);
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, label VARCHAR(64), KEY by_label (label))",
                "INSERT INTO shop.items VALUES (1, 'oak'), (2, 'elm'), (3, NULL)");
        createBillingTables();
        cluster.runJsonCommand("backup", "create", GROUP, backup.toString());

        writeArchive(backup, BACKUP_ARCHIVE_DIRECTORY, "/backup");
    }

    private void createBillingTables() throws SQLException {
        try (Connection connection = cluster.connectToPrimary(GROUP)) {
            BillingSample.createTables(connection);
        }
    }

    private static void writeArchive(Path source, Path archiveDirectory, String archivedPath) throws IOException {
        Path archive = archiveDirectory.resolve(System.getProperty(RELEASE_PROPERTY) + ".zip");
        Files.deleteIfExists(archive);
        try (FileSystem files = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            Directories.copyRecursively(source, files.getPath(archivedPath));
        }
    }

    private Path getDataDirectory() {
        return cluster.getConfig().getNode(NODE).dataDirectory();
    }

    private boolean hasRows(String query) {
        try {
            return !queryColumn(query).isEmpty();
        } catch (SQLException e) {
            return false;
        }
    }

    private List<String> queryColumn(String sql) throws SQLException {
        try (Connection connection = cluster.connectToNode(NODE)) {
            return SqlAssertions.queryColumn(connection, sql);
        }
    }
}
