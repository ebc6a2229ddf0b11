package io.quorate.store;

import static io.quorate.store.LookupScenario.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.LookupScenario.Check;
import io.quorate.testing.FakeBlockReader;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/** Lookups in the shapes of tree that a build leaves: many runs, and large merged files. */
class ManyRunsLookupTest {
    private static final int RUN_COUNT = 14;

    private final FakeBlockReader reader = new FakeBlockReader(1);

    @TempDir
    private Path directory;

    /** With a prefix of 5 bytes, groups of keys have the same first eight bytes, and with 8 all of them. */
    @ParameterizedTest
    @CsvSource({"0, 8388608, 11", "5, 8388608, 29", "8, 8388608, 29", "0, 65536, 101"})
    void findsKeysAndSkipsRunsByTheirFilters(int keyPrefixBytes, int cacheBytes, int keyStep) throws RocksDBException {
        try (LookupScenario scenario = new LookupScenario(directory, 1, keyPrefixBytes, cacheBytes, 64 << 20)) {
            scenario.store.getTreeRefresher().close();
            scenario.writeBatch(3 * KEY_COUNT, true);
            compactIntoLastLevel(scenario);
            for (int run = 0; run < RUN_COUNT; run++) {
                scenario.writeBatch(run % 3 == 0 ? KEY_COUNT : 10 + run * 50, true);
                scenario.store.flush();
            }
            scenario.store.prepareLookups();
            assertThat(scenario.getKeyspace(1).countLevel0Files()).isGreaterThanOrEqualTo(RUN_COUNT);

            checkKeys(scenario, keyStep);
            long startedCount = reader.getStartedCount();
            checkKeys(scenario, keyStep);

            if (cacheBytes > 1 << 20) {
                assertThat(reader.getStartedCount() - startedCount).isLessThan(KEY_COUNT / keyStep * 12L / 10);
            }
        }
    }

    @Test
    void keepsLargeRootOfLargeFileInMemory() throws RocksDBException {
        try (LookupScenario scenario = new LookupScenario(directory, 1, 40, 4 << 10, 256 << 20)) {
            scenario.store.getTreeRefresher().close();
            Keyspace keyspace = scenario.getKeyspace(1);
            setOptions(keyspace, MutableColumnFamilyOptions.builder().setWriteBufferSize(256 << 20));
            setOptions(keyspace, MutableColumnFamilyOptions.builder().setTargetFileSizeBase(1 << 30));
            SplittableRandom random = new SplittableRandom(1);
            byte[] value = new byte[7000];
            for (int keyNumber = 0; keyNumber < KEY_COUNT; keyNumber++) {
                random.nextBytes(value);
                scenario.store.getApplier().getBatch().put(keyspace, scenario.encodeKey(keyNumber), value);
                if (keyNumber % 100 == 0) {
                    scenario.store.getApplier().writeBatch();
                }
            }
            scenario.writeBatch(0, true);
            compactIntoLastLevel(scenario);
            scenario.store.prepareLookups();
            assertThat(keyspace.getRocksDb().getLiveFilesMetaData()).anyMatch(file -> file.size() > 128 << 20);

            try (ReadView view = scenario.store.openReadView()) {
                // The first memtable may have become a small file.
                for (int keyNumber = KEY_COUNT / 10; keyNumber < KEY_COUNT; keyNumber += 100) {
                    long startedCount = reader.getStartedCount();
                    checkKey(scenario, view, keyNumber);
                    assertThat(reader.getStartedCount() - startedCount)
                            .as("reads for key %d, of an index partition and a data block", keyNumber)
                            .isLessThanOrEqualTo(2);
                }
            }
        }
    }

    private static void compactIntoLastLevel(LookupScenario scenario) throws RocksDBException {
        scenario.store.flush();
        Keyspace keyspace = scenario.getKeyspace(1);
        // A file that was only moved would keep its filter.
        try (CompactRangeOptions options = new CompactRangeOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)) {
            keyspace.getRocksDb().compactRange(keyspace.getHandle(), null, null, options);
        }
        setOptions(keyspace, MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true));
    }

    private static void setOptions(
            Keyspace keyspace, MutableColumnFamilyOptions.MutableColumnFamilyOptionsBuilder options)
            throws RocksDBException {
        keyspace.getRocksDb().setOptions(keyspace.getHandle(), options.build());
    }

    /** Includes keys above the highest one. */
    private void checkKeys(LookupScenario scenario, int keyStep) {
        try (ReadView view = scenario.store.openReadView()) {
            for (int keyNumber = 0; keyNumber < KEY_COUNT + 100; keyNumber += keyStep) {
                checkKey(scenario, view, keyNumber);
            }
        }
    }

    private void checkKey(LookupScenario scenario, ReadView view, int keyNumber) {
        Check check = scenario.startRowCheck(view, 1, keyNumber, reader);
        reader.waitForReads();
        assertThat(check.verifyResult()).as(check.query()).isTrue();
    }
}
