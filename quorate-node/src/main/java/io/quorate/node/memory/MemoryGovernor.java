package io.quorate.node.memory;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.NodeMemory;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.platform.AvailableMemory;
import io.quorate.platform.NativeMemory;
import io.quorate.platform.ResidentMemory;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the memory of a node of the standard profile, and resizes its row cache to fill the budget. Thread-safe. */
public final class MemoryGovernor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryGovernor.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final int SAMPLES_PER_TRIM = 10;
    private static final int SAMPLES_PER_TABLE_SIZE = 50;

    /** Stays available for the pages of code and of the log, and for what grows between two samples. */
    private static final long MIN_MARGIN_BYTES = 160L << 20;

    private static final int MACHINE_BYTES_PER_MARGIN_BYTE = 16;

    private final NodeMemory memory;
    private final Store store;
    private final AvailableMemory available = new AvailableMemory();
    private final long marginBytes =
            Math.max(MIN_MARGIN_BYTES, NativeMemory.getMachineBytes() / MACHINE_BYTES_PER_MARGIN_BYTE);
    private final RowCachePolicy policy;
    private final PeriodicTask task;
    private volatile @Nullable BuildWorker worker;
    private volatile MemoryUsage usage = new MemoryUsage(0, 0, 0, 0, 0, 0);
    private volatile long limitBytes;
    private long sampleCount;
    private boolean isClosed;

    /** {@code store} has the options of {@link #createStoreOptions}. */
    public MemoryGovernor(NodeMemory memory, Store store, PrometheusRegistry registry) {
        this.memory = memory;
        this.store = store;
        policy = new RowCachePolicy(
                memory.budgetBytes(),
                StoreOptions.forMemory(memory.getStoreBytes()).rowCacheBytes());
        LOG.info("memory_budget={} MiB", memory.budgetBytes() >> 20);
        GaugeWithCallback.builder()
                .name("quorate_memory_bytes")
                .help(
                        "The node's budget, its resident memory with the build worker, and the row cache's part and limit")
                .labelNames("kind")
                .callback(this::reportMetrics)
                .register(registry);
        task = PeriodicTask.start("govern memory", SAMPLE_INTERVAL, this::adjustMemory);
    }

    /** The row cache gets address space for the most that it may use. */
    public static StoreOptions createStoreOptions(NodeMemory memory) {
        StoreOptions options = StoreOptions.forMemory(memory.getStoreBytes());
        long maxBytes = Math.min(memory.budgetBytes(), NativeMemory.getMachineBytes()) - memory.getHeapBytes();
        return new AvailableMemory().isOvercommitAllowed() && maxBytes > options.rowCacheBytes()
                ? options.withRowCacheBytes(maxBytes)
                : options;
    }

    public void includeWorker(BuildWorker newWorker) {
        worker = newWorker;
    }

    private void reportMetrics(GaugeWithCallback.Callback gauge) {
        gauge.call((double) memory.budgetBytes(), "budget");
        gauge.call((double) usage.residentBytes(), "resident");
        gauge.call((double) usage.rowCacheBytes(), "row_cache");
        gauge.call((double) limitBytes, "row_cache_limit");
    }

    private synchronized void adjustMemory() {
        if (isClosed) {
            return;
        }
        usage = measureUsage();
        BuildWorker current = worker;
        if (current != null && policy.lacksMemoryForWorker(usage)) {
            current.killProcess("the node lacks memory for it: resident_mib=%d, budget_mib=%d"
                    .formatted(usage.residentBytes() >> 20, memory.budgetBytes() >> 20));
        }
        long previousLimitBytes = limitBytes;
        limitBytes = policy.updateLimit(usage);
        // An installed snapshot has a new cache, so an unchanged limit is set too.
        store.setRowCacheLimit(limitBytes);
        // A trim makes later allocations take page faults, so it is the last resort.
        if (limitBytes >= previousLimitBytes && policy.isExceeded(usage) && sampleCount % SAMPLES_PER_TRIM == 0) {
            ResidentMemory.trimAllocator();
        }
        sampleCount++;
    }

    private MemoryUsage measureUsage() {
        BuildWorker current = worker;
        OptionalLong workerPid = current == null ? OptionalLong.empty() : current.findPid();
        long workerBytes = workerPid.isPresent() ? ResidentMemory.measureBytes(workerPid.getAsLong()) : 0;
        Runtime runtime = Runtime.getRuntime();
        return new MemoryUsage(
                ResidentMemory.measureBytes(ProcessHandle.current().pid()) + workerBytes,
                store.getRowCacheBytes(),
                Math.max(0, runtime.maxMemory() - runtime.totalMemory()),
                workerPid.isPresent() ? Math.max(0, memory.getWorkerBytes() - workerBytes) : 0,
                available.measureBytes() - marginBytes,
                sampleCount % SAMPLES_PER_TABLE_SIZE == 0 ? store.estimateTableBytes() : usage.tableBytes());
    }

    /** Returns once no sample uses the store. */
    @Override
    public synchronized void close() {
        isClosed = true;
        task.close();
    }
}
