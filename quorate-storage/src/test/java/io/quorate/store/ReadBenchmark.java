package io.quorate.store;

import io.quorate.platform.PageCache;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

/**
 * Measures one node's reads of a table that is neither in its caches nor in the page cache, without sockets or SQL, and
 * checks every result. Arguments: directory, row count, and any number of {@link ReadScenario}s.
 *
 * <pre>
 * mvn -q package -DskipTests
 * java --enable-native-access=ALL-UNNAMED -cp target/quorate.jar:quorate-storage/target/test-classes \
 *   io.quorate.store.ReadBenchmark DIRECTORY 4000000 rate=12500 path=worker,loops=8,rate=0
 * </pre>
 *
 * <p>The first run loads 1.3 GB into the directory, which must be on a disk. The caches get the share of the table that they
 * have with 32 million rows and 2 GiB. In the output, {@code miss_cpu_us} is the CPU time beyond that of the same load on
 * cached rows, divided by the blocks read, and latencies are p50/p99. {@code miss_machine_cpu_us} includes interrupts, and
 * needs an idle machine.
 */
final class ReadBenchmark implements AutoCloseable {
    /** At 20,000 disk reads/s the page cache then holds about 20 MB on average. */
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(250);

    private static final String WARM_UP = "rate=0,millis=4000";

    /** The latencies are sorted. */
    record Measurement(ReadUsage usage, long[] pointNanos, long[] rangeNanos, long rowCount, long blockingCount) {
        int getRequestCount() {
            return pointNanos.length + rangeNanos.length;
        }

        double getCpuMicrosPerRequest() {
            return usage.cpuNanos() / 1e3 / getRequestCount();
        }

        double getMachineMicrosPerRequest() {
            return usage.machineCpuNanos() / 1e3 / getRequestCount();
        }
    }

    private final ExecutorService workers =
            Executors.newCachedThreadPool(Thread.ofPlatform().name("worker-", 1).factory());
    private final ScheduledExecutorService evictor = Executors.newSingleThreadScheduledExecutor();
    private final Map<ReadScenario, Measurement> controls = new HashMap<>();
    private final LongAdder blockingCount = new LongAdder();
    private final ReadDataset dataset;
    private final Store store;
    private final TableDefinition table;

    ReadBenchmark(ReadDataset dataset) {
        this.dataset = dataset;
        store = dataset.openStore();
        table = ReadDataset.getTable(store);
    }

    static void main(String[] arguments)
            throws IOException, RocksDBException, ExecutionException, InterruptedException {
        List<String> labels = Arrays.asList(arguments).subList(2, arguments.length);
        List<ReadScenario> scenarios = labels.stream().map(ReadScenario::parse).toList();
        ReadDataset dataset = ReadDataset.openOrCreate(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        try (ReadBenchmark benchmark = new ReadBenchmark(dataset)) {
            benchmark.table.indexes().forEach(index -> System.out.println(benchmark.describeLevels(index)));
            for (String path : scenarios.stream()
                    .map(scenario -> scenario.getText("path"))
                    .distinct()
                    .toList()) {
                var _ = benchmark.measureScenario(ReadScenario.parse(WARM_UP + ",path=" + path));
            }
            for (int i = 0; i < scenarios.size(); i++) {
                System.out.println(labels.get(i) + ": " + benchmark.reportScenario(scenarios.get(i)));
            }
        }
    }

    private String reportScenario(ReadScenario scenario) throws IOException, ExecutionException, InterruptedException {
        Measurement result = measureAfterWarmUp(scenario);
        // Second, because the compilation of the paced code would be a large part of its CPU time.
        ReadScenario control = scenario.toCachedControl();
        if (!controls.containsKey(control)) {
            controls.put(control, measureAfterWarmUp(control));
        }
        Measurement cached = controls.get(control);
        ReadUsage usage = result.usage();
        double readsPerRequest = (double) usage.countBlockReads() / result.getRequestCount();
        return ("requests_per_second=%.0f cpu_us=%.1f cached_cpu_us=%.1f miss_cpu_us=%.1f"
                        + " miss_machine_cpu_us=%.1f reads_per_request=%.2f reads_per_row=%.2f bytes_per_row=%.0f bytes_per_read=%.0f point_us=%s range_us=%s blocking_lookups=%d")
                .formatted(
                        result.getRequestCount() * 1e9 / usage.elapsedNanos(),
                        result.getCpuMicrosPerRequest(),
                        cached.getCpuMicrosPerRequest(),
                        (result.getCpuMicrosPerRequest() - cached.getCpuMicrosPerRequest()) / readsPerRequest,
                        (result.getMachineMicrosPerRequest() - cached.getMachineMicrosPerRequest()) / readsPerRequest,
                        readsPerRequest,
                        (double) usage.countBlockReads() / result.rowCount(),
                        (double) usage.diskBytes() / result.rowCount(),
                        (double) usage.diskBytes() / usage.countBlockReads(),
                        formatPercentiles(result.pointNanos()),
                        formatPercentiles(result.rangeNanos()),
                        result.blockingCount());
    }

    private Measurement measureAfterWarmUp(ReadScenario scenario)
            throws IOException, ExecutionException, InterruptedException {
        var _ = measureScenario(scenario, scenario.getDuration().dividedBy(3));
        return measureScenario(scenario);
    }

    Measurement measureScenario(ReadScenario scenario) throws IOException, ExecutionException, InterruptedException {
        return measureScenario(scenario, scenario.getDuration());
    }

    private Measurement measureScenario(ReadScenario scenario, Duration duration)
            throws IOException, ExecutionException, InterruptedException {
        Function<ReadPath.Listener, ReadPath> pathFactory = selectPath(scenario);
        evictTableFiles();
        long intervalMillis = EVICTION_INTERVAL.toMillis();
        // The CPU time of the evictions is counted, as a substitute for that of the kernel's page reclaim.
        Future<?> evictions = evictor.scheduleAtFixedRate(
                this::evictTableFiles, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("loop-", 1).factory())) {
            ReadUsage before = ReadUsage.readCounters();
            List<Future<ReadLoop.Result>> loops = threads.invokeAll(Stream.<Callable<ReadLoop.Result>>generate(
                            () -> () -> new ReadLoop(dataset, table, scenario).runRequests(duration, pathFactory))
                    .limit(scenario.getNumber("loops"))
                    .toList());
            ReadUsage usage = ReadUsage.readCounters().subtract(before);
            for (Future<?> loop : loops) {
                loop.get();
            }
            if (evictions.isDone()) {
                evictions.get();
            }
            List<ReadLoop.Result> results =
                    loops.stream().map(Future::resultNow).toList();
            return new Measurement(
                    usage,
                    mergeLatencies(results.stream().map(ReadLoop.Result::pointNanos)),
                    mergeLatencies(results.stream().map(ReadLoop.Result::rangeNanos)),
                    results.stream().mapToLong(ReadLoop.Result::rowCount).sum(),
                    blockingCount.sumThenReset());
        } finally {
            evictions.cancel(false);
        }
    }

    private Function<ReadPath.Listener, ReadPath> selectPath(ReadScenario scenario) {
        return switch (scenario.getText("path")) {
            case "lookup" -> {
                store.prepareLookups();
                yield listener -> new LookupReadPath(store, blockingCount, listener);
            }
            case "worker" -> listener -> new BlockingReadPath(store, workers, listener);
            case "loop" -> listener -> new BlockingReadPath(store, Runnable::run, listener);
            default ->
                throw new IllegalArgumentException(
                        "path=%s, expected lookup, worker or loop".formatted(scenario.getText("path")));
        };
    }

    private void evictTableFiles() {
        try {
            for (LiveFileMetaData file :
                    store.getGeneration().database().getRocksDb().getLiveFilesMetaData()) {
                var _ = PageCache.evictFile(Path.of(file.path(), file.fileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String describeLevels(IndexDefinition index) {
        try (ReadView view = store.openReadView()) {
            Keyspace keyspace = view.getKeyspace(index.keyspaceId());
            return keyspace.getRocksDb().getColumnFamilyMetaData(keyspace.getHandle()).levels().stream()
                    .filter(level -> level.size() > 0)
                    .map(level -> "L%d=%d/%.1fMB"
                            .formatted(level.level(), level.files().size(), level.size() / 1e6))
                    .collect(Collectors.joining(" ", index.name() + ": ", ""));
        }
    }

    private static long[] mergeLatencies(Stream<long[]> latencies) {
        return latencies.flatMapToLong(Arrays::stream).sorted().toArray();
    }

    private static String formatPercentiles(long[] sortedNanos) {
        return sortedNanos.length == 0
                ? "none"
                : sortedNanos[sortedNanos.length / 2] / 1000 + "/"
                        + sortedNanos[(int) (sortedNanos.length * 0.99)] / 1000;
    }

    @Override
    public void close() {
        evictor.close();
        workers.close();
        store.close();
    }
}
