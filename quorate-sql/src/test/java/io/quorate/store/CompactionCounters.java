package io.quorate.store;

import io.quorate.store.payload.StoreException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;

/** Prints what flushes and compactions have cost for each keyspace and output level since the previous call. */
final class CompactionCounters {
    private static final long MIN_PRINTED_FILE_BYTES = 1 << 20;

    private final Map<String, Double> previousValues = new HashMap<>();

    /** The costs are divided by {@code writeCount}. */
    void printCosts(String phase, Store store, long writeCount) {
        double totalBytes = 0;
        double totalNanos = 0;
        long fileBytes = 0;
        for (Keyspace keyspace : store.getGeneration().database().getKeyspaces().listColumnFamilies().stream()
                .filter(candidate -> candidate.getFileBytes() >= MIN_PRINTED_FILE_BYTES)
                .sorted(Comparator.comparing(Keyspace::toString))
                .toList()) {
            Map<String, String> statistics = readStatistics(keyspace);
            StringBuilder line = new StringBuilder("  %-18s".formatted(keyspace.getName()));
            for (LevelMetaData level : keyspace.getRocksDb()
                    .getColumnFamilyMetaData(keyspace.getHandle())
                    .levels()) {
                String prefix = "compaction.L" + level.level();
                double bytes = takeIncrease(keyspace, statistics, prefix + ".WriteGB") * (1 << 30) / writeCount;
                double nanos = takeIncrease(keyspace, statistics, prefix + ".CompMergeCPU") * 1e9 / writeCount;
                if (bytes > 0 || level.size() > 0) {
                    line.append(" | L%d %d files %d MiB: %.0f B %.0f ns"
                            .formatted(level.level(), level.files().size(), level.size() >> 20, bytes, nanos));
                }
                totalBytes += bytes;
                totalNanos += nanos;
            }
            fileBytes += keyspace.getFileBytes();
            System.out.println(line);
        }
        System.out.printf(
                "%s: write_count=%d bytes_per_write=%.0f cpu_ns_per_write=%.0f file_mib=%d pending_mib=%d%n",
                phase,
                writeCount,
                totalBytes,
                totalNanos,
                fileBytes >> 20,
                store.measureCompactionBacklog().pendingBytes() >> 20);
    }

    private static Map<String, String> readStatistics(Keyspace keyspace) {
        try {
            return keyspace.getRocksDb().getMapProperty(keyspace.getHandle(), "rocksdb.cfstats");
        } catch (RocksDBException e) {
            throw new StoreException("cannot read the statistics of " + keyspace, e);
        }
    }

    private double takeIncrease(Keyspace keyspace, Map<String, String> statistics, String name) {
        double value = Double.parseDouble(statistics.getOrDefault(name, "0"));
        Double previous = previousValues.put(keyspace + name, value);
        return previous == null ? value : value - previous;
    }
}
