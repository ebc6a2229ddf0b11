package io.quorate.node.admin;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.http.GaugeSet;
import io.quorate.store.CompactionBacklog;
import io.quorate.store.Store;
import java.util.List;
import java.util.function.Supplier;

/** Exports a node's status and compaction backlog as Prometheus gauges. */
final class NodeMetrics {
    private NodeMetrics() {}

    static void registerCompactionGauges(PrometheusRegistry registry, NodeConfig node, Store store) {
        registry.register(new GaugeSet<CompactionBacklog>(
                        () -> List.of(store.measureCompactionBacklog()),
                        _ -> Labels.of("group", node.group(), "node", node.id()))
                .addGauge(
                        "quorate_compaction_pending_bytes",
                        "The estimated bytes that compactions have yet to rewrite",
                        CompactionBacklog::pendingBytes)
                .addGauge(
                        "quorate_compaction_level0_files",
                        "The most uncompacted files of any index; writes to it are delayed from 40",
                        CompactionBacklog::level0FileCount));
    }

    static void registerGauges(PrometheusRegistry registry, Supplier<NodeStatus> readStatus) {
        registry.register(new GaugeSet<NodeStatus>(
                        () -> List.of(readStatus.get()),
                        status -> Labels.of("group", status.group(), "node", status.id()))
                .addFlag("quorate_node_primary", "Whether the node accepts writes", NodeStatus::isWritable)
                .addFlag(
                        "quorate_node_serving",
                        "Whether the node is the primary, or follows it and serves reads",
                        NodeStatus::isServing)
                .addFlag(
                        "quorate_node_verified",
                        "Whether the node counts toward a majority",
                        status -> status.trust() == NodeStatus.Trust.VERIFIED)
                .addFlag("quorate_node_drained", "Whether an operator has drained the node", NodeStatus::drained)
                .addGauge(
                        "quorate_node_alerts",
                        "Conditions on the node that need an operator",
                        status -> status.alerts().size())
                .addGauge("quorate_epoch", "The highest epoch that the node has seen", NodeStatus::epoch)
                .addGauge("quorate_log_index", "The last received log index", NodeStatus::logIndex)
                .addGauge("quorate_commit_index", "The last log index known to be committed", NodeStatus::commitIndex)
                .addGauge("quorate_applied_index", "The last applied log index", NodeStatus::appliedIndex)
                .addGauge("quorate_schema_version", "The applied schema version", NodeStatus::schemaVersion)
                .addGauge(
                        "quorate_apply_lag_seconds",
                        "The age of the oldest committed entry that is not applied",
                        NodeStatus::applyLagSeconds)
                .addGauge(
                        "quorate_disk_free_bytes",
                        "Usable space in the data directory's file system",
                        status -> status.resources().diskFreeBytes())
                .addGauge(
                        "quorate_disk_size_bytes",
                        "The size of the data directory's file system",
                        status -> status.resources().diskTotalBytes()));
    }
}
