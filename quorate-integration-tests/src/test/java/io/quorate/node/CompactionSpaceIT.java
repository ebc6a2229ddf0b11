package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.testing.ClusterFixture;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Compacts a table that takes over half of its disk, while a scan keeps the table's earlier files. */
class CompactionSpaceIT {
    private static final String GROUP = "g1";
    private static final long CAPACITY_BYTES = 160L << 20;
    private static final int ROW_BYTES = 200_000;
    private static final int ROW_COUNT = 420;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @Test
    void leavesSpaceForTheLogWhileAScanKeepsCompactedFiles(@TempDir Path directory) throws Exception {
        NodeConfig node = CLUSTER.getConfig().listNodes().getFirst();
        DiskFaultInjector.setCapacity(directory, CAPACITY_BYTES);
        var _ = new DiskFaultInjector(CLUSTER.getProcess(node.id()), node.dataDirectory(), directory);
        CLUSTER.waitUntilHealthy(GROUP);
        createTable();

        try (Connection connection = CLUSTER.connectToPrimary(GROUP);
                Statement scan = connection.createStatement()) {
            scan.setFetchSize(Integer.MIN_VALUE);
            ResultSet rows = scan.executeQuery("SELECT * FROM shop.items");
            assertThat(rows.next()).isTrue();
            deleteRows("id % 15 = 0");
            // RocksDB retries every second, so this outlasts the delay after which a limit without a reader is removed.
            long expectedErrorCount = countCompactionErrors(node) + 8;
            waitUntil("compactions are refused", () -> {
                assertThat(readStoreLog(node)).doesNotContain("No space left on device");
                return countCompactionErrors(node) >= expectedErrorCount;
            });

            deleteRows("id % 30 = 1 LIMIT 2");
        }

        for (int remainder = 1; remainder < 15; remainder++) {
            deleteRows("id % 30 = " + remainder);
        }
        waitUntil("the space is free", () -> FullDiskIT.measureUsedBytes(node) < (long) ROW_COUNT * ROW_BYTES);
    }

    private static void createTable() throws SQLException {
        CLUSTER.executeSql(
                GROUP, "CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)");
        byte[] content = new byte[ROW_BYTES];
        new Random(1).nextBytes(content);
        try (Connection connection = CLUSTER.connectToPrimary(GROUP);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.items VALUES (?, ?)")) {
            insert.setBytes(2, content);
            // Ascending keys need no compaction that rewrites files.
            for (int id = 0; id < ROW_COUNT; id++) {
                insert.setInt(1, id);
                waitUntil("the row fits", () -> FullDiskIT.tryWrite(insert::executeUpdate));
            }
        }
    }

    private static void deleteRows(String condition) {
        waitUntil(
                "the deletion fits",
                () -> FullDiskIT.tryWrite(
                        () -> CLUSTER.executeSql(GROUP, "DELETE FROM shop.items WHERE " + condition)));
    }

    private static long countCompactionErrors(NodeConfig node) throws IOException {
        return readStoreLog(node)
                .lines()
                .filter(line -> line.contains("background compaction error"))
                .count();
    }

    private static String readStoreLog(NodeConfig node) throws IOException {
        return Files.readString(
                AbsenceIT.listFiles(node.dataDirectory().resolve("tables").toFile())
                        .filter(file -> file.getName().equals("LOG"))
                        .map(File::toPath)
                        .findFirst()
                        .orElseThrow());
    }
}
