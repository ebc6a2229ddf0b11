package io.quorate.store;

import static io.quorate.store.Level0Merger.FILES_PER_RUN;
import static io.quorate.store.Level0Merger.MAX_RUN_COUNT;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;

class Level0MergerTest {
    private static final int ROW_COUNT = 4000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, byte[]> rowsById = new HashMap<>();
    private StoreFixture fixture;
    private Keyspace rows;
    private Level0Merger merger;
    private int flushCount;

    @BeforeEach
    void fillLastLevel(@TempDir Path directory) throws RocksDBException {
        fixture = new StoreFixture(directory);
        rows = findKeyspace(0);
        changeRows(0, ROW_COUNT, false);
        fixture.getStore().flush();
        rows.getRocksDb().compactRange(rows.getHandle());
        merger = new Level0Merger(rows, fixture.getStore().getMaintenance(), () -> true);
        merger.updateKeyspace(false);
    }

    @AfterEach
    void closeStore() {
        merger.close();
        fixture.close();
    }

    @Test
    void mergesEachGroupOfFilesOnceUntilTheRunsReachTheirLimit() {
        for (int runCount = 1; runCount <= MAX_RUN_COUNT; runCount++) {
            flushAndMergeGroup(runCount);
        }

        flushFiles(FILES_PER_RUN, 2);
        merger.updateKeyspace(false);

        waitForCompaction();
        assertThat(rows.countUnmergedLevel0Files()).isEqualTo(rows.countLevel0Files());
    }

    @Test
    void keepsUpdatesAndDeletionsOfTheLastLevelThroughMergesAndACrash() {
        for (int runCount = 1; runCount <= 3; runCount++) {
            flushFiles(FILES_PER_RUN, 2);
            List<String> expectedRows = fixture.readRows();
            mergeGroup(runCount);
            assertThat(fixture.readRows()).hasSize(rowsById.size()).isEqualTo(expectedRows);
        }
        List<String> expectedRows = fixture.readRows();

        merger.close();
        fixture.crashAndReopen();

        assertThat(fixture.readRows()).isEqualTo(expectedRows);
    }

    @Test
    void resumesCompactionsWhenLevel0ExceedsATenthOfTheLastLevelAndThenMergesAgain() {
        flushFiles(FILES_PER_RUN, ROW_COUNT / 32);
        merger.updateKeyspace(false);
        waitUntil("level 0 is empty", () -> rows.countLevel0Files() == 0);

        merger.updateKeyspace(false);
        flushAndMergeGroup(1);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 1", "true, false, 0", "false, true, 0"})
    void deferralKeepsRunsOnlyForAnUnthrottledBuildWithinItsSpace(
            boolean isThrottled, boolean hasSmallSource, int expectedFileCount) {
        Store store = fixture.getStore();
        // The last level of this index is at most a twentieth of that of the rows.
        Keyspace source = hasSmallSource ? findKeyspace(1) : rows;
        merger.close();
        try (CompactionDeferral deferral =
                new CompactionDeferral(store, List.of(source), List.of(rows), () -> isThrottled)) {
            deferral.updateKeyspaces(false);
            flushFiles(1, ROW_COUNT / 16);
            flushFiles(FILES_PER_RUN - 1, 2);

            deferral.updateKeyspaces(false);

            waitUntil("level 0 is merged or compacted", () -> rows.countUnmergedLevel0Files() == 0);
            assertThat(rows.countLevel0Files()).isEqualTo(expectedFileCount);
        }
    }

    @Test
    void resumesCompactionsWhenMergesFallBehind() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        fixture.getStore().getMaintenance().scheduleMerge(rows, release::join);
        try {
            for (int group = 0; group < 2; group++) {
                flushFiles(FILES_PER_RUN, 2);
                merger.updateKeyspace(false);
            }

            waitForCompaction();
        } finally {
            release.complete(null);
        }
    }

    @Test
    void resumesCompactionsWhenAMergeIsRefused() {
        RocksOptions options = fixture.getStore().getGeneration().database().getOptions();
        flushFiles(FILES_PER_RUN, 2);
        options.setTotalFileLimit(0);
        merger.updateKeyspace(false);
        CompletableFuture<Void> mergeEnd = new CompletableFuture<>();
        fixture.getStore().getMaintenance().scheduleMerge(rows, () -> mergeEnd.complete(null));
        mergeEnd.join();
        assertThat(rows.countLevel0Files()).isEqualTo(FILES_PER_RUN);

        options.removeTotalFileLimit();

        waitForCompaction();
    }

    @Test
    void storeClosesAndReopensDuringAMerge() {
        flushFiles(FILES_PER_RUN, 2);
        List<String> expectedRows = fixture.readRows();

        merger.updateKeyspace(false);
        merger.close();
        fixture.crashAndReopen();

        assertThat(fixture.readRows()).isEqualTo(expectedRows);
    }

    private Keyspace findKeyspace(int indexPosition) {
        try (ReadView view = fixture.getStore().openReadView()) {
            return view.getKeyspace(
                    fixture.getTable().indexes().get(indexPosition).keyspaceId());
        }
    }

    /** RocksDB rewrites a level 0 that is far smaller than its base level as one file of level 0. */
    private void waitForCompaction() {
        waitUntil("level 0 is compacted", () -> rows.countLevel0Files() <= 1);
    }

    private void flushAndMergeGroup(int expectedRunCount) {
        flushFiles(FILES_PER_RUN, 2);
        mergeGroup(expectedRunCount);
    }

    private void mergeGroup(int expectedRunCount) {
        merger.updateKeyspace(false);
        waitUntil(
                "level 0 has only merged runs",
                () -> rows.countLevel0Files() == expectedRunCount && rows.countUnmergedLevel0Files() == 0);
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
