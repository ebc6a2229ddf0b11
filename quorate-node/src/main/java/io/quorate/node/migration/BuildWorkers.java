package io.quorate.node.migration;

import io.quorate.migration.pacing.Pacer;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.cluster.local.JvmOptions;
import io.quorate.migration.shadow.WorkerMain;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.migration.worker.WorkerSettings;
import java.util.function.ToDoubleFunction;

/** The settings and the metrics of a node's {@link BuildWorker}. */
public final class BuildWorkers {
    /** A new worker costs as much processor time as the rows of 1 GiB (journal/build-pacing.md). */
    private static final long MIN_TABLE_BYTES = Long.getLong("quorate.worker.min.table.mib", 4096) << 20;

    /** The worker's memory outside its heap, without the pages of files that it shares with the node. */
    private static final long JVM_OVERHEAD_BYTES = 40L << 20;

    private static final double FLOOR_SHARE = 0.1;
    private static final double MIN_FLOOR_PROCESSOR_COUNT = 0.2;

    private BuildWorkers() {}

    /** {@code processorCount} is the node's share of the host, and {@code threadCount} that of a build in the node. */
    public static WorkerSettings createSettings(long memoryBytes, double processorCount, int threadCount) {
        long heapBytes = memoryBytes - JVM_OVERHEAD_BYTES;
        return new WorkerSettings(
                JvmOptions.createWorkerCommand(WorkerMain.class, heapBytes),
                threadCount,
                Math.clamp(FLOOR_SHARE * processorCount, MIN_FLOOR_PROCESSOR_COUNT, Pacer.MIN_BUDGET),
                MIN_TABLE_BYTES);
    }

    public static void registerMetrics(PrometheusRegistry registry, BuildWorker worker) {
        GaugeWithCallback.builder()
                .name("quorate_build_worker_running")
                .help("Whether the worker process exists")
                .callback(callback -> callback.call(worker.getStatistics().isRunning() ? 1 : 0))
                .register(registry);
        registerCounter(
                registry,
                worker,
                "tasks",
                "Tasks that the worker has completed",
                BuildWorker.Statistics::workerTaskCount);
        registerCounter(
                registry,
                worker,
                "returned_tasks",
                "Tasks that the node has run instead, as when the worker was starved",
                BuildWorker.Statistics::nodeTaskCount);
        registerCounter(
                registry,
                worker,
                "failures",
                "Workers that could not start, died or hung",
                BuildWorker.Statistics::failureCount);
        registerCounter(
                registry,
                worker,
                "cpu_seconds",
                "The processor time of the workers",
                statistics -> statistics.processorNanos() / 1e9);
    }

    private static void registerCounter(
            PrometheusRegistry registry,
            BuildWorker worker,
            String nameSuffix,
            String help,
            ToDoubleFunction<BuildWorker.Statistics> getValue) {
        CounterWithCallback.builder()
                .name("quorate_build_worker_" + nameSuffix)
                .help(help)
                .callback(callback -> callback.call(getValue.applyAsDouble(worker.getStatistics())))
                .register(registry);
    }
}
