package io.quorate.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.shadow.ShadowBuilder;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.platform.Threads;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.sql.ddl.DdlParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the main job's rewrite on one store, without replication or SQL. It prints the rate, the CPU time and written
 * bytes for each row, the CPU time of apply for each write, the longest pause of apply, and resident memory.
 *
 * <p>Arguments: directory, row count, writes a second, worker count, builds. With 0 builds it only loads the table, and
 * a copy of that directory saves a later run the load. System properties: {@code store.mib} is the store's memory,
 * {@code max.rows.per.second} the row limit, and {@code restart} crashes and reopens the store at 90% of each build,
 * after which the times of single threads omit those that have ended. For the cost of compactions, {@code tree.divisor}
 * scales the memtables, files and levels down, and {@code warm.up.seconds} and {@code ready.seconds} are the durations
 * of the writes before and after the build.
 */
final class BuildBenchmark implements ApplyExecutor, AutoCloseable {
    private static final int LOAD_BATCH_SIZE = 500;
    private static final int MAX_INSERT_COUNT = 10_000_000;
    private static final double RESTART_FRACTION = 0.9;
    private static final List<String> THREAD_NAMES = List.of("backfill", "migration", "rocksdb", "C1", "C2");

    private final Path directory;
    private final int workerCount;
    private final ApplyBenchmark writes;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final CompactionCounters compactions = new CompactionCounters();
    private Store store;
    private long applyNanos;
    private long unreportedWriteCount;

    private BuildBenchmark(Path directory, int rowCount, int workerCount) {
        this.directory = directory;
        this.workerCount = workerCount;
        store = openStore();
        boolean isLoaded = store.getAppliedIndex() > 0;
        writes = new ApplyBenchmark(store, rowCount + MAX_INSERT_COUNT);
        if (isLoaded) {
            IntStream.range(0, rowCount).forEach(_ -> writes.addRow());
            return;
        }
        for (int count = 0; count < rowCount; count += LOAD_BATCH_SIZE) {
            applyWrites(Math.min(LOAD_BATCH_SIZE, rowCount - count), writes::createInsert);
        }
        store.flush();
        new IndexLevelSizer(store).resizeLevels();
        waitForCompactions();
    }

    private void waitForCompactions() {
        while (store.getGeneration().database().getKeyspaces().listColumnFamilies().stream()
                .anyMatch(keyspace -> keyspace.readProperty("rocksdb.compaction-pending")
                                + keyspace.readProperty("rocksdb.num-running-compactions")
                        > 0)) {
            Threads.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        try (BuildBenchmark benchmark = new BuildBenchmark(
                Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]))) {
            for (int number = 1; number <= Integer.parseInt(arguments[4]); number++) {
                benchmark.measureBuild(number, Integer.parseInt(arguments[2]));
            }
        }
    }

    @Override
    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(() -> store.getApplier().runTask(task), tasks::add);
    }

    @Override
    public void close() {
        store.close();
    }

    private record Interval(long longestPauseNanos, long applyNanosPerWrite) {}

    private void measureBuild(int number, int writesPerSecond) throws IOException, InterruptedException {
        new IndexLevelSizer(store).resizeLevels();
        applyWritesFor(Duration.ofSeconds(Long.getLong("warm.up.seconds", 3)), writesPerSecond);
        Interval beforeBuild = applyWritesFor(Duration.ofSeconds(1), writesPerSecond);
        printCompactionCosts("warm-up");
        Map<String, Long> startCounters = readCounters();
        long startNanos = System.nanoTime();
        ShadowPlan plan = planRewrite(number);
        long longestPauseNanos = 0;
        if (Boolean.getBoolean("restart")) {
            try (ShadowBuilder builder = openBuilder(plan)) {
                longestPauseNanos = applyWritesUntil(
                                () -> builder.getProgress().fraction() >= RESTART_FRACTION, writesPerSecond)
                        .longestPauseNanos();
                // There is no log to replay.
                store.flush();
            }
            System.out.printf("restart_ms=%d ", measureRestart(plan).toMillis());
        }
        try (ShadowBuilder builder = openBuilder(plan)) {
            Interval build = applyWritesUntil(
                    () -> builder.getProgress().phase() == ShadowProgress.Phase.READY, writesPerSecond);
            long rowCount = builder.getProgress().copiedRowCount();
            System.out.printf("rows_per_second=%d ", SECONDS.toNanos(rowCount) / (System.nanoTime() - startNanos));
            readCounters()
                    .forEach((name, value) ->
                            System.out.printf("%s=%d ", name, (value - startCounters.get(name)) / rowCount));
            System.out.printf(
                    "apply_before_ns=%d apply_ns=%d longest_pause_ms=%d peak_resident_mib=%d failure=%s%n",
                    beforeBuild.applyNanosPerWrite(),
                    build.applyNanosPerWrite(),
                    NANOSECONDS.toMillis(Math.max(longestPauseNanos, build.longestPauseNanos())),
                    readProcessValue("status", "VmHWM") >> 10,
                    builder.getProgress().failure());
            printCompactionCosts("build");
            applyWritesFor(Duration.ofSeconds(Long.getLong("ready.seconds", 0)), writesPerSecond);
            printCompactionCosts("ready");
            builder.discard(store.getApplier().getBatch());
            store.getApplier().writeBatch();
        }
    }

    private void printCompactionCosts(String phase) {
        if (unreportedWriteCount > 0) {
            compactions.printCosts(phase, store, unreportedWriteCount);
            unreportedWriteCount = 0;
        }
    }

    /** Returns the time to open the store and the build, after which a node applies entries again. */
    private Duration measureRestart(ShadowPlan plan) {
        tasks.clear();
        store.close();
        long startNanos = System.nanoTime();
        store = openStore();
        try (ShadowBuilder _ = openBuilder(plan)) {
            return Duration.ofNanos(System.nanoTime() - startNanos);
        }
    }

    private Store openStore() {
        return Store.open(
                directory.resolve("store"),
                ApplyBenchmark.createStoreOptions().divideTreeSizes(Integer.getInteger("tree.divisor", 1)));
    }

    private ShadowBuilder openBuilder(ShadowPlan plan) {
        Path buildDirectory = directory.resolve("migrations", String.valueOf(plan.migrationId()));
        ShadowBuilder builder = store.getApplier()
                .runTask(_ ->
                        ShadowBuilder.open(store, this, new Pacer(workerCount), null, buildDirectory, plan, () -> {}));
        long maxRowsPerSecond = Long.getLong("max.rows.per.second", 0);
        builder.setControls(false, maxRowsPerSecond, maxRowsPerSecond == 0);
        return builder;
    }

    private Interval applyWritesFor(Duration duration, int writesPerSecond) throws InterruptedException {
        long endNanos = System.nanoTime() + (writesPerSecond == 0 ? 0 : duration.toNanos());
        return applyWritesUntil(() -> System.nanoTime() - endNanos >= 0, writesPerSecond);
    }

    private Interval applyWritesUntil(BooleanSupplier condition, int writesPerSecond) throws InterruptedException {
        long startNanos = System.nanoTime();
        long writeCount = 0;
        long longestPauseNanos = 0;
        applyNanos = 0;
        while (!condition.getAsBoolean()) {
            Runnable task = tasks.poll(1, MILLISECONDS);
            long stepNanos = System.nanoTime();
            if (task != null) {
                runMeasured(task);
            }
            long dueCount = Math.min(
                    LOAD_BATCH_SIZE, writesPerSecond * (stepNanos - startNanos) / SECONDS.toNanos(1) - writeCount);
            applyWrites(dueCount, writes::createMixedWrite);
            writeCount += dueCount;
            longestPauseNanos = Math.max(longestPauseNanos, System.nanoTime() - stepNanos);
        }
        unreportedWriteCount += writeCount;
        return new Interval(longestPauseNanos, applyNanos / Math.max(1, writeCount));
    }

    private ShadowPlan planRewrite(int number) {
        TableDefinition source = store.getCatalog().getTable("shop", "orders");
        TableDefinition target = DdlParser.parseAlterTable("""
ALTER TABLE orders MODIFY customer_id BIGINT NOT NULL, MODIFY amount DECIMAL(14,4) NOT NULL,
ADD COLUMN priority SMALLINT NOT NULL DEFAULT 0, ADD KEY by_status (status, created_at), ALGORITHM=COPY""", "shop")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();
        return new ShadowPlan(
                number,
                source,
                target.assignKeyspaceIds(store.getApplier()::allocateKeyspaceId),
                ZoneOffset.UTC,
                ValueCheck.NONE,
                ConversionVersion.LATEST);
    }

    private void applyWrites(long count, Supplier<byte[]> generator) {
        List<byte[]> payloads = Stream.generate(generator).limit(count).toList();
        Applier applier = store.getApplier();
        runMeasured(() -> {
            payloads.forEach(payload -> applier.apply(applier.getCurrentIndex(), payload));
            applier.writeBatch();
        });
    }

    private void runMeasured(Runnable applyStep) {
        applyNanos -= ApplyBenchmark.readThreadCpuNanos();
        applyStep.run();
        applyNanos += ApplyBenchmark.readThreadCpuNanos();
    }

    /** {@code cpu_ns} excludes only the calling thread, which generates and applies the writes. */
    private static Map<String, Long> readCounters() throws IOException {
        Map<String, Long> counters = new LinkedHashMap<>();
        counters.put(
                "cpu_ns",
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
                        - ApplyBenchmark.readThreadCpuNanos());
        for (String name : THREAD_NAMES) {
            counters.put(name + "_ns", ApplyBenchmark.readThreadsCpuNanos(name));
        }
        counters.put("written_bytes", readProcessValue("io", "write_bytes"));
        counters.put("read_bytes", readProcessValue("io", "read_bytes"));
        return counters;
    }

    private static long readProcessValue(String file, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", file)).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
