package io.quorate.testing;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Writes single rows of {@code shop.orders} in group {@code g1} at a steady rate until it is closed, for benchmarks. */
public final class OrderWriters implements AutoCloseable {
    private static final int WRITES_PER_SECOND = Integer.getInteger("writes", 30_000);
    private static final int WRITER_COUNT = Integer.getInteger("writers", 256);

    private final ClusterFixture cluster;
    private final Recorder writeMicros = new Recorder(3);
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile boolean isStopped;

    /** Creates the table. */
    public OrderWriters(ClusterFixture cluster) throws SQLException {
        this.cluster = cluster;
        cluster.executeSql("g1", "CREATE DATABASE shop", """
                CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, customer_id INT NOT NULL, status TINYINT NOT NULL,
                amount DECIMAL(10,2) NOT NULL, revision INT NOT NULL, created_at DATETIME(3) NOT NULL, reference VARCHAR(24) NOT NULL,
                instructions VARCHAR(255), KEY (customer_id, created_at), UNIQUE KEY (reference))""");
    }

    public void startWrites() {
        String primary = cluster.waitForPrimary("g1");
        IntStream.range(0, WRITER_COUNT)
                .forEach(writer -> tasks.add(executor.submit(() -> runWrites(primary, writer))));
    }

    /** Returns the rate and the latency during the next {@code duration}, with names that start with {@code phase}. */
    public String measureWrites(String phase, Duration duration) throws InterruptedException {
        writeMicros.reset();
        Thread.sleep(duration);
        Histogram histogram = writeMicros.getIntervalHistogram();
        return "%s_writes_per_second=%d %s"
                .formatted(
                        phase,
                        histogram.getTotalCount() / duration.toSeconds(),
                        formatPercentiles(phase + "_write", histogram));
    }

    public static String formatPercentiles(String name, Histogram micros) {
        return "%1$s_p50_ms=%2$.2f %1$s_p99_ms=%3$.2f"
                .formatted(name, micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }

    /** Inserts a row, and updates it twice. */
    private Void runWrites(String primary, int writer) throws SQLException {
        long intervalNanos = TimeUnit.SECONDS.toNanos(WRITER_COUNT) / WRITES_PER_SECOND;
        Random random = new Random(writer);
        try (Connection connection = cluster.connectToNode(primary);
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

    @Override
    public void close() throws ExecutionException, InterruptedException {
        isStopped = true;
        executor.close();
        for (Future<?> task : tasks) {
            task.get();
        }
    }
}
