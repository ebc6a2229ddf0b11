package io.quorate.store;

import static io.quorate.store.LookupScenario.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.store.LookupScenario.Check;
import io.quorate.store.payload.StoreException;
import io.quorate.testing.FakeBlockReader;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** When lookups read the disk, how often, and when they leave a read to RocksDB. */
class LookupFallbackTest {
    private static final int CHECK_COUNT = 2000;

    private final FakeBlockReader reader = new FakeBlockReader(1);
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    private Path directory;

    @Test
    void readsOneBlockForEachKeyOnceIndexesAndFiltersAreCached() throws RocksDBException {
        try (LookupScenario scenario = createScenario(8 << 20, 16 << 20)) {
            assertThat(countRowResults(scenario, 0)).isEqualTo(CHECK_COUNT);
            long startedCount = reader.getStartedCount();

            assertThat(countRowResults(scenario, CHECK_COUNT)).isEqualTo(CHECK_COUNT);
            assertThat(reader.getStartedCount() - startedCount)
                    .isBetween(CHECK_COUNT * 9L / 10, CHECK_COUNT * 21L / 20);
        }
    }

    @Test
    void completesWithCacheThatHoldsNoBlock() throws RocksDBException {
        try (LookupScenario scenario = createScenario(4 << 10, 16 << 20)) {
            assertThat(countRowResults(scenario, 0)).isEqualTo(CHECK_COUNT);
            assertThat(countResults(startChecks(scenario))).isEqualTo(CHECK_COUNT);
        }
    }

    @Test
    void readsFilesSoonAfterFirstLookup() {
        try (LookupScenario scenario = new LookupScenario(directory, 1, 0, 64 << 10, 16 << 20)) {
            scenario.writeBatch(10_000, true);

            Polling.waitUntil("a lookup reads a file", () -> {
                countResults(startChecks(scenario));
                return reader.getStartedCount() > 0;
            });
        }
    }

    @Test
    void stopsWhenUnflushedKeysExceedTheirMemory() throws RocksDBException {
        try (LookupScenario scenario = createScenario(64 << 10, 1 << 20)) {
            scenario.writeBatch(40_000, true);

            countResults(startChecks(scenario));
            assertThat(reader.getStartedCount()).isZero();

            scenario.store.prepareLookups();
            countResults(startChecks(scenario));
            assertThat(reader.getStartedCount()).isPositive();
        }
    }

    @Test
    void leavesFileWithRangeDeletionToRocksDb() throws RocksDBException {
        try (LookupScenario scenario = createScenario(64 << 10, 16 << 20)) {
            Keyspace keyspace = scenario.getKeyspace(1);
            scenario.writeBatch(1000, true);
            Database database = scenario.store.getGeneration().database();
            keyspace.getRocksDb()
                    .deleteRange(
                            keyspace.getHandle(),
                            database.getOptions().getWriteOptions(),
                            scenario.encodeKey(0),
                            scenario.encodeKey(KEY_COUNT / 2));
            database.getLookupTrees().flushWrites();
            scenario.store.getApplier().writeBatch();
            scenario.store.prepareLookups();

            assertThat(countResults(startChecks(scenario))).isBetween(CHECK_COUNT / 2, CHECK_COUNT - 1);
        }
    }

    /** Each check has its expected result before the damage. A damaged filter would otherwise give an older row. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesDamageToBlockingRead(boolean truncatesFiles) throws IOException, RocksDBException {
        try (LookupScenario scenario = createScenario(4 << 10, 16 << 20)) {
            List<Check> checks = startChecks(scenario);
            for (Path file : listTableFiles(scenario)) {
                damageFile(file, truncatesFiles);
            }

            assertThat(countResults(checks)).isLessThan(CHECK_COUNT * 9 / 10);
            assertThat(scenario.store.isDamaged()).isFalse();
            assertThatThrownBy(() -> scenario.getKeyspace(0)
                            .verifyFile(listTableFiles(scenario).getFirst()))
                    .isInstanceOf(StoreException.class);
        }
    }

    @Test
    void completesAfterViewAndStoreAreClosed() throws RocksDBException {
        List<Check> checks;
        try (LookupScenario scenario = createScenario(64 << 10, 16 << 20)) {
            checks = startChecks(scenario);
        }
        assertThat(reader.getPendingCount()).isPositive();

        assertThat(countResults(checks)).isEqualTo(CHECK_COUNT);
        // RocksDB locks its directory until the last lookup has released it.
        Store.open(directory.resolve("store"), StoreOptions.SMALL).close();
    }

    /** Returns a store whose keyspaces have a last level without filters and two files with filters. */
    private LookupScenario createScenario(long lookupCacheBytes, long writeBufferBytes) throws RocksDBException {
        LookupScenario scenario = new LookupScenario(directory, 1, 0, lookupCacheBytes, writeBufferBytes);
        scenario.store.getTreeRefresher().close();
        scenario.writeBatch(3 * KEY_COUNT, true);
        scenario.store.flush();
        for (Keyspace keyspace : List.of(scenario.getKeyspace(0), scenario.getKeyspace(1))) {
            keyspace.getRocksDb().compactRange(keyspace.getHandle());
        }
        TestCompactions.setEnabled(scenario.store, false);
        for (int i = 0; i < 2; i++) {
            scenario.writeBatch(KEY_COUNT * 3 / 4, true);
            scenario.store.flush();
        }
        scenario.store.prepareLookups();
        return scenario;
    }

    private List<Check> startChecks(LookupScenario scenario) {
        try (ReadView view = scenario.store.openReadView()) {
            return Stream.generate(() -> scenario.startRandomCheck(view, random, reader))
                    .limit(CHECK_COUNT)
                    .toList();
        }
    }

    /** Looks up every ninth key of the keyspace without a row cache, one at a time. */
    private int countRowResults(LookupScenario scenario, int offset) {
        try (ReadView view = scenario.store.openReadView()) {
            return IntStream.range(0, CHECK_COUNT)
                    .map(i -> countResults(List.of(scenario.startRowCheck(view, 1, offset + 9 * i, reader))))
                    .sum();
        }
    }

    private int countResults(List<Check> checks) {
        reader.waitForReads();
        return (int) checks.stream().filter(Check::verifyResult).count();
    }

    private static List<Path> listTableFiles(LookupScenario scenario) {
        return scenario.getKeyspace(0).getRocksDb().getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.path(), file.fileName()))
                .filter(path -> path.toFile().length() > 64 << 10)
                .toList();
    }

    /** Clears bytes, which in a filter hides keys. */
    private static void damageFile(Path path, boolean truncates) throws IOException {
        long size = Files.size(path);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            if (truncates) {
                file.setLength(size / 2);
            }
            for (long offset = size - 3000;
                    !truncates && offset > 0;
                    offset -= offset > size - 20_000 ? 3000 : 30_000) {
                file.seek(offset);
                file.write(new byte[400]);
            }
        }
    }
}
