package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.testing.Polling.TIMEOUT;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.base.PeriodicTask;
import io.quorate.cluster.security.Credentials;
import io.quorate.platform.PageCache;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SqlAssertions;
import io.quorate.workload.group.TableFiles;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A group whose table is in no cache answers with asynchronous reads, through a failover and a cut-over. */
class DiskBoundMigrationIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final int CLIENT_COUNT = 4;
    private static final int ROW_COUNT = 40_000;
    private static final int ROWS_PER_INSERT = 1000;
    private static final int ROWS_PER_BUCKET = 5;
    private static final int CONTENT_BYTES = 1000;
    private static final int READ_WAITS_PER_PHASE = 1000;

    /** By id; null for a deleted row. Each client uses its own range of ids. */
    private final Integer[] versions = new Integer[ROW_COUNT];

    private final List<Future<?>> clients = new ArrayList<>();
    private volatile boolean isRunning = true;

    @Test
    void returnsEveryAcknowledgedWrite() throws Exception {
        assumeTrue(
                PageCache.findUnevictableFileSystem(CLUSTER.getCluster().getDirectory())
                        .isEmpty(),
                "the temporary directory is in memory");
        loadTable();
        try (PeriodicTask _ = PeriodicTask.start("evict table files", Duration.ofMillis(100), this::evictTableFiles);
                ExecutorService executor = Executors.newFixedThreadPool(CLIENT_COUNT)) {
            try {
                IntStream.range(0, CLIENT_COUNT).forEach(index -> clients.add(executor.submit(() -> runClient(index))));
                migrateThroughFailover();
            } finally {
                isRunning = false;
            }
        }

        for (Future<?> client : clients) {
            client.get();
        }
        try (Connection connection = connectToRouter()) {
            assertRows(connection, "TRUE", 0, ROW_COUNT);
        }
        CLUSTER.waitUntilHealthy(GROUP);
        CLUSTER.runCommand("group", "check", GROUP).assertExitCode(0);
    }

    private void migrateThroughFailover() {
        waitForAsynchronousReads();
        // The build lasts longer than any wait, until the limit is removed.
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE items MODIFY version BIGINT NOT NULL, ALGORITHM=COPY",
                "--database=shop",
                "--id=widen",
                "--max-rows-per-second=100");
        waitForAsynchronousReads();

        String primary = CLUSTER.waitForPrimary(GROUP);
        CLUSTER.getProcess(primary).kill();
        waitForAsynchronousReads();
        CLUSTER.startProcess(primary);

        CLUSTER.runJsonCommand("migration", "throttle", "widen", "--max-rows-per-second=0");
        waitUntil(
                "the migration has completed",
                () -> CLUSTER.runJsonCommand("migration", "show", "widen")
                        .get("state")
                        .asString()
                        .equals("completed"));
        waitForAsynchronousReads();
    }

    /** Also returns once a client has failed, whose error the test then reports. */
    private void waitForAsynchronousReads() {
        double expectedCount = countReadWaits() + READ_WAITS_PER_PHASE;
        waitUntil(
                READ_WAITS_PER_PHASE + " statements have waited for reads",
                () -> countReadWaits() >= expectedCount || clients.stream().anyMatch(Future::isDone));
    }

    /** Only a primary gets statements, but a busy machine can cause a further failover. */
    private static double countReadWaits() {
        return CLUSTER.getConfig().listNodes().stream()
                .filter(node -> CLUSTER.getProcess(node.id()).isRunning())
                .mapToDouble(node -> CLUSTER.readMetric(node.id(), "quorate_statement_read_waits_total"))
                .sum();
    }

    private void evictTableFiles() {
        CLUSTER.getConfig().listNodes().forEach(node -> TableFiles.evictFiles(node.dataDirectory()));
    }

    private void loadTable() throws SQLException {
        CLUSTER.executeSql(GROUP, "CREATE DATABASE shop", """
                CREATE TABLE shop.items (id INT PRIMARY KEY, code INT NOT NULL, bucket INT NOT NULL,
                    version INT NOT NULL, content BLOB, UNIQUE KEY (code), KEY (bucket))""");
        SplittableRandom random = new SplittableRandom(0);
        for (int firstId = 0; firstId < ROW_COUNT; firstId += ROWS_PER_INSERT) {
            CLUSTER.executeSql(
                    GROUP,
                    IntStream.range(firstId, firstId + ROWS_PER_INSERT)
                            .mapToObj(id -> formatRow(id, random))
                            .collect(Collectors.joining(",", "INSERT INTO shop.items VALUES ", "")));
        }
        Arrays.fill(versions, 0);
    }

    private static String formatRow(int id, SplittableRandom random) {
        byte[] content = new byte[CONTENT_BYTES];
        random.nextBytes(content);
        return "(%d, %d, %d, 0, X'%s')"
                .formatted(id, -id, id / ROWS_PER_BUCKET, HexFormat.of().formatHex(content));
    }

    /** The router repeats a statement after the failover, so no statement may fail. */
    private Void runClient(int clientIndex) throws SQLException {
        SplittableRandom random = new SplittableRandom(clientIndex);
        int rangeSize = ROW_COUNT / CLIENT_COUNT;
        List<Integer> writtenIds = new ArrayList<>();
        try (Connection connection = connectToRouter()) {
            while (isRunning) {
                int id = clientIndex * rangeSize + random.nextInt(rangeSize);
                writeRow(connection, id, random);
                writtenIds.add(id);
                readRow(connection, writtenIds.get(random.nextInt(writtenIds.size())), random);
            }
        }
        return null;
    }

    private void writeRow(Connection connection, int id, SplittableRandom random) throws SQLException {
        Integer previous = versions[id];
        Integer incremented = previous == null ? null : Integer.valueOf(previous + 1);
        switch (random.nextInt(3)) {
            case 0 -> {
                SqlAssertions.executeSql(connection, "UPDATE items SET version = version + 1 WHERE code = " + -id);
                versions[id] = incremented;
            }
            case 1 -> {
                SqlAssertions.executeSql(
                        connection,
                        "INSERT INTO items VALUES %s ON DUPLICATE KEY UPDATE version = version + 1"
                                .formatted(formatRow(id, random)));
                versions[id] = Objects.requireNonNullElse(incremented, 0);
            }
            default -> {
                SqlAssertions.executeSql(connection, "DELETE FROM items WHERE id = " + id);
                versions[id] = null;
            }
        }
    }

    private void readRow(Connection connection, int id, SplittableRandom random) throws SQLException {
        int firstId = id - id % ROWS_PER_BUCKET;
        int endId = firstId + ROWS_PER_BUCKET;
        switch (random.nextInt(4)) {
            case 0 -> assertRows(connection, "id = " + id, id, id + 1);
            case 1 -> assertRows(connection, "code = " + -id, id, id + 1);
            case 2 -> assertRows(connection, "bucket = " + id / ROWS_PER_BUCKET, firstId, endId);
            default -> assertRows(connection, "id >= %d AND id < %d".formatted(firstId, endId), firstId, endId);
        }
    }

    /** {@code condition} selects the ids from {@code firstId}, inclusive, to {@code endId}, exclusive. */
    private void assertRows(Connection connection, String condition, int firstId, int endId) throws SQLException {
        String query = "SELECT CONCAT(id, ':', version) FROM items WHERE " + condition + " ORDER BY id";
        assertThat(SqlAssertions.queryColumn(connection, query))
                .as(query)
                .isEqualTo(IntStream.range(firstId, endId)
                        .filter(id -> versions[id] != null)
                        .mapToObj(id -> id + ":" + versions[id])
                        .toList());
    }

    private static Connection connectToRouter() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://%s/shop?socketTimeout=%d"
                        .formatted(CLUSTER.getConfig().getRouter(null).writeAddress(), TIMEOUT.toMillis()),
                Credentials.ADMIN_USER,
                CLUSTER.getCluster().getCredentials().adminPassword());
    }
}
