package io.quorate.node.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.platform.BlockReadStatistics;
import io.quorate.sql.session.SuspensionStatistics;
import java.util.Locale;
import java.util.function.LongSupplier;

/** Exports {@link BlockReadStatistics} and {@link SuspensionStatistics}. */
public final class BlockReadMetrics {
    private BlockReadMetrics() {}

    public static void registerMetrics(PrometheusRegistry registry) {
        registerCounter(
                registry,
                "quorate_block_reads_total",
                "Direct reads of table blocks for statements",
                BlockReadStatistics::getReadCount);
        registerCounter(
                registry,
                "quorate_block_read_bytes_total",
                "Bytes of the sectors that direct reads of table blocks covered",
                BlockReadStatistics::getByteCount);
        registerCounter(
                registry,
                "quorate_block_read_batches_total",
                "Submissions of direct reads to the kernel",
                BlockReadStatistics::getBatchCount);
        registerCounter(
                registry,
                "quorate_statement_read_waits_total",
                "Waits of statements for direct reads, on their event loops",
                SuspensionStatistics::getReadWaitCount);
        registerCounter(
                registry,
                "quorate_statement_blocking_reads_total",
                "Statements that moved to a worker thread to read from the disk",
                SuspensionStatistics::getBlockingReadCount);
        CounterWithCallback.builder()
                .name("quorate_block_read_failures_total")
                .help("Direct reads that failed, and were repeated on a worker thread")
                .labelNames("cause")
                .callback(counter -> {
                    for (BlockReadStatistics.Failure cause : BlockReadStatistics.Failure.values()) {
                        counter.call(
                                (double) BlockReadStatistics.getFailureCount(cause),
                                cause.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
    }

    static void registerCounter(PrometheusRegistry registry, String name, String help, LongSupplier value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(counter -> counter.call((double) value.getAsLong()))
                .register(registry);
    }
}
