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
import io.quorate.store.Store;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void discardsBuildInsteadOfEvaluatingEveryRowOfCostlyEntry(@TempDir Path directory) {
        try (BuildScenario scenario = createScenario(directory)) {
            TestNode node = scenario.node;
            waitForBuild(scenario);

            insertRows(scenario, 0, 10);
            assertThat(node.confirmReady()).isTrue();

            insertRows(scenario, 10, 5000);
            boolean isBuildKept = node.confirmReady();
            // The discard keeps apply responsive, but a build should survive every transaction.
            ExpectedFailure.assertStillFails(
                    "bug-batch-update-rolls-back-check",
                    () -> assertThat(isBuildKept).isTrue());
        }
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
                        WriteEntryBuilder entry = new WriteEntryBuilder();
                        entry.startTable(node.getSource().id(), node.getLayoutVersion(), 0);
                        entry.addRowChange(null, encodeRow(scenario, id));
                        applier.apply(applier.getCurrentIndex(), entry.build(null));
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

    private static void waitForBuild(BuildScenario scenario) {
        scenario.node.openBuilder(scenario.plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});
        scenario.waitUntil(scenario.node::confirmReady);
    }

    private static byte[] encodeRow(BuildScenario scenario, int id) {
        return new ModelTable(scenario.node.getSource()).encodeRow(Map.of(0, String.valueOf(id), 1, "3000"));
    }

    private static void insertRows(BuildScenario scenario, int firstId, int rowCount) {
        for (int id = firstId; id < firstId + rowCount; id++) {
            scenario.writer.addChange(null, encodeRow(scenario, id));
        }
        scenario.writer.commitChanges();
    }
}
