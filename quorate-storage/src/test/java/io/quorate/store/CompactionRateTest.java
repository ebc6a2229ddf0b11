package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class CompactionRateTest {
    private static final int ROW_COUNT = 100;
    private static final int ROW_BYTES = 10_000;

    /** At this rate, the compaction would take 40 s. */
    private static final int BYTES_PER_SECOND = 50_000;

    @Test
    void limitsCompactionsButNotTheRowsOfFlushesAndReads(@TempDir Path directory) throws RocksDBException {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            Keyspace keyspace = store.openKeyspaces(List.of(new KeyspaceName.Local(1, "test")))
                    .getFirst();
            RocksOptions options = store.getGeneration().database().getOptions();
            options.setCompactionRate(BYTES_PER_SECOND);
            writeFile(store, keyspace);
            writeFile(store, keyspace);
            for (byte key = 0; key < ROW_COUNT; key++) {
                assertThat(keyspace.getRocksDb().get(keyspace.getHandle(), new byte[] {key}))
                        .hasSize(ROW_BYTES);
            }
            assertThat(options.pollCompactionReadBytes())
                    .as("a flush reads only the metadata of its files")
                    .isLessThan(ROW_COUNT * ROW_BYTES / 20);
            FutureTask<Boolean> compaction = new FutureTask<>(() -> {
                keyspace.getRocksDb().compactRange(keyspace.getHandle());
                return true;
            });
            Thread.ofPlatform().start(compaction);

            try {
                assertThatThrownBy(() -> compaction.get(500, TimeUnit.MILLISECONDS))
                        .isInstanceOf(TimeoutException.class);
            } finally {
                options.setCompactionRate(1L << 30);
                assertThat(compaction).succeedsWithin(Duration.ofMinutes(2));
            }
            assertThat(options.pollCompactionReadBytes()).isGreaterThan(ROW_COUNT * ROW_BYTES);
            assertThat(options.pollCompactionReadBytes()).isZero();
        }
    }

    private static void writeFile(Store store, Keyspace keyspace) {
        byte[] value = new byte[ROW_BYTES];
        new Random(1).nextBytes(value);
        store.getApplier().runTask(batch -> {
            for (byte key = 0; key < ROW_COUNT; key++) {
                batch.put(keyspace, new byte[] {key}, value);
            }
            return true;
        });
        store.flush();
    }
}
