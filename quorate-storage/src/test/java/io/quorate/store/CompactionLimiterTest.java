package io.quorate.store;

import static io.quorate.testing.Polling.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionLimiterTest {
    @Test
    void flushesWithoutSpaceForCompactionsAndEndsTheirStarvation(@TempDir Path directory) {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            Database database = store.getGeneration().database();
            Keyspace keyspace = store.openKeyspaces(List.of(new KeyspaceName.Local(1, "delta")))
                    .getFirst();
            CompactionLimiter limiter = new CompactionLimiter(store, () -> -1);
            limiter.updateLimit();

            waitUntil("compactions are refused", () -> {
                database.getRocksDb()
                        .put(keyspace.getHandle(), database.getOptions().getWriteOptions(), new byte[1], new byte[1]);
                database.flush();
                return database.countBackgroundErrors() >= 3 && countLevel0Files(keyspace) >= 8;
            });

            waitUntil("the keyspace is compacted", () -> {
                limiter.updateLimit();
                Thread.sleep(Duration.ofMillis(500));
                return countLevel0Files(keyspace) == 0;
            });
        }
    }

    private static int countLevel0Files(Keyspace keyspace) {
        return keyspace.getRocksDb()
                .getColumnFamilyMetaData(keyspace.getHandle())
                .levels()
                .getFirst()
                .files()
                .size();
    }
}
