package io.quorate.node.health;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.cluster.Names;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.http.GaugeSet;
import io.quorate.replication.health.HealthReport;
import io.quorate.replication.health.HealthSample;
import io.quorate.replication.health.Resource;
import io.quorate.replication.health.Slowness;
import java.util.List;

/** Exports a {@link HealthMonitor}'s measurements and verdict as Prometheus gauges. */
public final class HealthMetrics {
    private HealthMetrics() {}

    public static void registerGauges(PrometheusRegistry registry, NodeConfig node, HealthMonitor monitor) {
        Labels labels = Labels.of("group", node.group(), "node", node.id());
        registry.register(new GaugeSet<Resource>(
                        () -> List.of(Resource.values()),
                        resource -> labels.add("resource", Names.formatConstant(resource)))
                .addFlag("quorate_node_slow", "Whether the resource is far slower than on a peer", resource -> {
                    Slowness slowness = monitor.getDecision().getSlowness();
                    return slowness != null && slowness.resource() == resource;
                }));
        registry.register(new GaugeSet<HealthSample>(
                        () -> {
                            HealthReport report = monitor.getDecision().report();
                            return report == null ? List.of() : List.of(report.summary());
                        },
                        _ -> labels)
                .addGauge(
                        "quorate_processor_delayed_ratio",
                        "The recent share of the time in which a message would have waited over 25 ms for a processor",
                        sample -> (double) sample.delayedPercent() / 100)
                .addGauge(
                        "quorate_recent_fsync_seconds",
                        "The recent duration of the log's fsyncs",
                        sample -> (double) sample.syncMicros() / 1e6)
                .addGauge(
                        "quorate_recent_disk_read_seconds",
                        "The recent duration of a direct read of one block",
                        sample -> (double) sample.readMicros() / 1e6));
    }
}
