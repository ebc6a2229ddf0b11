package io.quorate.node;

import static io.quorate.testing.ClusterFixture.TIMEOUT;
import static io.quorate.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.platform.Directories;
import io.quorate.testing.CommandResult;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directory of each release. Each is from a one-node group that was killed during a backfill. */
class ReleasedDataIT {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/released-data");
    private static final String RELEASE_PROPERTY = "released.data.version";
    private static final int ROW_COUNT = 4000;
    private static final int UPDATED_ID_INTERVAL = 10;
    private static final int DELETED_ID_INTERVAL = 7;

    private PortReservation ports;
    private LocalCluster cluster;
    private NodeConfig node;

    @BeforeEach
    void writeClusterFile(@TempDir Path directory) {
        ports = PortReservation.reservePorts(1);
        ClusterConfig generated =
                new LocalTopology(1, 0, 0, MemoryProfile.SMALL, ports.getLayout()).createConfig(directory);
        node = generated.listNodes().getFirst();
        ClusterFile.write(generated.withGroups(List.of(new GroupConfig(node.group(), List.of(node)))));
        cluster = LocalCluster.open(directory, LaunchOptions.forTemporaryCluster());
    }

    @AfterEach
    void destroyCluster() {
        cluster.destroy();
        ports.close();
    }

    static List<Path> listArchives() throws IOException {
        return Directories.listChildren(ARCHIVE_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void finishesTheMigrationWithEveryRow(Path archive) throws Exception {
        Files.createDirectories(node.dataDirectory().getParent());
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            Directories.copyRecursively(files.getPath("/data"), node.dataDirectory());
        }

        cluster.startProcess(node.id(), TIMEOUT);
        runCommand("node", "trust-disk", node.id());
        waitUntil(
                "the migration is complete",
                () -> hasRows("SELECT id FROM shop.orders FORCE INDEX (by_amount) LIMIT 1"));

        List<String> expectedRows = IntStream.rangeClosed(1, ROW_COUNT)
                .filter(id -> id % DELETED_ID_INTERVAL != 0)
                .mapToObj(id -> "%d|Größe %d|%d.2500".formatted(id, id, id % UPDATED_ID_INTERVAL == 0 ? -id : id))
                .toList();
        for (String access :
                List.of("(PRIMARY) WHERE id > 0", "(name) WHERE name LIKE 'GR%'", "(by_amount) WHERE amount < 9999")) {
            assertThat(executeSql("SELECT CONCAT_WS('|', id, name, amount) FROM shop.orders FORCE INDEX " + access
                            + " ORDER BY id"))
                    .isEqualTo(expectedRows);
        }
        // A build whose files cannot be read logs an error and starts again.
        assertThat(cluster.getProcess(node.id()).getLogFile()).content().doesNotContain(" ERROR ");
    }

    /** Run it once for each release that changes a format, with {@code -Dreleased.data.version=VERSION}. */
    @Test
    @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
    void archivesTheDataOfThisBuild() throws Exception {
        cluster.startAll(TIMEOUT);
        executeSql("CREATE DATABASE shop");
        executeSql("CREATE TABLE shop.orders (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, amount DECIMAL(10,2))");
        executeSql(IntStream.rangeClosed(1, ROW_COUNT)
                .mapToObj("(%1$d, 'Größe %1$d', %1$d.25)"::formatted)
                .collect(Collectors.joining(",", "INSERT INTO shop.orders VALUES ", "")));
        runCommand(
                "migration",
                "start",
                "ALTER TABLE orders MODIFY amount DECIMAL(14,4), ADD KEY by_amount (amount)",
                "--database=shop",
                "--max-rows-per-second=800");
        waitUntil(
                "a segment is sorted",
                () -> Directories.listRecursively(node.dataDirectory()).stream()
                        .anyMatch(path -> path.toString().endsWith(".run")));
        executeSql("UPDATE shop.orders SET amount = -amount WHERE id % " + UPDATED_ID_INTERVAL + " = 0");
        // The restart flushes those changes to the delta, and the next ones stay in the log.
        cluster.stopAll();
        cluster.startAll(TIMEOUT);
        executeSql("DELETE FROM shop.orders WHERE id % " + DELETED_ID_INTERVAL + " = 0");
        assertThat(executeSql("SELECT amount FROM shop.orders WHERE id = 1")).containsExactly("1.25");
        cluster.getProcess(node.id()).kill();

        Path archive = ARCHIVE_DIRECTORY.resolve(System.getProperty(RELEASE_PROPERTY) + ".zip");
        try (FileSystem files = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            Directories.copyRecursively(node.dataDirectory(), files.getPath("/data"));
        }
    }

    private void runCommand(String... arguments) {
        CommandResult.runCommand(Stream.concat(
                                Stream.of(arguments),
                                Stream.of("--cluster=" + cluster.getConfig().file()))
                        .toArray(String[]::new))
                .assertExitCode(0);
    }

    private boolean hasRows(String query) {
        try {
            return !executeSql(query).isEmpty();
        } catch (SQLException e) {
            return false;
        }
    }

    /** Returns the first column of the result, if there is one. */
    private List<String> executeSql(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:mysql://" + node.sqlAddress() + "/",
                        Credentials.ADMIN_USER,
                        cluster.getCredentials().adminPassword());
                Statement statement = connection.createStatement()) {
            List<String> values = new ArrayList<>();
            for (ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
                    rows != null && rows.next(); ) {
                values.add(rows.getString(1));
            }
            return values;
        }
    }
}
