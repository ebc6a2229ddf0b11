package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Applier;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.FormatAssertions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EvaluationBudgetTest {
    private static final IndexDefinition PRIMARY_KEY =
            new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(0));

    /** Takes about two million steps for a {@code size} of 3,000, which is within the limit of a row. */
    private static final CheckConstraint CHECK = new CheckConstraint(
            "c",
            new StoredExpression(
                    "(not((repeat(_utf8mb4'e',`size`) like _utf8mb4'%" + "e".repeat(700) + "b')))", List.of(1)),
            true);

    /** Three times the limit of one entry. */
    private static final Duration TOTAL_APPLY_TIME = Duration.ofSeconds(3);

    @ParameterizedTest
    @CsvSource({"V3,none", "V3,crash", "V3,snapshot", "V2,none", "V2,crash"})
    void defersRestOfCostlyEntry(GroupVersion version, String interruption, @TempDir Path directory)
            throws IOException {
        try (BuildScenario scenario = createScenario(directory)) {
            TestNode node = scenario.node;
            node.commitPayload(version.encodeEntry());
            waitForBuild(scenario);
            long attemptId = readAttemptId(scenario);

            Path checkpoint = directory.resolve("deferred");
            int rowCount = insertRowsUntilSomeAreDeferred(scenario, checkpoint);
            if (interruption.equals("crash")) {
                node.replaceStore(checkpoint);
                openBuilder(scenario);
            } else if (interruption.equals("snapshot")) {
                node.replaceStoreWithExport();
                openBuilder(scenario);
            }
            // The last row is deferred, so its deletion must be too. The next one exceeds the work limit of a row.
            byte[] unfitRow = new ModelTable(node.getSource()).encodeRow(Map.of(0, "-1", 1, "1000000"));
            scenario.writer.addChange(encodeRow(scenario, rowCount - 1), null);
            scenario.writer.addChange(null, unfitRow);
            scenario.writer.commitChanges();
            scenario.waitUntil(() -> {
                assertThat(node.confirmReady()).isFalse();
                return node.getBuilder().getProgress().conflictCount() == 1;
            });
            scenario.writer.addChange(unfitRow, null);
            scenario.writer.commitChanges();
            scenario.waitUntil(node::confirmReady);
            node.getStore().flush();
            node.crashAndReopenStore();
            waitForBuild(scenario);

            assertThat(readAttemptId(scenario)).isEqualTo(attemptId);
            new ModelTable(scenario.plan.target())
                    .assertStoreHasRows(
                            node.getStore(),
                            IntStream.range(0, rowCount - 1)
                                    .mapToObj(EvaluationBudgetTest::createRow)
                                    .toList());
        }
    }

    @Test
    void drainsDeferredChangesWhileSmallEntriesContinue(@TempDir Path directory) {
        try (BuildScenario scenario = createScenario(directory)) {
            TestNode node = scenario.node;
            Applier applier = node.getStore().getApplier();
            waitForBuild(scenario);
            int rowCount = insertRowsUntilSomeAreDeferred(scenario, directory.resolve("deferred"));
            int rowsPerEntry = 16;

            // At least one step follows each entry, and must leave the queue shorter than it was before that entry.
            boolean isDrained = IntStream.range(0, rowCount)
                    .map(entryIndex -> rowCount + entryIndex * rowsPerEntry)
                    .mapToObj(firstId -> encodeInsertions(scenario, firstId, firstId + rowsPerEntry))
                    .anyMatch(payload -> node.submit(_ -> {
                                applier.apply(applier.getCurrentIndex(), payload);
                                applier.writeBatch();
                                return node.getBuilder().confirmReady();
                            })
                            .join());

            assertThat(isDrained).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void becomesReadyBeforeTheWriterOfACostlyEntryIsAnswered(boolean addsLargeEntry, @TempDir Path directory) {
        try (BuildScenario scenario = createScenario(directory)) {
            TestNode node = scenario.node;
            waitForBuild(scenario);

            CompletableFuture<ShadowProgress.Phase> phaseAtReply = new CompletableFuture<>();
            node.submit(_ -> {
                        int rowCount = applyInsertionsUntilDeferral(scenario);
                        var _ = awaitReply(node, addsLargeEntry ? applyLargeEntry(scenario, rowCount) : rowCount)
                                .thenRun(() -> phaseAtReply.complete(
                                        node.getBuilder().getProgress().phase()));
                        return true;
                    })
                    .join();
            scenario.waitUntil(phaseAtReply::isDone);

            assertThat(phaseAtReply).isCompletedWithValue(ShadowProgress.Phase.READY);
            assertThat(node.confirmReady()).isTrue();
        }
    }

    @Test
    void answersTheWriterOfACostlyEntryWhenTheBuildEnds(@TempDir Path directory) {
        try (BuildScenario scenario = createScenario(directory)) {
            TestNode node = scenario.node;
            waitForBuild(scenario);

            List<Boolean> answeredStates = node.submit(batch -> {
                        CompletableFuture<?> reply = awaitReply(node, applyInsertionsUntilDeferral(scenario));
                        boolean wasAnswered = reply.isDone();
                        node.getBuilder().discard(batch);
                        return List.of(wasAnswered, reply.isDone());
                    })
                    .join();

            assertThat(answeredStates).containsExactly(false, true);
        }
    }

    @Test
    void refusesNewerFormatVersionOfDeferredChange() {
        FormatAssertions.assertRefusesNewerVersion(
                "deferred row change", () -> DeferredChange.decode(new byte[] {FormatAssertions.NEWER_VERSION}));
    }

    @Test
    void keepsBuildAndSlowsWritersAfterManySmallCostlyEntries(@TempDir Path directory) {
        try (BuildScenario scenario = createScenario(directory)) {
            waitForBuild(scenario);
            Store store = scenario.node.getStore();
            long tableId = scenario.node.getSource().id();
            assertThat(reserveReplyDelays(store, tableId)).isZero();
            long partCount = store.getApplier().getPartCount();

            assertThat(applySmallEntries(scenario)).isTrue();

            assertThat(store.getApplier().getPartCount()).isGreaterThan(partCount);
            assertThat(reserveReplyDelays(store, tableId)).isPositive();
            assertThat(reserveReplyDelays(store, tableId + 1)).isZero();
        }
    }

    private static CompletableFuture<?> awaitReply(TestNode node, int changeCount) {
        return node.getStore()
                .createReplyBarrier(node.getSource().id(), changeCount)
                .awaitRelease();
    }

    /** Saves the state after {@link #applyInsertionsUntilDeferral}, and returns its result. */
    private static int insertRowsUntilSomeAreDeferred(BuildScenario scenario, Path checkpoint) {
        return scenario.node
                .submit(_ -> {
                    int rowCount = applyInsertionsUntilDeferral(scenario);
                    scenario.node.getStore().createCheckpoint(checkpoint);
                    return rowCount;
                })
                .join();
    }

    /** On the apply thread, applies entries of growing size until one leaves the build unready. Returns the number of rows. */
    private static int applyInsertionsUntilDeferral(BuildScenario scenario) {
        TestNode node = scenario.node;
        Applier applier = node.getStore().getApplier();
        int rowCount = 0;
        while (node.getBuilder().confirmReady()) {
            assertThat(rowCount).as("rows without a deferral").isLessThan(15_000);
            int firstId = rowCount;
            rowCount += 300 + rowCount / 2;
            byte[] payload = encodeInsertions(scenario, firstId, rowCount);
            node.appendPayload(payload);
            applier.apply(applier.getCurrentIndex(), payload);
            applier.writeBatch();
        }
        assertThat(node.getBuilder().getProgress().phase()).isNotEqualTo(ShadowProgress.Phase.READY);
        return rowCount;
    }

    /** Inserts 49 times {@code rowCount} rows, and returns their number. One in 50 is costly; all would take minutes. */
    private static int applyLargeEntry(BuildScenario scenario, int rowCount) {
        ModelTable table = new ModelTable(scenario.node.getSource());
        byte[] payload = encodeInsertions(
                scenario,
                rowCount,
                50 * rowCount,
                id -> table.encodeRow(id % 50 == 0 ? createRow(id) : Map.of(0, String.valueOf(id), 1, "1")));
        Applier applier = scenario.node.getStore().getApplier();
        scenario.node.appendPayload(payload);
        applier.apply(applier.getCurrentIndex(), payload);
        applier.writeBatch();
        return 49 * rowCount;
    }

    private static byte[] encodeInsertions(BuildScenario scenario, int firstId, int endId) {
        return encodeInsertions(scenario, firstId, endId, id -> encodeRow(scenario, id));
    }

    private static byte[] encodeInsertions(
            BuildScenario scenario, int firstId, int endId, IntFunction<byte[]> rowEncoder) {
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(scenario.node.getSource().id(), scenario.node.getLayoutVersion(), 0);
        IntStream.range(firstId, endId).forEach(id -> entry.addRowChange(null, rowEncoder.apply(id)));
        return entry.build(null);
    }

    private static long readAttemptId(BuildScenario scenario) {
        return BuildState.decode(scenario.node.getStore().readLocalMetadata(BuildState.getMetadataKey(scenario.plan)))
                .attemptId();
    }

    /** Returns the longest delay of a burst of commits. */
    private static long reserveReplyDelays(Store store, long tableId) {
        return LongStream.generate(() -> store.reserveReplyDelay(tableId))
                .limit(1000)
                .max()
                .orElseThrow();
    }

    /** Applies one-row entries in one task, so that no thread handoff separates them. Returns whether the build is kept. */
    private static boolean applySmallEntries(BuildScenario scenario) {
        TestNode node = scenario.node;
        Applier applier = node.getStore().getApplier();
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        return node.submit(_ -> {
                    long endNanos = clock.getCurrentThreadCpuTime() + TOTAL_APPLY_TIME.toNanos();
                    for (int id = 0;
                            node.getBuilder().confirmReady() && clock.getCurrentThreadCpuTime() < endNanos;
                            id++) {
                        applier.apply(applier.getCurrentIndex(), encodeInsertions(scenario, id, id + 1));
                        applier.writeBatch();
                    }
                    return node.getBuilder().confirmReady();
                })
                .join();
    }

    private static BuildScenario createScenario(Path directory) {
        List<Column> columns =
                List.of(Column.of(0, "id", ColumnType.INT, false), Column.of(1, "size", ColumnType.INT, true));
        TableDefinition table = new TableDefinition(
                0, TestNode.DATABASE, "t", columns, List.of(PRIMARY_KEY), 2, Collation.UTF8MB4_BIN, "");
        return new BuildScenario(
                directory,
                new Random(1),
                table,
                source -> source.withChecks(List.of(CHECK)).withIndexes(List.of(PRIMARY_KEY.withKeyspaceId(100))),
                true);
    }

    private static void openBuilder(BuildScenario scenario) {
        scenario.node.openBuilder(scenario.plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});
    }

    private static void waitForBuild(BuildScenario scenario) {
        openBuilder(scenario);
        scenario.waitUntil(scenario.node::confirmReady);
    }

    private static byte[] encodeRow(BuildScenario scenario, int id) {
        return new ModelTable(scenario.node.getSource()).encodeRow(createRow(id));
    }

    private static Map<Integer, String> createRow(int id) {
        return Map.of(0, String.valueOf(id), 1, "3000");
    }
}
