package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTimeLimitTest {
    @Test
    void flushesOnceApplyHasUsedTheLimitSinceAnyFlush(@TempDir Path directory) {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            long entryNanos = ReplayTimeLimit.MAX_UNFLUSHED_TIME.toNanos() / 2;
            ReplayTimeLimit limit = new ReplayTimeLimit(store, () -> store.getAppliedIndex() * entryNanos);
            List<Long> flushedIndexes = new ArrayList<>();

            for (long index = 1; index <= 6; index++) {
                store.getApplier().skipEntry(index);
                store.getApplier().writeBatch();
                if (index == 3) {
                    store.flush();
                }
                limit.flushIfDue();
                flushedIndexes.add(store.getFlushedIndex());
            }

            assertThat(flushedIndexes).containsExactly(0L, 2L, 3L, 3L, 5L, 5L);
        }
    }
}
