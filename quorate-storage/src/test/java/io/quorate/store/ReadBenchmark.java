package io.quorate.store;

import io.quorate.platform.PageCacheEviction;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.io.IOException;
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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * Measures one node's reads of a table that is neither in its caches nor in the page cache, without sockets or SQL, and
 * checks every result. Arguments: directory, row count, and any number of {@link ReadScenario}s. docs/development.md
 * describes the output.
 */
final class ReadBenchmark implements AutoCloseable {
    /** At 20,000 disk reads/s the page cache then holds about 20 MB on average. */
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(250);

    private static final String WARM_UP = "rate=0,millis=3000";

    /** The latencies are sorted. */
    record Measurement(ReadUsage usage, long[] pointNanos, long[] rangeNanos, long rowCount) {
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
    private final ReadDataset dataset;
    private final Store store;
    private final PrototypeState state;
    private final Map<Integer, MultiGetReadPath.Batcher> batchers = new HashMap<>();
    private final TableDefinition table;

    ReadBenchmark(ReadDataset dataset) {
        this.dataset = dataset;
        store = dataset.openStore();
        table = ReadDataset.getTable(store);
        state = new PrototypeState(store, ReadDataset.getStoreOptions(dataset.getRowCount()));
    }

    static void main(String[] arguments) throws IOException, RocksDBException, ExecutionException, InterruptedException {
        List<String> scenarios = Arrays.asList(arguments).subList(2, arguments.length);
        ReadDataset dataset = ReadDataset.openOrCreate(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        try (ReadBenchmark benchmark = new ReadBenchmark(dataset)) {
            if (scenarios.isEmpty()) {
                benchmark.table.indexes().forEach(index -> System.out.println(benchmark.describeLevels(index)));
                System.out.println(benchmark.state.rowTree + "\n" + benchmark.state.indexTree);
            }
            for (String scenario : scenarios) {
                if (scenario.startsWith("+")) {
                    // Warms the caches and the compiler.
                    var _ = benchmark.measureScenario(ReadScenario.parse(scenario.substring(1)));
                    continue;
                }
                System.out.println(scenario + ": " + benchmark.reportScenario(ReadScenario.parse(scenario)));
            }
        }
    }

    String reportScenario(ReadScenario scenario) throws IOException, ExecutionException, InterruptedException {
        ReadScenario control = scenario.toCachedControl();
        if (!controls.containsKey(control)) {
            controls.put(control, measureAfterWarmUp(control));
        }
        Measurement cached = controls.get(control);
        Measurement result = measureAfterWarmUp(scenario);
        ReadUsage usage = result.usage();
        double readsPerRequest = (double) usage.blockReadCount() / result.getRequestCount();
        if (Boolean.getBoolean("reads.counts")) {
            System.out.println(Arrays.stream(PrototypeState.Counter.values())
                    .map(counter -> counter + "=" + counter.total.sum())
                    .collect(Collectors.joining(" ")));
        }
        // Requests/s, CPU, cached CPU, CPU a miss, machine CPU a miss, reads a request, bytes a read, batch size, latencies.
        return "%.0f %.1f %.1f %.1f %.0f %.2f %.0f %.1f %s %s"
                .formatted(
                        result.getRequestCount() * 1e9 / usage.elapsedNanos(),
                        result.getCpuMicrosPerRequest(),
                        cached.getCpuMicrosPerRequest(),
                        (result.getCpuMicrosPerRequest() - cached.getCpuMicrosPerRequest()) / readsPerRequest,
                        (result.getMachineMicrosPerRequest() - cached.getMachineMicrosPerRequest()) / readsPerRequest,
                        readsPerRequest,
                        (double) usage.diskBytes() / usage.blockReadCount(),
                        (double) PrototypeState.Counter.SUBMITTED_READS.total.sum()
                                / Math.max(1, PrototypeState.Counter.SUBMISSIONS.total.sum()),
                        formatPercentiles(result.pointNanos()),
                        formatPercentiles(result.rangeNanos()));
    }

    private Measurement measureAfterWarmUp(ReadScenario scenario)
            throws IOException, ExecutionException, InterruptedException {
        var _ = measureScenario(scenario, scenario.getDuration().dividedBy(3));
        Arrays.stream(PrototypeState.Counter.values()).forEach(counter -> counter.total.reset());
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
            long endNanos = System.nanoTime() + duration.toNanos();
            List<Future<ReadLoop.Result>> loops = threads.invokeAll(Stream.<Callable<ReadLoop.Result>>generate(
                            () -> () -> new ReadLoop(dataset, table, scenario).runUntil(endNanos, pathFactory))
                    .limit(scenario.getNumber("loops"))
                    .toList());
            ReadUsage usage = ReadUsage.readCounters().subtract(before);
            for (Future<?> loop : loops) {
                loop.get();
            }
            if (evictions.isDone()) {
                evictions.get();
            }
            List<ReadLoop.Result> results = loops.stream().map(Future::resultNow).toList();
            return new Measurement(
                    usage,
                    mergeLatencies(results.stream().map(ReadLoop.Result::pointNanos)),
                    mergeLatencies(results.stream().map(ReadLoop.Result::rangeNanos)),
                    results.stream().mapToLong(ReadLoop.Result::rowCount).sum());
        } finally {
            evictions.cancel(false);
        }
    }

    private Function<ReadPath.Listener, ReadPath> selectPath(ReadScenario scenario) {
        return switch (scenario.getText("path")) {
            case "worker" -> listener -> new BlockingReadPath(store, workers, listener);
            case "loop" -> listener -> new BlockingReadPath(store, Runnable::run, listener);
            case "own", "retry" -> listener -> new AsynchronousReadPath(state, scenario, workers, listener);
            case "miss-worker" ->
                listener -> new MultiGetReadPath(state, null, new BlockingReadPath(store, workers, listener), listener);
            case "multiget" -> {
                var batcher = batchers.computeIfAbsent(
                        scenario.getNumber("threads"), count -> new MultiGetReadPath.Batcher(state, count));
                yield listener -> new MultiGetReadPath(state, batcher, null, listener);
            }
            default ->
                throw new IllegalArgumentException("path=%s, expected worker or loop".formatted(scenario.getText("path")));
        };
    }

    private void evictTableFiles() {
        store.getGeneration()
                .database()
                .getRocksDb()
                .getLiveFilesMetaData()
                .forEach(file -> PageCacheEviction.evictFile(Path.of(file.path(), file.fileName())));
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
