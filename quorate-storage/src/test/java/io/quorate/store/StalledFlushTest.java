package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Directories;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

/** Flushes and checkpoints that wait for table files while keyspaces are created, written and dropped. */
class StalledFlushTest {
    /** RocksDB delays a manual flush that would raise the number of unflushed memtables above this. */
    private static final int STALLING_MEMTABLE_COUNT = 6;

    private static final Duration FLUSH_START_DELAY = Duration.ofMillis(300);

    @TempDir
    Path directory;

    @ParameterizedTest(name = "checkpoint: {0}")
    @ValueSource(booleans = {false, true})
    void persistsKeyspacesThatAreCreatedDuringTheWait(boolean isCheckpoint) throws Exception {
        try (StoreFixture fixture = new StoreFixture(directory.resolve("store"))) {
            Store store = fixture.getStore();
            Path checkpoint = directory.resolve("checkpoint");
            runDuringStall(fixture, isCheckpoint ? () -> store.createCheckpoint(checkpoint) : store::flush, () -> {
                // Each truncation takes two keyspaces, so the last ones are not spare.
                for (int round = 0; round < 10; round++) {
                    fixture.changeCatalog(
                            new CatalogChange.TruncateTable(fixture.getTable().id()));
                }
                fixture.changeRow(null, fixture.encodeRow(1, 2, "late"));
            });
            List<String> expectedRows = fixture.readRows();

            store.close();
            if (isCheckpoint) {
                new StoreDirectory(directory.resolve("store")).installGeneration(checkpoint);
            }
            fixture.reopenStore();
            fixture.replayLog();

            assertThat(fixture.readRows()).hasSize(1).isEqualTo(expectedRows);
        }
    }

    @Test
    void persistsEarlierWritesWhenAKeyspaceIsDroppedDuringTheWait() throws Exception {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            Store store = fixture.getStore();
            Keyspace scratch = store.openKeyspaces(List.of(new KeyspaceName.Local(1, "scratch")))
                    .getFirst();

            runDuringStall(fixture, store::flush, scratch::drop);

            assertThat(store.getFlushedIndex()).isEqualTo(store.getAppliedIndex());
        }
    }

    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void recoversAnExactStateAfterSlowAndStalledTableFiles(@ForAll long seed) throws Exception {
        Path root = Files.createTempDirectory("quorate-stalled-flush");
        SplittableRandom random = new SplittableRandom(seed);
        try (StoreFixture fixture = new StoreFixture(root)) {
            Map<Long, Integer> rowCountByIndex = new HashMap<>(Map.of(1L, 0));
            fixture.getStore().flush();
            for (int round = 0; round < 2; round++) {
                long flushedIndex = runRandomOperations(fixture, random, rowCountByIndex);
                fixture.crashAndReopen();
                long recoveredIndex = fixture.getStore().getAppliedIndex();
                assertThat(recoveredIndex).isGreaterThanOrEqualTo(flushedIndex);
                assertThat(fixture.readRows()).hasSize(rowCountByIndex.get(recoveredIndex));
                fixture.replayLog();
            }
        } finally {
            Directories.deleteRecursively(root);
        }
    }

    /** Returns the highest index that was applied before a flush began. */
    private static long runRandomOperations(
            StoreFixture fixture, SplittableRandom random, Map<Long, Integer> rowCountByIndex) {
        Store store = fixture.getStore();
        List<CompletableFuture<?>> flushes = new ArrayList<>();
        long flushedIndex = 0;
        int rowCount = rowCountByIndex.get(store.getAppliedIndex());
        for (int step = 0; step < 40; step++) {
            switch (random.nextInt(6)) {
                case 0 -> store.stallTableFiles(Duration.ofMillis(random.nextInt(600)), random.nextBoolean());
                case 1 -> {
                    long appliedIndex = store.getAppliedIndex();
                    flushes.add(runInNewThread(() -> assertThat(store.flush()).isGreaterThanOrEqualTo(appliedIndex)));
                    flushedIndex = appliedIndex;
                }
                case 2 -> {
                    fixture.changeCatalog(
                            new CatalogChange.TruncateTable(fixture.getTable().id()));
                    rowCount = 0;
                }
                case 3 ->
                    store.openKeyspaces(List.of(new KeyspaceName.Local(step, "scratch")))
                            .getFirst()
                            .drop();
                default -> rowCount += insertRows(fixture, random.nextInt(1, 6000));
            }
            rowCountByIndex.put(store.getAppliedIndex(), rowCount);
        }
        flushes.forEach(CompletableFuture::join);
        return flushedIndex;
    }

    /** Runs {@code concurrentAction} while {@code flushAction} waits behind other flushes. */
    private static void runDuringStall(StoreFixture fixture, Runnable flushAction, Runnable concurrentAction)
            throws Exception {
        Database database = fixture.getStore().getGeneration().database();
        RocksDB rocksDb = database.getRocksDb();
        CompletableFuture<?> flush;
        rocksDb.pauseBackgroundWork();
        try {
            while (rocksDb.getLongProperty("rocksdb.num-immutable-mem-table") < STALLING_MEMTABLE_COUNT) {
                insertRows(fixture, 1000);
            }
            flush = runInNewThread(flushAction);
            Thread.sleep(FLUSH_START_DELAY);
            // The flush before a scheduled drop would repair the state that the tests examine.
            fixture.getStore().getMaintenance().close();
            concurrentAction.run();
        } finally {
            rocksDb.continueBackgroundWork();
        }
        flush.join();
    }

    private static CompletableFuture<?> runInNewThread(Runnable action) {
        return CompletableFuture.runAsync(action, Thread.ofPlatform()::start);
    }

    private static int insertRows(StoreFixture fixture, int rowCount) {
        long firstId = fixture.getStore().getAppliedIndex() * 10_000;
        RowCodec codec = new RowCodec(fixture.getTable());
        WriteEntryBuilder entry = fixture.startWrite(0);
        for (long id = firstId; id < firstId + rowCount; id++) {
            entry.addRowChange(null, codec.encodeRow(new Object[] {id, 0L, Text.of("x".repeat(250))}));
        }
        assertThat(fixture.applyPayload(entry.build(null))).isEqualTo(ApplyResult.APPLIED);
        return rowCount;
    }
}
