package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TombstoneCompactorTest {
    @Test
    void skipsKeyspacesThatAreDroppedDuringARound(@TempDir Path directory) {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            List<Keyspace> keyspaces = store.openKeyspaces(IntStream.range(0, 20)
                    .mapToObj(number -> new KeyspaceName.Local(number, "delta"))
                    .toList());
            // As a reader does, these references keep the handles open after the drop.
            keyspaces.forEach(Keyspace::retain);
            TombstoneCompactor compactor = new TombstoneCompactor(store);
            CompletableFuture<?> drops = CompletableFuture.runAsync(() -> keyspaces.forEach(Keyspace::drop));
            try {
                while (!drops.isDone()) {
                    compactor.compactKeyspaces(-1, 1 << 20);
                }
            } finally {
                assertThat(drops).succeedsWithin(Duration.ofMinutes(2));
                keyspaces.forEach(Keyspace::release);
            }
        }
    }
}
