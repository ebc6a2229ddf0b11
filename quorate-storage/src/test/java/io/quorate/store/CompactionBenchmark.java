package io.quorate.store;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts the bytes and CPU time of flushes and compactions. Arguments: directory, rows, writes, rows/s of the load, writes/s. */
final class CompactionBenchmark {
    static void main(String[] arguments) throws Exception {
        int rowCount = Integer.parseInt(arguments[1]);
        int writeCount = Integer.parseInt(arguments[2]);
        StoreOptions options = ApplyBenchmark.createStoreOptions().divideTreeSizes(Integer.getInteger("divisor", 1));
        try (Store store = Store.open(Path.of(arguments[0]), options)) {
            ApplyBenchmark benchmark = new ApplyBenchmark(store, rowCount + writeCount);
            runPhase("load", store, benchmark, rowCount, Integer.parseInt(arguments[3]), benchmark::createInsert);
            runPhase("mix", store, benchmark, writeCount, Integer.parseInt(arguments[4]), benchmark::createMixedWrite);
        }
    }

    private static void runPhase(String name, Store store, ApplyBenchmark benchmark, int count, int rate, Supplier<byte[]> payloads) throws Exception {
        long cpuNanos = -ApplyBenchmark.readThreadsCpuNanos("rocksdb");
        double[] before = readWrittenMebibytes(store);
        long startNanos = System.nanoTime();
        long peakPending = 0;
        int peakLevel0 = 0;
        for (int done = 0; done < count; done += 500) {
            benchmark.applyBatch(Stream.generate(payloads).limit(500).toList());
            if (done == 100_000 && System.getProperty("variant").contains("index")) {
                try (ReadView view = store.openReadView()) {
                    for (var index : view.getCatalog().getTable("shop", "orders").indexes().subList(1, 3)) {
                        view.getKeyspace(index.keyspaceId()).setOptions(org.rocksdb.MutableColumnFamilyOptions.builder()
                                .setMaxBytesForLevelBase(ApplyBenchmark.createStoreOptions().baseLevelBytes() / Integer.getInteger("divisor") / 4).build());
                    }
                }
            }
            CompactionBacklog backlog = store.measureCompactionBacklog();
            peakPending = Math.max(peakPending, backlog.pendingBytes());
            peakLevel0 = Math.max(peakLevel0, backlog.level0FileCount());
            java.util.concurrent.locks.LockSupport.parkNanos(startNanos + done * 1_000_000_000L / rate - System.nanoTime());
        }
        long endNanos = System.nanoTime();
        long endPending = store.measureCompactionBacklog().pendingBytes();
        while (Long.getLong("compaction.mib") == null && store.measureCompactionBacklog().pendingBytes() > 0) {
            Thread.sleep(20);
        }
        cpuNanos += ApplyBenchmark.readThreadsCpuNanos("rocksdb");
        double[] after = readWrittenMebibytes(store);
        StringBuilder written = new StringBuilder();
        for (int i = 0; i < after.length; i++) {
            written.append(after[i] - before[i] < 1 ? "" : " %.0f".formatted((after[i] - before[i]) * (1 << 20) / count));
        }
        System.out.printf("%s %s: %.1fs settle=%.1fs cpu_ns=%d bytes=[%s ] pending=%d l0=%d size=%d%n", System.getProperty("variant"), name, (endNanos - startNanos) / 1e9,
                (System.nanoTime() - endNanos) / 1e9, cpuNanos / count, written, peakPending >> 20, peakLevel0, store.estimateTableBytes() >> 20);
        System.out.print("  end pending=" + (endPending >> 20));
        for (Keyspace keyspace : store.getGeneration().database().getKeyspaces().listColumnFamilies()) {
            if (keyspace.getFileBytes() > 1 << 20) {
                System.out.print(" | " + keyspace.readTextProperty("rocksdb.levelstats").lines().skip(2).map(line -> line.trim().split(" +")).filter(level -> !level[1].equals("0")).map(level -> "L" + level[0] + "=" + level[1] + "/" + level[2]).toList());
            }
        }
        System.out.println();
        if (Boolean.getBoolean("verbose")) {
            for (Keyspace keyspace : store.getGeneration().database().getKeyspaces().listColumnFamilies()) {
                if (keyspace.getFileBytes() > 1 << 20) {
                    keyspace.readTextProperty("rocksdb.cfstats-no-file-histogram").lines().filter(line -> line.matches(" *(Level|L\\d|Sum).*")).forEach(line -> System.out.println(line.substring(0, 190)));
                }
            }
        }
    }

    private static double[] readWrittenMebibytes(Store store) throws Exception {
        double[] result = new double[64];
        for (Keyspace keyspace : store.getGeneration().database().getKeyspaces().listColumnFamilies()) {
            Map<String, String> stats = keyspace.getRocksDb().getMapProperty(keyspace.getHandle(), "rocksdb.cfstats");
            result[keyspace.getColumnFamilyId()] = Double.parseDouble(stats.get("compaction.Sum.WriteGB")) * 1024;
        }
        return result;
    }
}
