package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.cluster.NodeConfig;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.SpaceReserve;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import io.quorate.testing.Polling;
import java.io.File;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program takes all space on the disk of the tables. */
class ExhaustedDiskIT {
    private static final String GROUP = "g1";
    private static final int ROW_BYTES = 1_000_000;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(1);

    @ParameterizedTest(name = "restart on the full disk: {0}")
    @ValueSource(booleans = {false, true})
    void dropFreesSpaceAfterAnotherProgramHasFilledTheDisk(boolean restarts, @TempDir Path directory) throws Exception {
        NodeConfig node = cluster.getConfig().listNodes().getFirst();
        Path tables = new DataDirectory(node.dataDirectory()).getTablesDirectory();
        DiskFaultInjector injector = new DiskFaultInjector(cluster.getProcess(node.id()), tables, directory);
        cluster.waitUntilHealthy(GROUP);
        // The last row stays in the memtable.
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.kept (id INT PRIMARY KEY)",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)",
                "INSERT INTO shop.items VALUES (1, REPEAT('x', %d))".formatted(6 * ROW_BYTES),
                "INSERT INTO shop.kept VALUES (1)");
        Polling.waitUntil(
                "the row is flushed and space is reserved",
                () -> hasFileOfRow(tables)
                        && tables.resolve(SpaceReserve.FILE_NAME).toFile().length() > 0);
        cluster.executeSql(GROUP, "INSERT INTO shop.items VALUES (2, REPEAT('x', %d))".formatted(2 * ROW_BYTES));
        Path otherFile = tables.resolve("other-program");
        try (RandomAccessFile file = new RandomAccessFile(otherFile.toFile(), "rw")) {
            file.setLength(1 << 30);
        }
        injector.setCapacity(
                AbsenceIT.listFiles(tables.toFile()).mapToLong(File::length).sum());
        if (restarts) {
            var _ = new DiskFaultInjector(cluster.getProcess(node.id()), tables, directory);
            cluster.waitUntilHealthy(GROUP);
        }

        cluster.executeSql(GROUP, "DROP TABLE shop.items");

        Polling.waitUntil("the files of the table are deleted", () -> !hasFileOfRow(tables));
        cluster.executeSql(GROUP, "TRUNCATE shop.kept");
        Files.delete(otherFile);
        Polling.waitUntil("the node accepts rows again", () -> {
            try {
                cluster.executeSql(GROUP, "INSERT INTO shop.kept VALUES (1)");
                return true;
            } catch (SQLException e) {
                assertThat(e.getErrorCode()).isEqualTo(1021);
                return false;
            }
        });
    }

    /** The other program also takes whatever the node frees, at once. */
    @Test
    void dropFreesSpaceOnADiskWithoutAFreeByte(@TempDir Path directory) throws Exception {
        NodeConfig node = cluster.getConfig().listNodes().getFirst();
        Path tables = new DataDirectory(node.dataDirectory()).getTablesDirectory();
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)",
                "INSERT INTO shop.items VALUES (1, REPEAT('x', %d))".formatted(ROW_BYTES));
        // A stop flushes the tables.
        cluster.getProcess(node.id()).stop();
        cluster.startProcess(node.id());
        DiskFaultInjector injector = new DiskFaultInjector(cluster.getProcess(node.id()), tables, directory);
        cluster.waitUntilHealthy(GROUP);
        assertThat(hasFileOfRow(tables)).isTrue();
        injector.setCapacity(1);

        try {
            cluster.executeSql(GROUP, "DROP TABLE shop.items");
        } catch (SQLException e) {
            // Apply may already wait for space.
            assertThat(e.getErrorCode()).isIn(0, 1180, 1290);
        }

        boolean isFreed =
                Deadline.after(Duration.ofSeconds(5)).waitUntil(() -> !hasFileOfRow(tables), Duration.ofMillis(100));
        ExpectedFailure.assertStillFails(
                "bug-drop-on-exhausted-disk", () -> assertThat(isFreed).isTrue());
    }

    private static boolean hasFileOfRow(Path tables) {
        return AbsenceIT.listFiles(tables.toFile())
                .anyMatch(file -> file.getName().endsWith(".sst") && file.length() > ROW_BYTES);
    }
}
