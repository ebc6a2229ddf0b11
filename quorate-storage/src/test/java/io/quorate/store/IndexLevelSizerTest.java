package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.IndexDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class IndexLevelSizerTest {
    private static final StoreOptions OPTIONS = StoreOptions.SMALL.divideTreeSizes(16);
    private static final int BATCH_COUNT = 60;
    private static final int ROWS_PER_BATCH = 500;

    @Test
    void shrinksTheBaseLevelOfLargeSecondaryIndexesOnly(@TempDir Path directory) throws RocksDBException {
        long defaultBytes = OPTIONS.baseLevelBytes();
        try (Store store = Store.open(directory, OPTIONS)) {
            ApplyBenchmark orders = new ApplyBenchmark(store, BATCH_COUNT * ROWS_PER_BATCH);
            IndexLevelSizer sizer = new IndexLevelSizer(store);
            sizer.resizeLevels();
            assertThat(listBaseLevelBytes(store)).containsExactly(defaultBytes, defaultBytes, defaultBytes);

            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                orders.applyBatch(Stream.generate(orders::createInsert)
                        .limit(ROWS_PER_BATCH)
                        .toList());
            }
            store.flush();
            sizer.resizeLevels();

            assertThat(listBaseLevelBytes(store)).containsExactly(defaultBytes, defaultBytes / 4, defaultBytes / 4);
        }
    }

    private static List<Long> listBaseLevelBytes(Store store) throws RocksDBException {
        List<Long> sizes = new ArrayList<>();
        try (ReadView view = store.openReadView()) {
            for (IndexDefinition index :
                    view.getCatalog().getTable("shop", "orders").indexes()) {
                Keyspace keyspace = view.getKeyspace(index.keyspaceId());
                sizes.add(keyspace.getRocksDb().getOptions(keyspace.getHandle()).maxBytesForLevelBase());
            }
        }
        return sizes;
    }
}
