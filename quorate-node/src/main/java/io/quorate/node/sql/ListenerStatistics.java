package io.quorate.node.sql;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.WriteTrace;
import io.quorate.commit.CommitService;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.node.metrics.BlockReadMetrics;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The counters of the SQL listener, for Prometheus and COM_STATISTICS. Thread-safe. */
final class ListenerStatistics {
    private static final int READS_PER_PACER_SAMPLE = 16;
    private static final int WRITES_PER_PACER_SAMPLE = 4;

    private final long startNanos = System.nanoTime();
    private final SqlListener.Backend backend;
    private final ListenerLimits limits;
    private final Counter commands;
    private final Counter deniedLogins;

    ListenerStatistics(SqlListener.Backend backend, ListenerLimits limits, PrometheusRegistry registry) {
        this.backend = backend;
        this.limits = limits;
        commands = Counter.builder()
                .name("quorate_sql_commands_total")
                .help("MySQL commands received")
                .withoutExemplars()
                .register(registry);
        deniedLogins = Counter.builder()
                .name("quorate_sql_denied_logins_total")
                .help("Logins with a wrong user or password")
                .withoutExemplars()
                .register(registry);
        GaugeWithCallback.builder()
                .name("quorate_sql_connections")
                .help("Open connections of clients and routers")
                .callback(gauge -> gauge.call(limits.getConnectionCount()))
                .register(registry);
        BlockReadMetrics.registerMetrics(registry);
    }

    void countCommand() {
        commands.inc();
    }

    /** Only inline reads pace migrations: the duration of a long statement says nothing about the node's load. */
    void recordRead(long latencyNanos, boolean inline) {
        backend.traffic().recordRead(latencyNanos);
        if (inline && ThreadLocalRandom.current().nextInt(READS_PER_PACER_SAMPLE) == 0) {
            backend.pacer().recordReadLatency(latencyNanos);
        }
    }

    /** A replica runs no writes, so it traces nothing. */
    WriteTrace startTrace() {
        return backend.commits().getWritableEpoch() == CommitService.NO_EPOCH
                ? WriteTrace.DISABLED
                : backend.traffic().getWriteTracer().startTrace();
    }

    void recordWrite(long startNanos, WriteTrace trace) {
        backend.traffic().getWriteTracer().recordTrace(trace);
        if (ThreadLocalRandom.current().nextInt(WRITES_PER_PACER_SAMPLE) == 0) {
            long nowNanos = System.nanoTime();
            backend.pacer().recordWriteLatency(nowNanos - startNanos, nowNanos);
        }
    }

    void countDeniedLogin() {
        deniedLogins.inc();
    }

    String formatSummary() {
        return "Uptime: %d  Threads: %d  Questions: %d"
                .formatted(
                        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                        limits.getConnectionCount(),
                        commands.getLongValue());
    }
}
