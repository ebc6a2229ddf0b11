package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Stores whose memtables, files and levels are a thousandth of those of a large node. */
class TreeShapeTest {
    private static final StoreOptions OPTIONS =
            new StoreOptions(2 << 20, 16 << 20, 256 << 20, 2, 0).divideTreeSizes(1000);
    private static final int VALUE_BYTES = 200;
    private static final int ROWS_PER_BATCH = 250;

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void compactionDebtOfOneKeyspaceDelaysOnlyItsOwnWrites() throws RocksDBException {
        try (Store store = Store.open(directory, OPTIONS)) {
            Keyspace indebted = openKeyspace(store, "indebted");
            RocksDB rocksDb = indebted.getRocksDb();
            // Keeps compactions enabled, because RocksDB applies no limits otherwise, but lets none begin.
            rocksDb.setOptions(
                    indebted.getHandle(),
                    MutableColumnFamilyOptions.builder()
                            .setLevel0FileNumCompactionTrigger(1000)
                            .setMaxBytesForLevelBase(1L << 30)
                            .build());

            while (indebted.countLevel0Files() < 100) {
                writeRandomRows(store, indebted, 1);
                store.flush();
            }

            assertThat(store.measureCompactionBacklog().level0FileCount()).isEqualTo(100);
            assertThat(rocksDb.getLongProperty("rocksdb.is-write-stopped")).isZero();
            assertThat(rocksDb.getLongProperty("rocksdb.actual-delayed-write-rate"))
                    .isZero();
            assertThat(indebted.getThrottle().recordWrite(1 << 20)).isPositive();
            assertThat(openKeyspace(store, "other").getThrottle().recordWrite(1 << 20))
                    .isZero();
        }
    }

    @Test
    void backlogHasTheInputOfTheCompactionOfLevel0() throws RocksDBException {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            Keyspace rows = openKeyspace(store, "rows");
            RocksDB rocksDb = rows.getRocksDb();
            rows.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(true)
                    .build());
            for (int round = 0; round < 2; round++) {
                rocksDb.compactRange(rows.getHandle());
                assertThat(store.measureCompactionBacklog().level0CompactionBytes())
                        .isZero();
                for (int batch = 0; batch < 80; batch++) {
                    writeRandomRows(store, rows, ROWS_PER_BATCH);
                }
                store.flush();
                assertThat(store.measureCompactionBacklog().level0CompactionBytes())
                        .isCloseTo(rows.getFileBytes(), within(1L << 20));
            }
        }
    }

    @Test
    void backlogOmitsTheLastLevelIfLevel0IsCompactedIntoAnEmptyOne() throws RocksDBException {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            Keyspace rows = openKeyspace(store, "rows");
            rows.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(true)
                    .setMaxBytesForLevelBase(1 << 20)
                    .build());
            for (int batch = 0; batch < 80; batch++) {
                writeRandomRows(store, rows, ROWS_PER_BATCH);
            }
            store.flush();
            rows.getRocksDb().compactRange(rows.getHandle());
            writeRandomRows(store, rows, 1);
            store.flush();

            assertThat(rows.getFileBytes()).isGreaterThan(2 << 20);
            assertThat(store.measureCompactionBacklog().level0CompactionBytes()).isZero();
        }
    }

    @Test
    void opensFewFilesAtAStart() throws RocksDBException {
        int rowCount = 200_000;
        try (Store store = Store.open(directory, OPTIONS)) {
            for (int count = 0; count < rowCount; count += ROWS_PER_BATCH) {
                writeRandomRows(store, openKeyspace(store, "rows"), ROWS_PER_BATCH);
            }
            store.flush();
            // A compaction at the start would open its input files.
            TestCompactions.waitUntilIdle(store);
        }

        try (Store store = Store.open(directory, OPTIONS)) {
            Keyspace rows = openKeyspace(store, "rows");
            rows.getRocksDb().pauseBackgroundWork();
            int fileCount = rows.getRocksDb().getLiveFilesMetaData().size();
            long initialReaderBytes = rows.readProperty("rocksdb.estimate-table-readers-mem");
            long estimatedRowCount = rows.estimateKeyCount();
            try (ReadView view = store.openReadView();
                    Cursor cursor = view.openCursor(rows, null, null, false)) {
                assertThat(Stream.generate(cursor::next)
                                .takeWhile(hasEntry -> hasEntry)
                                .count())
                        .isEqualTo(rowCount);
            }
            long readerBytes = rows.readProperty("rocksdb.estimate-table-readers-mem");
            rows.getRocksDb().continueBackgroundWork();

            assertThat(fileCount).isGreaterThan(300);
            assertThat(estimatedRowCount).isBetween(rowCount * 8L / 10, rowCount * 12L / 10);
            assertThat(initialReaderBytes).isLessThan(readerBytes / 2);
        }
    }

    @Test
    void keepsIndexAndFilterBlocksInTheCache() {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            Keyspace rows = openKeyspace(store, "rows");
            writeRandomRows(store, rows, 15_000);
            store.flush();

            assertThat(rows.readProperty("rocksdb.estimate-table-readers-mem")).isLessThan(rows.getFileBytes() / 500);
        }
    }

    private static Keyspace openKeyspace(Store store, String label) {
        return store.openKeyspaces(List.of(new KeyspaceName.Local(1, label))).getFirst();
    }

    private void writeRandomRows(Store store, Keyspace keyspace, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            store.getApplier().getBatch().put(keyspace, Arrays.copyOf(value, Long.BYTES), value);
        }
        store.getApplier().writeBatch();
    }
}
