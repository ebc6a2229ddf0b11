package io.quorate.node.admin;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.ErrorCode;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.sql.overload.AdmissionControl;
import java.util.List;
import java.util.Map;

/** Shows a node's admission control in its metrics and its status. */
final class OverloadReporter {
    private OverloadReporter() {}

    static void registerMetrics(PrometheusRegistry registry, AdmissionControl control) {
        var shedders = Map.of("read", control.getReads(), "write", control.getWrites());
        CounterWithCallback.builder()
                .name("quorate_sql_overload_refusals_total")
                .help("Statements that were refused because the node was overloaded")
                .labelNames("kind")
                .callback(counter ->
                        shedders.forEach((kind, shedder) -> counter.call((double) shedder.getRefusedCount(), kind)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("quorate_sql_delay_seconds")
                .help("The recent mean time from the arrival of a short statement to its reply")
                .labelNames("kind")
                .callback(gauge ->
                        shedders.forEach((kind, shedder) -> gauge.call(shedder.getMeanDelayNanos() / 1e9, kind)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("quorate_sql_waiting_bulk_statements")
                .help("Statements above 8 KiB that wait for earlier ones")
                .callback(gauge -> gauge.call(control.getBulkQueue().getWaiterCount()))
                .register(registry);
    }

    static List<NodeStatus.Alert> listAlerts(AdmissionControl control) {
        if (!control.isRefusing()) {
            return List.of();
        }
        return List.of(new NodeStatus.Alert(
                "overloaded, refuses statements with error %d: refused_reads=%d, refused_writes=%d; reduce the load"
                        .formatted(
                                ErrorCode.OVERLOADED.getNumber(),
                                control.getReads().getRefusedCount(),
                                control.getWrites().getRefusedCount()),
                null));
    }
}
