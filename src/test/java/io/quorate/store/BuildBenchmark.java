package io.quorate.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.shadow.ShadowBuilder;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.DdlParser;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Measures the main job's rewrite on one store, without replication or SQL: its rate, its CPU time and written bytes
 * for each row, and the longest pause of apply. Arguments: directory, row count, writes a second, worker count, builds.
 */
final class BuildBenchmark implements ApplyExecutor {
    private static final int LOAD_BATCH_SIZE = 500;
    private static final int MAX_INSERT_COUNT = 10_000_000;

    private final Store store;
    private final ApplyBenchmark writes;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    private BuildBenchmark(Store store, int rowCount) {
        this.store = store;
        writes = new ApplyBenchmark(store, rowCount + MAX_INSERT_COUNT);
        for (int count = 0; count < rowCount; count += LOAD_BATCH_SIZE) {
            applyWrites(LOAD_BATCH_SIZE, writes::createInsert);
        }
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        try (Store store = Store.open(directory.resolve("store"), StoreOptions.forMemory(2L << 30))) {
            BuildBenchmark benchmark = new BuildBenchmark(store, Integer.parseInt(arguments[1]));
            for (int number = 1; number <= Integer.parseInt(arguments[4]); number++) {
                benchmark.measureBuild(
                        number,
                        directory.resolve("migrations", "" + number),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]));
            }
        }
    }

    @Override
    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(() -> store.getApplier().runTask(task), tasks::add);
    }

    private void measureBuild(int number, Path directory, int writesPerSecond, int workerCount)
            throws IOException, InterruptedException {
        long startCpuNanos = readOtherThreadsCpuNanos();
        long startBytes = readProcessValue("io", "write_bytes");
        long startNanos = System.nanoTime();
        long writeCount = 0;
        long longestPauseNanos = 0;
        try (ShadowBuilder builder =
                ShadowBuilder.open(store, this, new Pacer(workerCount), directory, planRewrite(number), () -> {})) {
            builder.setControls(false, 0, true);
            while (builder.getProgress().phase() != ShadowProgress.Phase.READY) {
                Runnable task = tasks.poll(1, MILLISECONDS);
                long stepNanos = System.nanoTime();
                if (task != null) {
                    task.run();
                }
                long dueCount = Math.min(
                        LOAD_BATCH_SIZE, writesPerSecond * (stepNanos - startNanos) / SECONDS.toNanos(1) - writeCount);
                applyWrites(dueCount, writes::createMixedWrite);
                writeCount += dueCount;
                longestPauseNanos = Math.max(longestPauseNanos, System.nanoTime() - stepNanos);
            }
            ShadowProgress progress = builder.getProgress();
            long rowCount = progress.copiedRowCount();
            System.out.printf(
                    "rows_per_second=%d cpu_ns=%d written_bytes=%d longest_pause_ms=%d resident_mib=%d failure=%s%n",
                    SECONDS.toNanos(rowCount) / (System.nanoTime() - startNanos),
                    (readOtherThreadsCpuNanos() - startCpuNanos) / rowCount,
                    (readProcessValue("io", "write_bytes") - startBytes) / rowCount,
                    NANOSECONDS.toMillis(longestPauseNanos),
                    readProcessValue("status", "VmRSS") >> 10,
                    progress.failure());
            builder.discard(store.getApplier().getBatch());
            store.getApplier().writeBatch();
        }
    }

    private ShadowPlan planRewrite(int number) {
        TableDefinition source = store.getCatalog().getTable("shop", "orders");
        TableDefinition target = DdlParser.parseAlterTable("""
ALTER TABLE orders MODIFY customer_id BIGINT NOT NULL, MODIFY amount DECIMAL(14,4) NOT NULL,
ADD COLUMN priority SMALLINT NOT NULL DEFAULT 0, ADD KEY by_status (status, created_at), ALGORITHM=COPY""", "shop")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();
        return new ShadowPlan(
                number, source, target.assignKeyspaceIds(store.getApplier()::allocateKeyspaceId), ZoneOffset.UTC);
    }

    private void applyWrites(long count, Supplier<byte[]> payloads) {
        long appliedIndex = store.getAppliedIndex();
        for (int offset = 1; offset <= count; offset++) {
            store.getApplier().apply(appliedIndex + offset, payloads.get());
        }
        store.getApplier().writeBatch();
    }

    /** The calling thread generates and applies the writes. */
    private static long readOtherThreadsCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
                - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long readProcessValue(String file, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", file)).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
