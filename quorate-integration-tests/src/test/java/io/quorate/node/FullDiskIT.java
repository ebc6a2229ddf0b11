package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.testing.ClusterFixture;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inserts until small file systems are full, and checks that the group stays usable and gets its space back. */
class FullDiskIT {
    private static final String GROUP = "g1";
    private static final long CAPACITY_BYTES = 160L << 20;
    private static final int ROW_BYTES = 200_000;
    private static final int DISK_FULL = 1021;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final Map<String, DiskFaultInjector> INJECTORS = new HashMap<>();

    private final Random random = new Random(1);
    private int nextId;

    @BeforeAll
    static void preloadInjectors(@TempDir Path directory) throws Exception {
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            INJECTORS.put(
                    node.id(),
                    new DiskFaultInjector(
                            CLUSTER.getProcess(node.id()),
                            node.dataDirectory(),
                            Files.createDirectory(directory.resolve(node.id()))));
        }
        CLUSTER.waitUntilHealthy(GROUP);
    }

    @BeforeEach
    void createTable() throws Exception {
        CLUSTER.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)");
        // The binary log of an earlier test on larger disks must yield.
        setCapacities(2 * CAPACITY_BYTES);
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            waitUntil("the earlier data is deleted", () -> measureUsedBytes(node) < CAPACITY_BYTES * 3 / 4);
        }
        setCapacities(CAPACITY_BYTES);
        insertRowsOnceSpaceAllows(10);
    }

    @AfterEach
    void verifyThatNoNodeExited() {
        assertThat(INJECTORS.keySet()).allMatch(id -> CLUSTER.getProcess(id).isRunning());
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE", "DROP"})
    void refusesGrowthUntilSpaceIsFreed(String statementKind) throws Exception {
        assertSqlError(DISK_FULL, () -> insertRows(2 * CAPACITY_BYTES / ROW_BYTES))
                .hasMessageContaining("Disk full");
        fillDisks();
        int rowCount = nextId;
        assertThat((long) rowCount * ROW_BYTES).isGreaterThan(CAPACITY_BYTES / 2);
        INJECTORS.keySet().forEach(id -> waitUntil(id + " has every row", () -> countRows(id) == rowCount));

        switch (statementKind) {
            case "DELETE" -> {
                for (int remainder = 0; remainder < 20; remainder++) {
                    String statement = "DELETE FROM shop.items WHERE id % 30 = " + remainder;
                    waitUntil("the deletion fits", () -> tryWrite(() -> CLUSTER.executeSql(GROUP, statement)));
                }
            }

            default ->
                CLUSTER.executeSql(
                        GROUP,
                        "DROP TABLE shop.items",
                        "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)");
        }

        insertRowsOnceSpaceAllows(rowCount / 2);
    }

    @Test
    void cancelsMigrationOnFullDisks() throws Exception {
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE items FORCE",
                "--database=shop",
                "--id=copy",
                "--postpone-cut-over",
                "--wait");
        fillDisks();
        int rowCount = nextId;

        CLUSTER.runJsonCommand("migration", "cancel", "copy");
        CLUSTER.executeSql(GROUP, "TRUNCATE shop.items");

        insertRowsOnceSpaceAllows(rowCount / 2);
    }

    @ParameterizedTest(name = "indexes in a build: {0}")
    @ValueSource(booleans = {false, true})
    void refusesAStatementWhoseIndexEntriesDoNotFit(boolean isBuild) throws Exception {
        String indexes = IntStream.range(0, 40)
                .mapToObj("ADD KEY k%d (reference)"::formatted)
                .collect(Collectors.joining(", "));
        CLUSTER.executeSql(GROUP, "CREATE TABLE shop.orders (id INT PRIMARY KEY, reference VARBINARY(3000))");
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE orders " + indexes,
                "--database=shop",
                "--id=index-" + isBuild,
                "--postpone-cut-over=" + isBuild,
                "--wait");
        // The rows take 6 MB, and their index entries 240 MB.
        String rows = IntStream.range(0, 2000)
                .mapToObj("(%d, REPEAT('x', 3000))"::formatted)
                .collect(Collectors.joining(", "));
        try {
            assertSqlError(DISK_FULL, () -> CLUSTER.executeSql(GROUP, "INSERT INTO shop.orders VALUES " + rows));
        } finally {
            if (isBuild) {
                CLUSTER.runJsonCommand("migration", "cancel", "index-true");
            }
        }

        insertRowsOnceSpaceAllows(10);
    }

    @Test
    void continuesWithoutOneFullNodeWhichRejoinsOnALargerDisk() throws Exception {
        String fullNode = CLUSTER.waitForPrimary(GROUP);
        setCapacities(16 * CAPACITY_BYTES);
        INJECTORS.get(fullNode).setCapacity(CAPACITY_BYTES);

        // Each megabyte starts a command, so the bound is on the written bytes, and the timeout on a lack of progress.
        while (!listProblems().contains("receives no writes")) {
            assertThat((long) nextId * ROW_BYTES)
                    .as("the bytes written before the full node left")
                    .isLessThan(2 * CAPACITY_BYTES);
            waitUntil("the group accepts writes", () -> tryWriteDuringSwitchover(() -> insertRows(5)));
        }

        String primary = CLUSTER.waitForPrimary(GROUP);
        assertThat(primary).isNotEqualTo(fullNode);
        insertRows(100);
        assertThatThrownBy(() -> countRows(fullNode)).hasMessageContaining("its disk is full");
        setCapacities(16 * CAPACITY_BYTES);
        CLUSTER.waitUntilHealthy(GROUP);
        waitUntil("the node has every row", () -> countRows(fullNode) == nextId);
    }

    @Test
    void switchesOverFromAPrimaryWhoseHeadroomIsSmallerThanOneWrite() throws Exception {
        String fullNode = CLUSTER.waitForPrimary(GROUP);
        NodeConfig config = CLUSTER.getConfig().getNode(fullNode);
        setCapacities(16 * CAPACITY_BYTES);
        INJECTORS.get(fullNode).setCapacity(CAPACITY_BYTES);
        Path sparseFile = config.dataDirectory().resolve("sparse-file");
        int headroomBytes = 2 << 20;
        try (RandomAccessFile file = new RandomAccessFile(sparseFile.toFile(), "rw")) {
            waitUntil("the node has measured its disk", () -> {
                // The reserve is a third of the capacity.
                long usedBytes = measureUsedBytes(config) - file.length();
                file.setLength(Math.max(0, CAPACITY_BYTES * 2 / 3 - headroomBytes - usedBytes));
                return listProblems().contains("disk almost full");
            });

            String statement = "REPLACE INTO shop.items VALUES (-1, REPEAT('x', %d))".formatted(2 * headroomBytes);
            waitUntil(
                    "the group accepts the write",
                    () -> tryWriteDuringSwitchover(() -> CLUSTER.executeSql(GROUP, statement)));
        } finally {
            Files.delete(sparseFile);
        }
    }

    @Test
    void refusesADrainThatLeavesNoMajorityWithSpace() throws Exception {
        setCapacities(16 * CAPACITY_BYTES);
        CLUSTER.waitUntilHealthy(GROUP);
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        List<String> fullNodes = replicas.subList(0, 2);
        try {
            fillReplicas(fullNodes);

            assertThat(CLUSTER.runCommand("drain", "--node", replicas.getLast())
                            .assertExitCode(3)
                            .stderr())
                    .contains("disk space");
            CLUSTER.runCommand("drain", "--node", fullNodes.getFirst()).assertExitCode(0);
        } finally {
            setCapacities(16 * CAPACITY_BYTES);
            replicas.forEach(id -> CLUSTER.runCommand("undrain", "--node", id).assertExitCode(0));
        }
    }

    @Test
    void refusesARemovalThatLeavesNoMajorityWithSpace() throws Exception {
        setCapacities(16 * CAPACITY_BYTES);
        CLUSTER.waitUntilHealthy(GROUP);
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        try {
            for (String id : replicas.subList(0, 2)) {
                // Below one log segment, so the disk stays full although the node trims its log and releases space.
                INJECTORS.get(id).setCapacity(ROW_BYTES);
            }
            waitUntil(
                    "two replicas are suspended",
                    () -> CLUSTER.readGroup(GROUP).listStatuses().stream()
                                    .filter(status -> status.alerts().toString().contains("receives no writes"))
                                    .count()
                            == 2);

            assertThat(CLUSTER.runCommand("node", "remove", replicas.getLast(), "--yes")
                            .assertExitCode(3)
                            .stderr())
                    .contains("lacks disk space");
            insertRows(1);
        } finally {
            setCapacities(16 * CAPACITY_BYTES);
        }
        CLUSTER.waitUntilHealthy(GROUP);
    }

    @Test
    void drainsThePrimaryAlthoughItsPreferredSuccessorIsFull() throws Exception {
        setCapacities(16 * CAPACITY_BYTES);
        CLUSTER.waitUntilHealthy(GROUP);
        NodeConfig primary = CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary(GROUP));
        String preferred = CLUSTER.listReplicas(GROUP).stream()
                .filter(id -> !CLUSTER.getConfig().getNode(id).zone().equals(primary.zone()))
                .findFirst()
                .orElseThrow();
        try {
            fillReplicas(List.of(preferred));

            CLUSTER.runCommand("drain", "--node", primary.id(), "--timeout=30s").assertExitCode(0);

            assertThat(CLUSTER.waitForPrimary(GROUP)).isNotIn(primary.id(), preferred);
        } finally {
            setCapacities(16 * CAPACITY_BYTES);
            CLUSTER.runCommand("undrain", "--node", primary.id()).assertExitCode(0);
        }
    }

    private static void fillReplicas(List<String> fullNodes) {
        waitUntil("the full replicas serve reads", () -> {
            for (String id : fullNodes) {
                // The reserve is a third of the capacity, and a replica serves reads down to half of it.
                INJECTORS
                        .get(id)
                        .setCapacity(measureUsedBytes(CLUSTER.getConfig().getNode(id)) * 4 / 3);
            }
            GroupView group = CLUSTER.readGroup(GROUP);
            return group.isHealthy()
                    && group.listStatuses().stream()
                            .filter(status -> status.alerts().toString().contains("avoids the primary role"))
                            .map(NodeStatus::id)
                            .toList()
                            .equals(fullNodes);
        });
    }

    static long measureUsedBytes(NodeConfig node) {
        return AbsenceIT.listFiles(node.dataDirectory().toFile())
                .mapToLong(File::length)
                .sum();
    }

    private static boolean tryWriteDuringSwitchover(Write write) {
        try {
            write.run();
            return true;
        } catch (SQLException e) {
            // The switchover refuses a write or closes its connection.
            assertThat(e.getErrorCode()).isIn(0, DISK_FULL, 1180, 1290);
            return false;
        }
    }

    private void fillDisks() {
        waitUntil(
                "writes are refused and status names the cause",
                () -> !tryWrite(() -> insertRows(CAPACITY_BYTES / ROW_BYTES))
                        && listProblems().contains("INSERT and UPDATE are refused")
                        && isRefusalPersistent());
    }

    private boolean isRefusalPersistent() throws Exception {
        Thread.sleep(Duration.ofSeconds(2));
        return !tryWrite(() -> insertRows(1));
    }

    private void insertRowsOnceSpaceAllows(int rowCount) {
        int endId = nextId + rowCount;
        waitUntil("space for " + rowCount + " rows is free", () -> tryWrite(() -> insertRows(endId - nextId)));
    }

    interface Write {
        void run() throws SQLException;
    }

    static boolean tryWrite(Write write) throws SQLException {
        try {
            write.run();
            return true;
        } catch (SQLException e) {
            if (e.getErrorCode() != DISK_FULL) {
                throw e;
            }
            return false;
        }
    }

    private void insertRows(long rowCount) throws SQLException {
        byte[] content = new byte[ROW_BYTES];
        try (Connection connection = CLUSTER.connectToPrimary(GROUP);
                PreparedStatement insert = connection.prepareStatement("REPLACE INTO shop.items VALUES (?, ?)")) {
            for (long remaining = rowCount; remaining > 0; remaining--) {
                random.nextBytes(content);
                // Scattered keys make every compaction rewrite files.
                insert.setInt(1, nextId * 7919 % 100_003);
                insert.setBytes(2, content);
                insert.executeUpdate();
                nextId++;
            }
        }
    }

    private static long countRows(String node) throws SQLException {
        try (Connection connection = CLUSTER.connectToNode(node)) {
            return queryLong(connection, "SELECT COUNT(*) FROM shop.items");
        }
    }

    private static String listProblems() {
        return CLUSTER.runCommand("status", "--problems").stdout();
    }

    private static void setCapacities(long byteCount) throws IOException {
        for (DiskFaultInjector injector : INJECTORS.values()) {
            injector.setCapacity(byteCount);
        }
    }
}
