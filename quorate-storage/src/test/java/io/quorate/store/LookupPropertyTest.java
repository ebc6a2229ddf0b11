package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.LookupScenario.Check;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.testing.FakeBlockReader;
import io.quorate.testing.FakeBlockReader.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.RocksDBException;

/** Compares lookups with RocksDB's own reads. The system property {@code lookup.seeds} sets the number of seeds. */
class LookupPropertyTest {
    private static final int STEP_COUNT = 250;
    private static final int CHECKS_PER_STEP = 40;
    private static final int MAX_VIEW_COUNT = 24;

    @TempDir
    private Path directory;

    private final List<ReadView> views = new ArrayList<>();
    private final List<Check> pendingChecks = new ArrayList<>();
    private int diskResultCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("lookup.seeds", 6));
    }

    /** The trees are refreshed only at random steps, and reads stay in flight across steps. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsRocksDbWithOldViewsAndOutdatedTrees(long seed) throws IOException, RocksDBException {
        SplittableRandom random = new SplittableRandom(~seed);
        FakeBlockReader reader = new FakeBlockReader(seed);
        reader.injectFaults(0.02, Fault.values());
        try (LookupScenario scenario = new LookupScenario(
                directory, seed, seed % 2 == 0 ? 0 : 150, seed % 3 == 0 ? 8 << 20 : 64 << 10, 16 << 20)) {
            scenario.store.getTreeRefresher().close();
            scenario.writeBatch(30_000, true);
            for (int step = 0; step < STEP_COUNT; step++) {
                changeStore(scenario, random, step);
                if (views.size() == MAX_VIEW_COUNT) {
                    views.remove(random.nextInt(views.size())).close();
                }
                views.add(scenario.store.openReadView());
                for (int i = 0; i < CHECKS_PER_STEP; i++) {
                    ReadView view = random.nextBoolean() ? views.getLast() : views.get(random.nextInt(views.size()));
                    addCheck(scenario.startRandomCheck(view, random, reader));
                }
                for (int count = random.nextInt(10 * CHECKS_PER_STEP); count > 0; count--) {
                    reader.completeNextRead();
                }
                verifyFinishedChecks();
            }
            closeViews();
            reader.waitForReads();
            verifyFinishedChecks();
            assertThat(pendingChecks).isEmpty();
            assertThat(scenario.store.isDamaged()).isFalse();
        }
        assertThat(diskResultCount).isGreaterThan(STEP_COUNT);
    }

    private void changeStore(LookupScenario scenario, SplittableRandom random, int step)
            throws IOException, RocksDBException {
        Store store = scenario.store;
        int choice = random.nextInt(200);
        if (choice < 110) {
            scenario.writeBatch(1 + random.nextInt(choice < 10 ? 4000 : 200), choice % 4 > 0);
        } else if (choice < 122) {
            store.flush();
        } else if (choice < 125) {
            Keyspace keyspace = scenario.getKeyspace(random.nextInt(2));
            store.flush();
            keyspace.getRocksDb().compactRange(keyspace.getHandle());
        } else if (choice < 131) {
            store.flush();
            scenario.ingestFile();
            store.getApplier().writeBatch();
            if (choice < 129) {
                store.getTreeRefresher().refreshTrees();
            }
        } else if (choice < 132) {
            store.getGeneration().database().getLookupTrees().stopTracking();
        } else if (choice < 133) {
            long tableId = store.getCatalog().getTable("shop", "items").id();
            scenario.changeCatalog(new CatalogChange.TruncateTable(tableId));
            scenario.writeBatch(10_000, true);
        } else if (choice < 134) {
            installOwnSnapshot(store, step);
        } else if (choice < 140) {
            // As during a build, when no view has the keyspaces.
            store.getGeneration().database().getLookupTrees().refreshTrees(List.of(), 0, 0);
            scenario.writeBatch(200, true);
        } else if (choice < 180) {
            store.getTreeRefresher().refreshTrees();
        } else {
            store.prepareLookups();
        }
    }

    private void installOwnSnapshot(Store store, int step) {
        Path checkpoint =
                store.createCheckpoint(directory.resolve("checkpoint-" + step)).directory();
        store.setDamaged(true);
        assertThat(store.getApplier().installSnapshot(store.prepareSnapshot(checkpoint)))
                .isTrue();
    }

    /** The store's own threads refresh the trees, while large batches are written in partitions and flushed. */
    @Test
    void equalsRocksDbDuringConcurrentWrites() throws Exception {
        AtomicBoolean isWriting = new AtomicBoolean(true);
        try (LookupScenario scenario = new LookupScenario(directory, 1, 0, 128 << 10, 16 << 20);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            scenario.writeBatch(30_000, true);
            scenario.store.prepareLookups();
            List<Future<?>> readers = IntStream.range(0, 2)
                    .<Future<?>>mapToObj(seed -> executor.submit(() -> checkWhile(scenario, seed, isWriting)))
                    .toList();
            try {
                for (int step = 0; step < 1500; step++) {
                    scenario.writeBatch(step % 20 == 0 ? 3000 : 30, true);
                }
            } finally {
                isWriting.set(false);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    /** Continues until lookups have had results from the disk. */
    private static void checkWhile(LookupScenario scenario, long seed, AtomicBoolean isWriting) {
        SplittableRandom random = new SplittableRandom(seed);
        FakeBlockReader reader = new FakeBlockReader(seed);
        for (int resultCount = 0, idleCount = 0; isWriting.get() || resultCount < 100; ) {
            try (ReadView view = scenario.store.openReadView()) {
                Check check = scenario.startRandomCheck(view, random, reader);
                boolean wasPending = check.lookup().getState() == Lookup.State.PENDING;
                reader.waitForReads();
                resultCount += check.verifyResult() && wasPending ? 1 : 0;
            }
            assertThat(isWriting.get() ? 0 : ++idleCount).isLessThan(1_000_000);
        }
    }

    private void addCheck(Check check) {
        if (check.lookup().getState() == Lookup.State.PENDING) {
            pendingChecks.add(check);
        } else {
            check.verifyResult();
        }
    }

    private void verifyFinishedChecks() {
        pendingChecks.removeIf(check -> {
            boolean isFinished = check.lookup().getState() != Lookup.State.PENDING;
            diskResultCount += isFinished && check.verifyResult() ? 1 : 0;
            return isFinished;
        });
    }

    private void closeViews() {
        views.forEach(ReadView::close);
        views.clear();
    }
}
