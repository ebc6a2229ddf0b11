package io.quorate.importer;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.cluster.http.GaugeSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Exports the unfinished imports of the primary as Prometheus gauges. */
record ImportMetrics(Supplier<List<ImportStatus>> imports, ImportRunner runner) {
    /** The values of the label {@code reason}. */
    private enum WaitReason {
        NONE,
        FAILURE,
        INTERRUPTION,
        MIGRATION,
        ROW_LIMIT,
        OTHER
    }

    void registerGauges(PrometheusRegistry registry) {
        registry.register(new GaugeSet<>(imports, ImportMetrics::getLabels)
                .addGauge(
                        "quorate_import_progress_ratio",
                        "The finished fraction of the current state, or NaN",
                        status -> Objects.requireNonNullElse(status.progress(), Double.NaN))
                .addGauge(
                        "quorate_import_eta_seconds",
                        "The estimated time until the current state ends, or NaN",
                        status -> Objects.requireNonNullElse(status.etaSeconds(), Double.NaN))
                .addGauge(
                        "quorate_import_lag_seconds",
                        "The time by which the copy is behind its source, or NaN",
                        status -> Objects.requireNonNullElse(status.lagSeconds(), Double.NaN))
                .addGauge("quorate_import_copied_rows", "The rows that were copied", ImportStatus::copiedRows)
                .addGauge("quorate_import_verified_rows", "The rows that were compared", ImportStatus::verifiedRows));
        registry.register(new GaugeSet<>(
                        imports,
                        status -> getLabels(status)
                                .add("state", Names.formatConstant(status.state()))
                                .add("reason", Names.formatConstant(classifyWait(status))))
                .addGauge("quorate_import_status", "1, with the state and the reason for waiting as labels", _ -> 1));
    }

    private static Labels getLabels(ImportStatus status) {
        return Labels.of("group", status.group(), "id", status.id());
    }

    private WaitReason classifyWait(ImportStatus status) {
        if (status.state() == State.FAILED) {
            return WaitReason.FAILURE;
        }
        if (runner.findRetryReason(status.id()).isPresent()) {
            return WaitReason.INTERRUPTION;
        }
        if (status.waitReason() != null) {
            return status.state() == State.INDEXING ? WaitReason.MIGRATION : WaitReason.OTHER;
        }
        boolean scansRows = status.state() == State.COPYING || status.state() == State.VERIFYING;
        return scansRows && status.maxRowsPerSecond() > 0 ? WaitReason.ROW_LIMIT : WaitReason.NONE;
    }
}
