package io.quorate.store;

import static io.quorate.store.StoreFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogTransition.TableLayout;
import io.quorate.store.check.MetadataDigester;
import io.quorate.store.check.RangeDigest;
import io.quorate.store.check.RangeDigester;
import io.quorate.store.check.RangeQuery;
import io.quorate.store.payload.RetentionHold;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogHistoryTest {
    private static final int RETAINED_REJECTION_COUNT =
            (int) (HistoryRecorder.RETAINED_BYTES / HistoryRecorder.RECORD_OVERHEAD_BYTES);
    private static final int MAX_REJECTION_COUNT =
            (int) (HistoryRecorder.MAX_BYTES / HistoryRecorder.RECORD_OVERHEAD_BYTES);

    @TempDir
    Path directory;

    private StoreFixture fixture;

    @BeforeEach
    void openStore() {
        fixture = new StoreFixture(directory.resolve("first"));
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    private static void rejectWrites(Store store, int count) {
        WriteEntryBuilder write = new WriteEntryBuilder();
        write.startTable(1, 0, 0);
        byte[] payload = write.build(null);
        Applier applier = store.getApplier();
        for (int remaining = count; remaining > 0; remaining--) {
            assertThat(applier.apply(applier.getCurrentIndex(), payload)).isInstanceOf(ApplyResult.Rejected.class);
        }
        applier.writeBatch();
    }

    private ApplyResult changeHold(String name, RetentionHold hold) {
        return fixture.applyPayload(new RetentionHold.Change(name, hold).encode());
    }

    /** Returns the layout before the change. */
    private TableLayout truncateTable() {
        long tableId = fixture.getTable().id();
        TableLayout layout =
                new TableLayout(tableId, fixture.getStore().getCatalog().getLayoutVersion(tableId));
        fixture.changeCatalog(new CatalogChange.TruncateTable(tableId));
        return layout;
    }

    private <T> T readHistory(Function<LogHistory, T> reader) {
        try (ReadView view = fixture.getStore().openReadView()) {
            return reader.apply(view.getHistory());
        }
    }

    private long countCoveredEntries() {
        return fixture.getStore().getAppliedIndex() - readHistory(LogHistory::getStartIndex);
    }

    private static RangeDigest digestMetadata(Store store) {
        try (ReadView view = store.openReadView()) {
            return RangeDigester.digestRange(view, new RangeQuery(MetadataDigester.ID, 0, "", null, true, true));
        }
    }

    @Test
    void recordsNothingBelowVersion4() {
        fixture.applyPayload(GroupVersion.V3.encodeEntry());
        truncateTable();
        rejectWrites(fixture.getStore(), 1);
        assertRejected(changeHold("archive", new RetentionHold(0, 1)), ErrorCode.NOT_SUPPORTED);

        assertThat(readHistory(LogHistory::listRecords)).isEmpty();
        assertThat(countCoveredEntries()).isZero();
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        assertThat(countCoveredEntries()).isEqualTo(2);
        assertThatThrownBy(() -> readHistory(history -> history.isRejected(4)))
                .hasMessage("cannot read the history of log index=4: it covers indexes 6 to 7");
    }

    @Test
    void trimsADefinitionWithTheEntryThatRemovedIt() {
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        TableLayout layout = truncateTable();
        rejectWrites(fixture.getStore(), RETAINED_REJECTION_COUNT - 10);
        assertThat(readHistory(history -> history.getDefinition(layout)).id()).isEqualTo(layout.tableId());

        rejectWrites(fixture.getStore(), 20);

        assertThat(countCoveredEntries()).isEqualTo(RETAINED_REJECTION_COUNT);
        assertThat(readHistory(LogHistory::listRecords)).hasSize(RETAINED_REJECTION_COUNT + 1);
        assertThatThrownBy(() -> readHistory(history -> history.getDefinition(layout)))
                .hasMessageContaining("no definition of table id=" + layout.tableId());
    }

    @Test
    void keepsHeldRecordsUpToTheLimitAndTrimsThemAtTheRelease() {
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        rejectWrites(fixture.getStore(), 10);
        long heldIndex = fixture.getStore().getAppliedIndex();
        changeHold("archive", new RetentionHold(heldIndex, 1 << 30));

        rejectWrites(fixture.getStore(), 2 * RETAINED_REJECTION_COUNT);
        assertThat(readHistory(LogHistory::getStartIndex)).isEqualTo(heldIndex);
        rejectWrites(fixture.getStore(), MAX_REJECTION_COUNT);
        assertThat(countCoveredEntries()).isEqualTo(MAX_REJECTION_COUNT);
        changeHold("archive", null);
        assertThat(countCoveredEntries()).isEqualTo(RETAINED_REJECTION_COUNT + 1);
    }

    @Test
    void keepsTheLastTwoBinlogFilesFromVersion5AlsoAcrossARestart() {
        fixture.applyPayload(GroupVersion.V5.encodeEntry());
        for (int round = 0; round < 8; round++) {
            rejectWrites(fixture.getStore(), MAX_REJECTION_COUNT / 4);
            fixture.getStore().flush();
            fixture.crashAndReopen();

            long firstIndex = readHistory(history -> history.getBinlogIndex()
                    .findFile(Math.max(1, history.getBinlogIndex().getLastFileNumber() - 1))
                    .firstIndex());
            assertThat(readHistory(LogHistory::getStartIndex)).isLessThan(firstIndex);
        }
        assertThat(countCoveredEntries()).isEqualTo(MAX_REJECTION_COUNT);
    }

    @Test
    void trimsEquallyAfterARestartAndASnapshotAndIsPartOfTheConsistencyCheck() {
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        for (int count = 0; count < 12; count++) {
            truncateTable();
            rejectWrites(fixture.getStore(), 1);
        }
        changeHold("archive", new RetentionHold(20, 1 << 30));
        Path checkpoint = directory.resolve("checkpoint");
        fixture.getStore().createCheckpoint(checkpoint);
        try (Store replica = Store.open(directory.resolve("second"), StoreOptions.SMALL)) {
            replica.getApplier().installSnapshot(replica.prepareSnapshot(checkpoint));
            assertThat(replica.getRetentionHolds()).isEqualTo(Map.of("archive", new RetentionHold(20, 1 << 30)));

            rejectWrites(replica, RETAINED_REJECTION_COUNT - 35);
            assertThat(digestMetadata(replica)).isNotEqualTo(digestMetadata(fixture.getStore()));
            rejectWrites(fixture.getStore(), RETAINED_REJECTION_COUNT - 35);
            assertThat(readHistory(LogHistory::getStartIndex)).isBetween(3L, 19L);
            assertThat(digestMetadata(replica)).isEqualTo(digestMetadata(fixture.getStore()));

            fixture.getStore().flush();
            fixture.crashAndReopen();
            rejectWrites(replica, 100);
            rejectWrites(fixture.getStore(), 100);
            assertThat(readHistory(LogHistory::getStartIndex)).isEqualTo(20);
            assertThat(digestMetadata(replica)).isEqualTo(digestMetadata(fixture.getStore()));
        }
    }

    @Test
    void findsTheRecordOfEachIndexAmongKeysWithTheSamePrefix() {
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        Set<Long> rejectedIndexes = Set.of(10L, 100L, 999L, 1000L, 1001L, 1999L, 10_000L, 10_010L);
        Applier applier = fixture.getStore().getApplier();
        for (long index = 3; index <= 11_000; index++) {
            if (rejectedIndexes.contains(index)) {
                rejectWrites(fixture.getStore(), 1);
            } else {
                applier.apply(index, GroupVersion.V4.encodeEntry());
            }
        }
        applier.writeBatch();

        List<Long> found = readHistory(history -> LongStream.rangeClosed(2, 11_000)
                .filter(history::isRejected)
                .boxed()
                .toList());
        assertThat(found).containsExactlyInAnyOrderElementsOf(rejectedIndexes);
    }

    @Test
    void limitsTheNumberOfHolds() {
        fixture.applyPayload(GroupVersion.V4.encodeEntry());
        for (int number = 0; number < RetentionHolds.MAX_HOLD_COUNT; number++) {
            changeHold("reader" + number, new RetentionHold(0, 1));
        }

        assertRejected(changeHold("archive", new RetentionHold(0, 1)), ErrorCode.INVALID_ARGUMENTS);
        assertThat(changeHold("reader0", new RetentionHold(5, 2))).isEqualTo(ApplyResult.APPLIED);
        assertThat(fixture.getStore().getRetentionHolds())
                .hasSize(RetentionHolds.MAX_HOLD_COUNT)
                .containsEntry("reader0", new RetentionHold(5, 2));
    }
}
