package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Row {@code n} has the unique category {@code 2 n}, so the odd categories are absent. */
class UniqueKeyFilterTest {
    private static final int SAMPLE_KEY_COUNT = 1000;
    private static final int MAX_ROW_COUNT = 3_000_000;

    private StoreFixture fixture;
    private long rowCount;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        fixture = new StoreFixture(directory, createDefinition());
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void hasTheFilterOfALargeIndexBeforeTheFirstQuery() {
        while (!hasCompleteFilter()) {
            insertRows(rowCount < UniqueKeyFilter.MIN_STANDBY_KEY_COUNT ? 10_000 : 100);
            waitForBuildStep();
        }

        assertThat(rowCount).isGreaterThan(UniqueKeyFilter.MIN_STANDBY_KEY_COUNT / 2);
        assertThat(countFalsePositives()).isLessThan(SAMPLE_KEY_COUNT / 10);
        assertNoFalseNegatives();
    }

    @Test
    void keepsEveryKeyWhileItGrows() {
        insertUntilFiltered();
        while (rowCount < 100_000) {
            insertRows(3000);
            assertNoFalseNegatives();
        }
        insertUntilFiltered();
        assertNoFalseNegatives();
    }

    @Test
    void hasTheKeysOfTheBatchThatWasOpenWhenTheBuildBegan() throws InterruptedException {
        insertRows(1);
        assertThat(countFalsePositives()).isEqualTo(SAMPLE_KEY_COUNT);
        for (int entryCount = 0; entryCount < 50; entryCount++) {
            applyInserts(50);
            Thread.sleep(4);
        }
        fixture.getStore().getApplier().writeBatch();

        insertUntilFiltered();
        assertNoFalseNegatives();
    }

    @Test
    void buildsAgainAfterARestartDuringAScan() {
        insertUntilFiltered();
        insertRows(50_000);
        insertRows(1);
        fixture.getStore().flush();
        fixture.crashAndReopen();

        assertNoFalseNegatives();
        insertUntilFiltered();
        assertNoFalseNegatives();
    }

    private static TableDefinition createDefinition() {
        TableDefinition items = StoreFixture.ITEMS;
        return new TableDefinition(
                0,
                "shop",
                "items",
                items.columns(),
                List.of(
                        items.primaryKey(),
                        new IndexDefinition(IndexDefinition.UNASSIGNED, "by_category", true, List.of(2))),
                4,
                items.collation(),
                "");
    }

    private void insertUntilFiltered() {
        while (countFalsePositives() > SAMPLE_KEY_COUNT / 10) {
            insertRows(10);
            waitForBuildStep();
        }
    }

    /** Otherwise the inserts could fill the filter, or reach {@link #MAX_ROW_COUNT}, before a slow scan ends. */
    private void waitForBuildStep() {
        Polling.waitUntil(
                "the filter's task has ended",
                () -> !fixture.getStore().getKeyFilters().hasRunningTask());
    }

    private void insertRows(int count) {
        applyInserts(count);
        fixture.getStore().getApplier().writeBatch();
    }

    private void applyInserts(int count) {
        assertThat(rowCount).as("rows without a filter").isLessThan(MAX_ROW_COUNT);
        WriteEntryBuilder builder = fixture.startWrite(0);
        for (long end = rowCount + count; rowCount < end; rowCount++) {
            builder.addRowChange(null, fixture.encodeRow(rowCount, 2 * rowCount, ""));
        }
        Applier applier = fixture.getStore().getApplier();
        assertThat(applier.apply(applier.getCurrentIndex(), builder.build(null)))
                .isEqualTo(ApplyResult.APPLIED);
    }

    /** Unlike a query, this does not ask for the filter. */
    private boolean hasCompleteFilter() {
        try (ReadView view = fixture.getStore().openReadView()) {
            UniqueKeyFilter filter = view.getKeyspace(getIndex().keyspaceId()).getKeyFilter();
            return filter != null && filter.isComplete();
        }
    }

    private long countFalsePositives() {
        return countPossibleKeys(LongStream.range(0, SAMPLE_KEY_COUNT).map(number -> 2 * number + 1));
    }

    private void assertNoFalseNegatives() {
        assertThat(countPossibleKeys(LongStream.range(0, rowCount).map(number -> 2 * number)))
                .isEqualTo(rowCount);
    }

    private long countPossibleKeys(LongStream categories) {
        IndexDefinition index = getIndex();
        KeyCodec codec = new KeyCodec(fixture.getTable(), index);
        try (ReadView view = fixture.getStore().openReadView()) {
            return categories
                    .filter(category -> view.mayContainUniqueKey(index.keyspaceId(), codec.encodePrefix(category)))
                    .count();
        }
    }

    private IndexDefinition getIndex() {
        return fixture.getTable().indexes().get(1);
    }
}
