package io.quorate.store;

import static io.quorate.store.MergePlanner.LEVEL_0_FILE_COUNT;
import static io.quorate.store.TreeModel.LAST_LEVEL;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

class TieredMergerTest {
    private static final int ROW_COUNT = 4000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, byte[]> rowsById = new HashMap<>();
    private StoreFixture fixture;
    private Keyspace rows;
    private TieredMerger merger;
    private int flushCount;

    @BeforeEach
    void fillLastLevel(@TempDir Path directory) throws RocksDBException {
        fixture = new StoreFixture(directory);
        rows = findKeyspace(0);
        changeRows(0, ROW_COUNT, false);
        fixture.getStore().flush();
        rows.getRocksDb().compactRange(rows.getHandle());
        merger = new TieredMerger(
                rows,
                fixture.getStore().getMaintenance(),
                fixture.getStore().getGeneration().database().getOptions());
        merger.updateKeyspace(false, 0);
    }

    @AfterEach
    void closeStore() {
        merger.close();
        fixture.close();
    }

    @Test
    void fillsTheFreeLevelsFromTheDeepestAndThenMergesThem() {
        List<String> lastLevel = listFileNames(LAST_LEVEL);
        for (int runCount = 1; runCount < LAST_LEVEL; runCount++) {
            flushAndMergeGroup();
            assertThat(listOccupiedLevels())
                    .containsExactlyElementsOf(IntStream.rangeClosed(LAST_LEVEL - runCount, LAST_LEVEL)
                            .boxed()
                            .toList());
        }

        flushAndMergeGroup();

        assertThat(listOccupiedLevels()).containsExactly(LAST_LEVEL - 1, LAST_LEVEL);
        assertThat(listFileNames(LAST_LEVEL)).isEqualTo(lastLevel);
    }

    @Test
    void keepsUpdatesAndDeletionsOfTheLastLevelThroughMergesAndACrash() {
        for (int group = 0; group < 8; group++) {
            flushFiles(LEVEL_0_FILE_COUNT, 2);
            List<String> expectedRows = fixture.readRows();
            runSteps(false);
            assertThat(rows.countLevel0Files()).isZero();
            assertThat(fixture.readRows()).hasSize(rowsById.size()).isEqualTo(expectedRows);
        }
        List<String> expectedRows = fixture.readRows();

        merger.close();
        fixture.crashAndReopen();

        assertThat(fixture.readRows()).isEqualTo(expectedRows);
    }

    @Test
    void reclaimsUntilOnlyTheLastLevelIsLeft() throws RocksDBException {
        flushAndMergeGroup();
        flushAndMergeGroup();
        List<String> expectedRows = fixture.readRows();

        for (int step = 0; step < 2 && listOccupiedLevels().size() > 1; step++) {
            runSteps(true);
        }

        assertThat(listOccupiedLevels()).containsExactly(LAST_LEVEL);
        assertThat(fixture.readRows()).isEqualTo(expectedRows);
        runSteps(true);
        assertThat(areCompactionsSuspended()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 8, 1", "99, 6, 1", "100, 6, 2", "0, 10, 3", "10000, 6, 4"})
    void addsThreadsBeforeItSlowsAReplay(long excessBytes, int level0FileCount, int expectedThreadCount) {
        MergeBacklog backlog = new MergeBacklog(excessBytes, 10_000, level0FileCount);

        assertThat(backlog.countThreads(10)).isEqualTo(expectedThreadCount);
        assertThat(backlog.computeDelayFactor(10) > 0).isEqualTo(expectedThreadCount == MergeBacklog.MAX_THREAD_COUNT);
    }

    @Test
    void keepsEveryRowInAMergeWithSeveralThreads() {
        flushFiles(TieredMerger.MAX_LEVEL_0_FILE_COUNT - 1, ROW_COUNT / 2);
        List<String> expectedRows = fixture.readRows();

        runSteps(false);

        assertThat(rows.countLevel0Files()).isZero();
        assertThat(fixture.readRows()).isEqualTo(expectedRows);
    }

    @Test
    void slowsAReplayOnlyWhileSpaceOrFilesWaitForAMerge() {
        Store store = fixture.getStore();
        long baseLevelBytes = store.getGeneration().database().getOptions().getBaseLevelBytes();
        flushAndMergeGroup();
        assertThat(ReplayThrottle.measureDelayFactor(store)).isZero();

        CompletableFuture<Void> release = new CompletableFuture<>();
        store.getMaintenance().scheduleMerge(rows, release::join);
        try {
            merger.updateKeyspace(false, 5 * baseLevelBytes);
            assertThat(ReplayThrottle.measureDelayFactor(store)).isEqualTo(2);
            merger.updateKeyspace(false, 100 * baseLevelBytes);
            assertThat(ReplayThrottle.measureDelayFactor(store)).isEqualTo(MergeBacklog.MAX_DELAY_FACTOR);
        } finally {
            release.complete(null);
        }
        runSteps(false);
        assertThat(ReplayThrottle.measureDelayFactor(store)).isZero();

        flushFiles(MergeBacklog.MAX_USUAL_FILE_COUNT + 7, 2);
        assertThat(ReplayThrottle.measureDelayFactor(store)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "20, false, false, true",
        "20, false, true, false",
        "10, false, true, true",
        "40, false, false, false",
        "40, true, false, false"
    })
    void deferralKeepsTiersOnlyWithinTheirSpace(
            int changedPercent, boolean deletes, boolean isDiskAlmostFull, boolean expectsTier)
            throws RocksDBException {
        merger.close();
        try (CompactionDeferral deferral = new CompactionDeferral(fixture.getStore(), List.of(rows), List.of(rows))) {
            deferral.updateKeyspaces(isDiskAlmostFull ? 0 : Long.MAX_VALUE);
            changeRows(2, ROW_COUNT * changedPercent / 100, deletes);
            flushFiles(LEVEL_0_FILE_COUNT, 2);

            for (int update = 0; update < 3; update++) {
                deferral.updateKeyspaces(isDiskAlmostFull ? 0 : Long.MAX_VALUE);
                waitForSteps();
            }

            assertThat(listOccupiedLevels())
                    .isEqualTo(expectsTier ? List.of(LAST_LEVEL - 1, LAST_LEVEL) : List.of(LAST_LEVEL));
            assertThat(areCompactionsSuspended()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesAKeyspaceToRocksDbWhileItIsScannedOften(boolean usesLookups) throws RocksDBException {
        scanRows(TieredMerger.MAX_SCANS_PER_UPDATE, usesLookups);
        merger.updateKeyspace(false, 0);
        assertThat(areCompactionsSuspended()).isTrue();

        scanRows(TieredMerger.MAX_SCANS_PER_UPDATE + 1, usesLookups);
        for (int update = 0; update <= TieredMerger.LEVELED_UPDATE_COUNT; update++) {
            merger.updateKeyspace(false, 0);
            assertThat(areCompactionsSuspended()).isFalse();
        }

        merger.updateKeyspace(false, 0);
        assertThat(areCompactionsSuspended()).isTrue();
    }

    @Test
    void resumesCompactionsWhenMergesFallBehind() throws RocksDBException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        fixture.getStore().getMaintenance().scheduleMerge(rows, release::join);
        try {
            for (int file = 0; file < TieredMerger.MAX_LEVEL_0_FILE_COUNT; file++) {
                flushFiles(1, 2);
                merger.updateKeyspace(false, 0);
            }

            waitForCompaction();
        } finally {
            release.complete(null);
        }
    }

    @Test
    void resumesCompactionsWhenAMergeIsRefused() throws RocksDBException {
        RocksOptions options = fixture.getStore().getGeneration().database().getOptions();
        flushFiles(LEVEL_0_FILE_COUNT, 2);
        options.setTotalFileLimit(0);
        runSteps(false);
        assertThat(rows.countLevel0Files()).isEqualTo(LEVEL_0_FILE_COUNT);

        options.removeTotalFileLimit();

        waitForCompaction();
    }

    @Test
    void storeClosesAndReopensDuringAMerge() {
        flushFiles(LEVEL_0_FILE_COUNT, 2);
        List<String> expectedRows = fixture.readRows();

        merger.updateKeyspace(false, 0);
        merger.close();
        fixture.crashAndReopen();

        assertThat(fixture.readRows()).isEqualTo(expectedRows);
    }

    private void scanRows(int scanCount, boolean usesLookups) {
        long keyspaceId = fixture.getTable().primaryKey().keyspaceId();
        try (ReadView view = fixture.getStore().openReadView()) {
            for (int index = 0; index < scanCount; index++) {
                if (usesLookups) {
                    var _ = view.startScan(keyspaceId, null, null, false, 1, null);
                } else {
                    view.openCursor(keyspaceId, null, null, false).close();
                }
            }
        }
    }

    private boolean areCompactionsSuspended() throws RocksDBException {
        return rows.getRocksDb().getOptions(rows.getHandle()).disableAutoCompactions();
    }

    private Keyspace findKeyspace(int indexPosition) {
        try (ReadView view = fixture.getStore().openReadView()) {
            return view.getKeyspace(
                    fixture.getTable().indexes().get(indexPosition).keyspaceId());
        }
    }

    /** RocksDB rewrites a level 0 that is far smaller than its base level as one file of level 0. */
    private void waitForCompaction() throws RocksDBException {
        assertThat(areCompactionsSuspended()).isFalse();
        waitUntil("level 0 is compacted", () -> rows.countLevel0Files() <= 1);
    }

    private void flushAndMergeGroup() {
        // Each group has other rows, so that a merged level is as large as its inputs.
        changeRows(2 + flushCount * 20, 100, false);
        flushFiles(LEVEL_0_FILE_COUNT, 2);
        runSteps(false);
    }

    private void runSteps(boolean mustReclaim) {
        merger.updateKeyspace(false, mustReclaim ? 1 : 0);
        waitForSteps();
    }

    /** Each step schedules the next, and no test needs this many. */
    private void waitForSteps() {
        for (int step = 0; step < 20; step++) {
            CompletableFuture<Void> stepEnd = new CompletableFuture<>();
            fixture.getStore().getMaintenance().scheduleMerge(rows, () -> stepEnd.complete(null));
            stepEnd.join();
        }
    }

    private List<Integer> listOccupiedLevels() {
        return IntStream.rangeClosed(0, LAST_LEVEL)
                .filter(level -> !listFileNames(level).isEmpty())
                .boxed()
                .toList();
    }

    private List<String> listFileNames(int level) {
        return TreeShape.readShape(rows).levels().get(level).stream()
                .map(TreeShape.File::name)
                .toList();
    }

    /** Each file updates the first {@code rowsPerFile} rows, and deletes another one. */
    private void flushFiles(int fileCount, int rowsPerFile) {
        for (int index = 0; index < fileCount; index++) {
            changeRows(0, rowsPerFile, false);
            changeRows(ROW_COUNT - ++flushCount, 1, true);
            fixture.getStore().flush();
        }
    }

    private void changeRows(int firstId, int rowCount, boolean deletes) {
        WriteEntryBuilder builder = fixture.startWrite(0);
        byte[] label = new byte[100];
        for (int id = firstId; id < firstId + rowCount; id++) {
            random.nextBytes(label);
            byte[] row =
                    deletes ? null : fixture.encodeRow(id, 1, HexFormat.of().formatHex(label));
            builder.addRowChange(deletes ? rowsById.remove(id) : rowsById.put(id, row), row);
        }
        assertThat(fixture.applyPayload(builder.build(null))).isEqualTo(ApplyResult.APPLIED);
    }
}
