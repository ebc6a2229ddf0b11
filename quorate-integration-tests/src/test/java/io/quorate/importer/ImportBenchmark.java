package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteSize;
import io.quorate.base.Deadline;
import io.quorate.base.Parallel;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Times the import of the main job's table while the source takes writes. Options: {@code -Drows=3000000 -DtrustBinlog=true}. */
class ImportBenchmark {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodeMemory(ByteSize.parse("2GiB"));

    private static final int ROW_COUNT = Integer.getInteger("rows", 10_000_000);
    private static final int WRITES_PER_SECOND = Integer.getInteger("writes", 30_000);
    private static final int SOURCE_FLUSH_MODE = Integer.getInteger("flush", 1);
    private static final int WRITER_COUNT = 32;
    private static final int ROWS_PER_INSERT = 100_000;
    private static final int READ_ONLY_ERROR = 1290;
    private static final String RANDOM_VALUES = """
            RAND() * 1e6, RAND() * 5, RAND() * 1e6, 0, NOW(3) - INTERVAL RAND() * 1e8 SECOND, TO_BASE64(RANDOM_BYTES(18)),
            TO_BASE64(RANDOM_BYTES(105))""";

    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong lastWriteNanos = new AtomicLong(Long.MIN_VALUE);
    private final TestImport shop = new TestImport(CLUSTER, "shop");

    @Test
    void measureImport() throws Exception {
        loadSource();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                Connection target = CLUSTER.connectToPrimary("g1")) {
            List<Future<Void>> writers = Stream.generate(() -> executor.submit(this::runWrites))
                    .limit(WRITER_COUNT)
                    .toList();
            Future<CommandResult> completion;
            try {
                shop.startImport(SOURCE).assertExitCode(0);
                List.of("copying", "indexing", "verifying").forEach(this::measureState);
                completion = executor.submit(() -> shop.runCommand(
                        "complete",
                        Boolean.getBoolean("trustBinlog")
                                ? new String[] {"--wait", "--trust-binlog"}
                                : new String[] {"--wait"}));
                Thread.sleep(Duration.ofSeconds(5));
            } finally {
                executeOn(SOURCE, "SET PERSIST super_read_only = ON");
            }
            completion.get().assertExitCode(0);
            executeSql(target, "UPDATE shop.orders SET revision = revision + 1 LIMIT 1");
            System.out.printf("result: switch_seconds=%.2f%n", (System.nanoTime() - lastWriteNanos.get()) / 1e9);
            for (Future<Void> writer : writers) {
                writer.get();
            }
            try (Connection source = SOURCE.openConnection()) {
                String query = "SELECT SUM(id + customer_id + revision) FROM shop.orders";
                assertThat(queryLong(target, query)).isEqualTo(queryLong(source, query) + 1);
            }
        }
    }

    private void measureState(String state) {
        long startNanos = System.nanoTime();
        long startWriteCount = writeCount.get();
        DoubleSummaryStatistics lag = new DoubleSummaryStatistics();
        Deadline.after(Duration.ofHours(1))
                .waitUntil(
                        () -> {
                            JsonNode status = shop.readStatus();
                            lag.accept(status.get("lag_seconds").asDouble(0));
                            return !status.get("state").asString().equals(state);
                        },
                        Duration.ofMillis(100));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "result: %s seconds=%.1f rows_per_second=%.0f source_writes_per_second=%.0f max_lag_seconds=%.1f%n",
                state, seconds, ROW_COUNT / seconds, (writeCount.get() - startWriteCount) / seconds, lag.getMax());
    }

    private static void loadSource() throws SQLException {
        TestImport.createAccount(SOURCE);
        executeOn(
                SOURCE,
                "SET GLOBAL innodb_buffer_pool_size = " + 500L * ROW_COUNT,
                "SET GLOBAL innodb_redo_log_capacity = " + 400L * ROW_COUNT,
                "SET GLOBAL sync_binlog = 0",
                "SET GLOBAL innodb_flush_log_at_trx_commit = " + SOURCE_FLUSH_MODE,
                "SET GLOBAL cte_max_recursion_depth = " + ROWS_PER_INSERT,
                "CREATE DATABASE shop",
                SourceDatabase.CREATE_ORDERS);
        Parallel.runAll(IntStream.range(0, ROW_COUNT / ROWS_PER_INSERT).boxed().toList(), 8, part -> {
            try {
                executeOn(
                        SOURCE,
                        "SET sql_log_bin = 0",
                        "INSERT INTO shop.orders WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < %d) SELECT n + %d, %s FROM s"
                                .formatted(ROWS_PER_INSERT, part * ROWS_PER_INSERT, RANDOM_VALUES));
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
        executeOn(SOURCE, "SET innodb_ddl_buffer_size = 256 << 20", SourceDatabase.ADD_ORDER_INDEXES);
    }

    /** Runs the main job's mix of writes, on uniform keys, until the source is read-only. */
    private Void runWrites() throws SQLException {
        try (Connection connection = SOURCE.openConnection()) {
            for (long dueNanos = System.nanoTime();
                    ;
                    dueNanos += TimeUnit.SECONDS.toNanos(WRITER_COUNT) / WRITES_PER_SECOND) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                String condition = " WHERE id = " + ThreadLocalRandom.current().nextInt(ROW_COUNT);
                int percentile = ThreadLocalRandom.current().nextInt(100);
                if (percentile < 80) {
                    executeSql(
                            connection,
                            "UPDATE shop.orders SET revision = revision + 1"
                                    + (percentile < 20 ? ", customer_id = RAND() * 1e6" : "") + condition);
                } else {
                    executeSql(
                            connection,
                            percentile < 95
                                    ? "INSERT INTO shop.orders VALUES (NULL, " + RANDOM_VALUES + ")"
                                    : "DELETE FROM shop.orders" + condition);
                }
                writeCount.incrementAndGet();
                lastWriteNanos.accumulateAndGet(System.nanoTime(), Math::max);
            }
        } catch (SQLException e) {
            if (e.getErrorCode() != READ_ONLY_ERROR) {
                throw e;
            }
            return null;
        }
    }
}
