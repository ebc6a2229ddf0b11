package io.quorate.store.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.ReadView;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexAuditorTest {
    private static final int ROW_COUNT = 2000;
    private static final int CATEGORY_COUNT = 100;
    private static final int MAX_CHANGE_BYTES = 64 << 10;
    private static final long AUDIT_ID = 7;

    private final Map<Integer, byte[]> rows = new HashMap<>();
    private final List<AuditResult> results = new ArrayList<>();
    private StoreFixture fixture;
    private IndexAuditor auditor;
    private long nowNanos;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        auditor = new IndexAuditor(fixture.getStore().getApplier(), () -> nowNanos, MAX_CHANGE_BYTES);
        WriteEntryBuilder write = fixture.startWrite(0);
        for (int id = 0; id < ROW_COUNT; id++) {
            rows.put(id, fixture.encodeRow(id, id % CATEGORY_COUNT, "a"));
            write.addRowChange(null, rows.get(id));
        }
        fixture.applyPayload(write.build(null));
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    /** Inserts, updates, deletes or moves a row. It leaves the rows with negative ids alone. */
    private void changeRows(Random random, int changeCount) {
        for (int i = 0; i < changeCount; i++) {
            int oldId = random.nextInt(ROW_COUNT + 100);
            int newId = random.nextInt(ROW_COUNT + 100);
            byte[] before = rows.remove(oldId);
            byte[] after = null;
            if (before == null || random.nextInt(4) > 0) {
                int id = random.nextBoolean() || rows.containsKey(newId) ? oldId : newId;
                after = fixture.encodeRow(id, random.nextInt(CATEGORY_COUNT), "b");
                rows.put(id, after);
            }
            fixture.changeRow(before, after);
        }
    }

    private byte[] encodeKey(int indexNumber, long id, long category) {
        return new KeyCodec(fixture.getTable(), fixture.getTable().indexes().get(indexNumber))
                .encodeKey(new Object[] {id, category, null});
    }

    /** Returns the key below which {@code percent} of the ids or categories are, or null for the end. */
    private @Nullable String getBoundary(int indexNumber, int percent) {
        return percent >= 100
                ? null
                : HexFormat.of()
                        .formatHex(encodeKey(indexNumber, percent * ROW_COUNT / 100, percent * CATEGORY_COUNT / 100));
    }

    private void runStep(Consumer<ReadView> action) {
        try (ReadView view = fixture.getStore().openReadView()) {
            auditor.registerView(view.getAppliedIndex());
            action.accept(view);
            auditor.releaseView(view.getAppliedIndex());
        }
    }

    private void scanRange(ReadView view, int indexNumber, int startPercent, int endPercent) {
        RangeQuery query = new RangeQuery(
                fixture.getTable().id(),
                indexNumber,
                startPercent == 0 ? "" : requireNonNull(getBoundary(indexNumber, startPercent)),
                getBoundary(indexNumber, endPercent),
                false,
                false,
                AUDIT_ID,
                Set.of());
        AuditResult result = auditor.scanRange(view, query).audit();
        if (result != null) {
            results.add(result);
        }
    }

    /** Scans overlapping ranges of both indexes in random order, with writes between the views and while they are open. */
    private AuditResult auditDuringWrites(Random random) {
        int[] percents = new int[2];
        while (results.isEmpty()) {
            runStep(view -> {
                for (int rangeCount = 0; rangeCount < 2 && results.isEmpty(); rangeCount++) {
                    changeRows(random, 5);
                    if (random.nextBoolean()) {
                        auditor.releaseMemory();
                    }
                    int indexNumber = random.nextInt(2);
                    int start = Math.clamp(percents[indexNumber] - random.nextInt(3), 0, 99);
                    int end = Math.min(100, start + random.nextInt(10));
                    scanRange(view, indexNumber, start, end);
                    percents[indexNumber] = Math.max(percents[indexNumber], end);
                }
            });
            assertThat(results.isEmpty()).isEqualTo(percents[0] + percents[1] < 200);
            changeRows(random, 5);
            auditor.releaseMemory();
        }
        return results.getFirst();
    }

    private RangeDigest digestIndex(int indexNumber, Set<Integer> lookupBuckets) {
        try (ReadView view = fixture.getStore().openReadView()) {
            return RangeDigester.digestRange(
                    view,
                    new RangeQuery(fixture.getTable().id(), indexNumber, "", null, false, false, 0, lookupBuckets));
        }
    }

    private void deleteEntry(int indexNumber, long id, long category) {
        try (ReadView view = fixture.getStore().openReadView()) {
            long keyspaceId = fixture.getTable().indexes().get(indexNumber).keyspaceId();
            fixture.getStore()
                    .getApplier()
                    .getBatch()
                    .delete(view.getKeyspace(keyspaceId), encodeKey(indexNumber, id, category));
            fixture.getStore().getApplier().writeBatch();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void findsNoSuspectsInConsistentTableDuringWrites(long seed) {
        assertThat(auditDuringWrites(new Random(seed)).suspectBuckets()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void suspectBucketsLocateMissingAndDanglingEntriesDuringWrites(long seed) {
        fixture.changeRow(null, fixture.encodeRow(-1, 50, "lacks its entry"));
        deleteEntry(1, -1, 50);
        fixture.changeRow(null, fixture.encodeRow(-2, 99, "lost"));
        deleteEntry(0, -2, 99);
        // A wrong image leaves the entry of category 20.
        fixture.changeRow(null, fixture.encodeRow(-3, 20, "a"));
        fixture.changeRow(fixture.encodeRow(-3, 21, "a"), fixture.encodeRow(-3, 22, "a"));

        Set<Integer> buckets = auditDuringWrites(new Random(seed)).suspectBuckets();

        assertThat(buckets).hasSize(3);
        assertThat(digestIndex(0, buckets).mismatchCount()).isEqualTo(1);
        assertThat(digestIndex(1, buckets).mismatchCount()).isEqualTo(2);
        // A range would end after 512 lookups.
        assertThat(digestIndex(0, buckets).nextKey()).isNull();
        assertThat(digestIndex(1, buckets).nextKey()).isNull();
    }

    @Test
    void digestEqualsThatOfEarlierReleases() {
        EntryDigest expected = EntryDigest.EMPTY;
        for (int id = 0; id < ROW_COUNT; id++) {
            expected = expected.addEntry(encodeKey(0, id, 0), rows.get(id));
        }
        assertThat(digestIndex(0, Set.of()).entries()).isEqualTo(expected);
    }

    @Test
    void findsRowUnderWrongKeyWithoutLookups() {
        try (ReadView view = fixture.getStore().openReadView()) {
            fixture.getStore()
                    .getApplier()
                    .getBatch()
                    .put(
                            view.getKeyspace(fixture.getTable().primaryKey().keyspaceId()),
                            encodeKey(0, 1500, 0),
                            rows.get(7));
            fixture.getStore().getApplier().writeBatch();
        }
        assertThat(digestIndex(0, Set.of()).mismatchCount()).isEqualTo(1);
    }

    private void scanTableAround(Runnable interruption, int resumePercent) {
        runStep(view -> scanRange(view, 0, 0, 50));
        interruption.run();
        runStep(view -> {
            scanRange(view, 0, resumePercent, 100);
            scanRange(view, 1, 0, 100);
        });
    }

    @Test
    void givesNoResultAfterMissedRange() {
        scanTableAround(() -> {}, 51);
        assertThat(results).isEmpty();
    }

    @Test
    void givesNoResultAfterChangesExceedTheirMemory() {
        scanTableAround(() -> changeRows(new Random(1), 1000), 50);
        assertThat(results).isEmpty();
    }

    @Test
    void followsAnyNumberOfChangesWhileNoViewIsOpen() {
        Random random = new Random(1);
        scanTableAround(
                () -> {
                    for (int i = 0; i < 10; i++) {
                        changeRows(random, 100);
                        auditor.releaseMemory();
                    }
                },
                50);
        assertThat(results)
                .singleElement()
                .satisfies(result -> assertThat(result.suspectBuckets()).isEmpty());
    }

    @Test
    void forgetsAbandonedAudit() {
        scanTableAround(
                () -> {
                    nowNanos += IndexAuditor.AUDIT_TIMEOUT.toNanos();
                    auditor.releaseMemory();
                },
                50);
        assertThat(results).isEmpty();
    }
}
