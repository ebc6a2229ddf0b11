package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SqlAssertions;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Table files that no query reads are damaged on a majority of the nodes. */
class CompactionDamageIT {
    private static final String GROUP = "g1";
    private static final int ROWS_PER_ROUND = 500;
    private static final int ROW_BYTES = 1000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private int roundCount;

    @Test
    void repairsCorruptAndUnreadableFilesWithoutARestartWhileWritesContinue(@TempDir Path directory) throws Exception {
        String unreadableNode = CLUSTER.listReplicas(GROUP).getFirst();
        DiskFaultInjector injector =
                new DiskFaultInjector(CLUSTER.getProcess(unreadableNode), getDataDirectory(unreadableNode), directory);
        CLUSTER.waitUntilHealthy(GROUP);
        List<String> corruptNodes = CLUSTER.listReplicas(GROUP).stream()
                .filter(id -> !id.equals(unreadableNode))
                .limit(2)
                .toList();
        CLUSTER.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content TEXT)",
                "CREATE TABLE shop.unused (id INT PRIMARY KEY)");
        insertAndFlushRows();
        injector.addUnreadableSector(waitForLargeTableFile(unreadableNode).toPath());
        for (String id : corruptNodes) {
            try (RandomAccessFile file = new RandomAccessFile(waitForLargeTableFile(id), "rw")) {
                file.seek(file.length() / 2);
                file.writeLong(0);
            }
        }

        List<String> damagedNodes = List.of(unreadableNode, corruptNodes.get(0), corruptNodes.get(1));
        waitUntil("every damaged node is repaired", () -> {
            assertThat(damagedNodes).allMatch(id -> CLUSTER.getProcess(id).isRunning());
            insertAndFlushRows();
            Thread.sleep(300);
            return damagedNodes.stream().allMatch(id -> readLog(id).contains("installed a snapshot"));
        });

        CLUSTER.waitUntilHealthy(GROUP);
        for (String id : damagedNodes) {
            waitUntil(id + " has every row", () -> countRows(id) == (long) roundCount * ROWS_PER_ROUND);
        }
    }

    /** Each file spans the whole key range, so that a compaction must read it. A TRUNCATE flushes the tables. */
    private void insertAndFlushRows() throws SQLException {
        String rows = IntStream.range(0, ROWS_PER_ROUND)
                .mapToObj(row -> "(%d, REPEAT('x', %d))".formatted(row * 10_000 + roundCount, ROW_BYTES))
                .collect(Collectors.joining(", "));
        waitUntil("the rows are written", () -> {
            try {
                CLUSTER.executeSql(GROUP, "REPLACE INTO shop.items VALUES " + rows, "TRUNCATE shop.unused");
                return true;
            } catch (SQLException e) {
                // A loaded machine can cause a failover.
                assertThat(e.getErrorCode()).isIn(0, 1180, 1290);
                return false;
            }
        });
        roundCount++;
    }

    private static File waitForLargeTableFile(String id) {
        waitUntil(id + " has flushed the rows", () -> !listLargeTableFiles(id).isEmpty());
        return listLargeTableFiles(id).getFirst();
    }

    private static List<File> listLargeTableFiles(String id) {
        return AbsenceIT.listFiles(getDataDirectory(id).resolve("tables").toFile())
                .filter(file -> file.getName().endsWith(".sst") && file.length() > ROWS_PER_ROUND * ROW_BYTES)
                .toList();
    }

    private static long countRows(String id) {
        try (Connection connection = CLUSTER.connectToNode(id)) {
            return SqlAssertions.queryLong(connection, "SELECT COUNT(*) FROM shop.items");
        } catch (SQLException _) {
            return -1;
        }
    }

    private static String readLog(String id) {
        try {
            return Files.readString(CLUSTER.getProcess(id).getLogFile());
        } catch (IOException e) {
            throw new AssertionError("cannot read the log of " + id, e);
        }
    }

    private static Path getDataDirectory(String id) {
        return CLUSTER.getConfig().getNode(id).dataDirectory();
    }
}
