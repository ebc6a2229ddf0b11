package io.quorate.binlog;

import io.quorate.base.ByteSize;
import io.quorate.binlog.EventReader.Event;
import io.quorate.cluster.ClusterConfig;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Measures the lag and the catch-up rate of a consumer, and the latency of the writes. docs/binary-log.md has the command. */
class BinlogBenchmark {
    private static final int RETENTION_HOURS =
            Integer.getInteger("retentionHours", ClusterConfig.DEFAULT_BINLOG_RETENTION_HOURS);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1)
            .withRouters(1)
            .withNodeMemory(ByteSize.parse("2GiB"))
            .withBinlogRetentionHours(RETENTION_HOURS);

    private static final int WRITES_PER_SECOND = Integer.getInteger("writes", 30_000);
    private static final int WRITER_COUNT = Integer.getInteger("writers", 256);

    private static final Duration WARM_UP_TIME = Duration.ofSeconds(Integer.getInteger("warmUpSeconds", 20));
    private static final Duration PHASE_TIME = Duration.ofSeconds(Integer.getInteger("seconds", 10));

    private final Recorder writeMicros = new Recorder(3);
    private final Recorder lagMicros = new Recorder(3);
    private final StringJoiner results = new StringJoiner(" ", "result: ", "");
    private volatile boolean isStopped;

    @Test
    void measureConsumer() throws Exception {
        CLUSTER.executeSql("g1", "CREATE DATABASE shop", """
                CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, customer_id INT NOT NULL, status TINYINT NOT NULL,
                amount DECIMAL(10,2) NOT NULL, revision INT NOT NULL, created_at DATETIME(3) NOT NULL, reference VARCHAR(24) NOT NULL,
                instructions VARCHAR(255), KEY (customer_id, created_at), UNIQUE KEY (reference))""");
        String primary = CLUSTER.waitForPrimary("g1");
        BinlogPosition start = readPosition();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            try {
                IntStream.range(0, WRITER_COUNT)
                        .forEach(writer -> tasks.add(executor.submit(() -> runWrites(primary, writer))));
                Thread.sleep(WARM_UP_TIME);
                if (RETENTION_HOURS > 0) {
                    measureCatchUp("first_catch_up", connectToRouter(), start);
                    measureCatchUp("catch_up", connectToRouter(), start);
                    measureCatchUp(
                            "direct_catch_up",
                            new EventReader(
                                    CLUSTER,
                                    CLUSTER.getConfig().getNode(primary).sqlAddress()),
                            start);
                }
                measureWrites("alone");
                tasks.add(executor.submit(this::recordLag));
                Thread.sleep(Duration.ofSeconds(2));
                lagMicros.reset();
                measureWrites("consumed");
                addPercentiles("lag", lagMicros.getIntervalHistogram());
            } finally {
                isStopped = true;
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
        System.out.println(results);
    }

    private static BinlogPosition readPosition() throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            return BinlogPosition.read(connection);
        }
    }

    private static EventReader connectToRouter() throws IOException {
        return new EventReader(CLUSTER, CLUSTER.getConfig().getRouter(null).writeAddress());
    }

    /** Each transaction has one row, which is the slowest case. The first run includes the compilation of the code. */
    private void measureCatchUp(String name, EventReader connection, BinlogPosition start) throws IOException {
        long startNanos = System.nanoTime();
        long rowCount = 0;
        try (EventReader reader = connection.requestGtids(start.gtids(), true)) {
            for (Event event = reader.readEvent(); event != null; event = reader.readEvent()) {
                rowCount += event.getType() == EventReader.XID ? 1 : 0;
            }
        }
        results.add("%s_rows_per_second=%.0f".formatted(name, rowCount * 1e9 / (System.nanoTime() - startNanos)));
    }

    private void measureWrites(String phase) throws InterruptedException {
        writeMicros.reset();
        Thread.sleep(PHASE_TIME);
        Histogram histogram = writeMicros.getIntervalHistogram();
        results.add(phase + "_writes_per_second=" + histogram.getTotalCount() / PHASE_TIME.toSeconds());
        addPercentiles(phase + "_write", histogram);
    }

    private void addPercentiles(String name, Histogram micros) {
        for (int percentile : List.of(50, 99)) {
            results.add("%s_p%d_ms=%.2f".formatted(name, percentile, micros.getValueAtPercentile(percentile) / 1e3));
        }
    }

    /** The commit time is that at which the primary appended the entry, so the lag includes its replication. */
    private Void recordLag() throws IOException, SQLException {
        try (EventReader reader = connectToRouter().requestGtids(readPosition().gtids(), false)) {
            while (!isStopped) {
                Event event = reader.readEvent();
                if (event.getType() == EventReader.GTID) {
                    lagMicros.recordValue(Math.max(0, ChronoUnit.MICROS.between(event.getCommitTime(), Instant.now())));
                }
            }
        }
        return null;
    }

    /** Inserts a row, and updates it twice. */
    private Void runWrites(String primary, int writer) throws SQLException {
        long intervalNanos = TimeUnit.SECONDS.toNanos(WRITER_COUNT) / WRITES_PER_SECOND;
        Random random = new Random(writer);
        try (Connection connection = CLUSTER.connectToNode(primary);
                Statement statement = connection.createStatement()) {
            long dueNanos = System.nanoTime() + random.nextLong(intervalNanos);
            for (long count = 0; !isStopped; count++) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                long id = count / 3 * WRITER_COUNT + writer;
                long startNanos = System.nanoTime();
                statement.executeUpdate(
                        count % 3 == 0
                                ? "INSERT INTO shop.orders VALUES (" + id + ", " + random.nextInt(1_000_000)
                                        + ", 1, 12.50, 0, NOW(3), '" + Long.toHexString(random.nextLong()) + "', '"
                                        + "x".repeat(140) + "')"
                                : "UPDATE shop.orders SET revision = revision + 1 WHERE id = " + id);
                writeMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                dueNanos = Math.max(dueNanos + intervalNanos, System.nanoTime() - intervalNanos);
            }
        }
        return null;
    }
}
