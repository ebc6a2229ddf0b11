package io.quorate.cluster.http;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.cluster.security.TlsContexts;
import java.util.List;

/** The metrics that nodes, routers and coordinators have in common. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void registerMetrics(PrometheusRegistry registry, TlsContexts tls) {
        registry.register(new GaugeSet<>(() -> List.of(Runtime.getRuntime()), _ -> Labels.EMPTY)
                .addGauge(
                        "quorate_certificate_expiry_timestamp_seconds",
                        "When the process's certificate expires",
                        _ -> tls.getCertificateExpiry().getEpochSecond())
                .addGauge(
                        "quorate_heap_used_bytes",
                        "Used Java heap",
                        runtime -> runtime.totalMemory() - runtime.freeMemory()));
        CounterWithCallback.builder()
                .name("process_cpu_seconds_total")
                .help("User and system CPU time")
                .callback(counter -> ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .ifPresent(time -> counter.call(time.toMillis() / 1000.0)))
                .register(registry);
    }
}
