package io.quorate.binlog;

import io.quorate.base.ByteSize;
import io.quorate.binlog.EventReader.Event;
import io.quorate.cluster.ClusterConfig;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.OrderWriters;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Measures the lag and the catch-up rate of a consumer, and the latency of the writes. {@code -DretentionHours=0} shows the cost of retention. */
class BinlogBenchmark {
    private static final int RETENTION_HOURS =
            Integer.getInteger("retentionHours", ClusterConfig.DEFAULT_BINLOG_RETENTION_HOURS);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1)
            .withRouters(1)
            .withNodeMemory(ByteSize.parse("2GiB"))
            .withBinlogRetentionHours(RETENTION_HOURS);

    private static final Duration WARM_UP_TIME = Duration.ofSeconds(Integer.getInteger("warmUpSeconds", 20));
    private static final Duration PHASE_TIME = Duration.ofSeconds(Integer.getInteger("seconds", 10));

    private final Recorder lagMicros = new Recorder(3);
    private final StringJoiner results = new StringJoiner(" ", "result: ", "");
    private volatile boolean isStopped;

    @Test
    void measureConsumer() throws Exception {
        OrderWriters writers = new OrderWriters(CLUSTER);
        String primary = CLUSTER.waitForPrimary("g1");
        BinlogPosition start = readPosition();
        try (writers;
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            try {
                writers.startWrites();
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
                results.add(writers.measureWrites("alone", PHASE_TIME));
                tasks.add(executor.submit(this::recordLag));
                Thread.sleep(Duration.ofSeconds(2));
                lagMicros.reset();
                results.add(writers.measureWrites("consumed", PHASE_TIME));
                results.add(OrderWriters.formatPercentiles("lag", lagMicros.getIntervalHistogram()));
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
}
