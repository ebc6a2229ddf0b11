package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
    @TempDir
    Path directory;

    private StoreFixture source;
    private StoreFixture target;

    @BeforeEach
    void openStores() {
        source = new StoreFixture(directory.resolve("source"));
        target = new StoreFixture(directory.resolve("target"));
    }

    @AfterEach
    void closeStores() {
        source.close();
        target.close();
        Polling.waitUntil(
                "superseded generations are deleted",
                () -> directory.resolve("target").toFile().list().length == 1);
    }

    private boolean installSnapshot() {
        StoreCheckpoint checkpoint = source.getStore()
                .createCheckpoint(directory.resolve(UUID.randomUUID().toString()));
        return target.getStore()
                .getApplier()
                .installSnapshot(target.getStore().prepareSnapshot(checkpoint.directory()));
    }

    @Test
    void installsReplicatedStateDurablyWithoutLocalState() {
        Batch batch = source.getStore().getApplier().getBatch();
        batch.putMetadata("replicated", new byte[] {1});
        batch.putLocalMetadata("local", new byte[] {2});
        batch.put(
                source.getStore()
                        .openKeyspaces(List.of(new KeyspaceName.Local(1, "delta")))
                        .getFirst(),
                new byte[] {3},
                new byte[] {4});
        source.changeRow(null, source.encodeRow(1, 5, "a"));

        assertThat(installSnapshot()).isTrue();
        target.crashAndReopen();

        assertThat(target.getStore().getAppliedIndex()).isEqualTo(2);
        assertThat(target.readRows()).containsExactly("[1, 5, a]");
        assertThat(target.getStore().readMetadata("replicated")).containsExactly(1);
        assertThat(target.getStore().listMetadata(Database.LOCAL_PREFIX)).isEmpty();
        assertThat(target.listUnreferencedKeyspaces()).isEmpty();
    }

    @Test
    void neverLowersAppliedIndex() {
        target.changeRow(null, target.encodeRow(1, 5, "a"));

        assertThat(installSnapshot()).isFalse();
        assertThat(target.readRows()).hasSize(1);
    }

    @Test
    void givesConsistentViewsWhileCheckpointsOfABusyStoreAreInstalled() throws Exception {
        AtomicBoolean stopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                ReadView oldestView = target.getStore().openReadView()) {
            Future<?> writer = executor.submit(() -> updateRowUntil(stopped));
            Future<Long> reader = executor.submit(() -> checkRowUntil(stopped));
            try {
                IntStream.range(0, 15).forEach(_ -> installSnapshot());
            } finally {
                stopped.set(true);
            }
            writer.get();
            assertThat(reader.get()).isGreaterThan(1);
            assertThat(StoreFixture.readRows(oldestView)).isEmpty();
        }
    }

    /** Keeps the category of the only row equal to the applied index. */
    private void updateRowUntil(AtomicBoolean stopped) {
        byte[] before = null;
        while (!stopped.get()) {
            byte[] after = source.encodeRow(1, source.getStore().getAppliedIndex() + 1, "");
            source.changeRow(before, after);
            before = after;
        }
    }

    private long checkRowUntil(AtomicBoolean stopped) {
        long lastIndex = 1;
        while (!stopped.get()) {
            try (ReadView view = target.getStore().openReadView()) {
                assertThat(view.getAppliedIndex()).isGreaterThanOrEqualTo(lastIndex);
                lastIndex = view.getAppliedIndex();
                assertThat(StoreFixture.readRows(view))
                        .isEqualTo(lastIndex == 1 ? List.of() : List.of("[1, " + lastIndex + ", ]"));
            }
        }
        return lastIndex;
    }
}
