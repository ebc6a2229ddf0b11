package io.quorate.workload.history;

import static io.quorate.workload.client.WriteOutcome.ACKNOWLEDGED;
import static io.quorate.workload.client.WriteOutcome.REFUSED;
import static io.quorate.workload.client.WriteOutcome.UNKNOWN;
import static io.quorate.workload.history.Promise.ATOMIC_TRANSACTIONS;
import static io.quorate.workload.history.Promise.LINEARIZABLE_PRIMARY;
import static io.quorate.workload.history.Promise.MONOTONIC_REPLICA_READS;
import static io.quorate.workload.history.Promise.P1_ACKNOWLEDGED_WRITES_SURVIVE;
import static io.quorate.workload.history.Promise.P2_SINGLE_PRIMARY;
import static io.quorate.workload.history.Promise.P3_ONE_LAYOUT_PER_READ;
import static io.quorate.workload.history.Promise.P4_MIGRATION_KEEPS_EVERY_ROW;
import static io.quorate.workload.history.Promise.P5_REFUSAL_WITHOUT_MAJORITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.TimeRange;
import io.quorate.workload.client.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test builds a small history, in which an operation lasts 10 ns, and names exactly the checkers that must fail.
 */
class PromiseTest {
    private static final long ROW = 1;
    private static final long OTHER_ROW = 2;

    private final History history = new History(
            0,
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());

    @Test
    void acceptsConcurrentWritesInEitherOrderAndUnknownWritesWithEitherOutcome() {
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        addAppend(105, 2, ACKNOWLEDGED, ROW);
        addAppend(120, 3, UNKNOWN, ROW);
        addAppend(120, 4, UNKNOWN, ROW);
        addAppend(140, 5, REFUSED, ROW);
        addAppend(160, 6, ACKNOWLEDGED, ROW);
        addRead("n1", 180, true, Map.of(ROW, List.of(2L, 1L, 6L)));
        addRead("n2", 200, false, Map.of(ROW, List.of(2L)));
        assertThat(findViolatedPromises(Map.of(ROW, List.of(2L, 1L, 6L, 3L)))).isEmpty();
    }

    @Test
    void detectsLostWrite() {
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        addAppend(120, 2, ACKNOWLEDGED, ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(2L)))).containsExactly(P1_ACKNOWLEDGED_WRITES_SURVIVE);
    }

    @Test
    void detectsRepeatedWrite() {
        addAppend(100, 1, UNKNOWN, ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L, 1L)))).containsExactly(P1_ACKNOWLEDGED_WRITES_SURVIVE);
    }

    @Test
    void detectsRefusedWriteThatTookEffect() {
        addAppend(100, 1, REFUSED, ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L)))).containsExactly(P1_ACKNOWLEDGED_WRITES_SURVIVE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void detectsWriteAcknowledgedBySecondPrimary(long epochOfFirstPrimary) {
        history.writes()
                .add(new History.Write(
                        "n2", createRange(100), epochOfFirstPrimary, 1, false, List.of(ROW), ACKNOWLEDGED));
        addAppend(120, 2, ACKNOWLEDGED, ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L, 2L)))).containsExactly(P2_SINGLE_PRIMARY);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, History.MIXED_GENERATION})
    void detectsOlderOrMixedLayout(int laterGeneration) {
        addMigration(50, 1, true);
        addLayoutRead(100, 1);
        addLayoutRead(120, laterGeneration);
        assertThat(findViolatedPromises(1, Map.of())).containsExactly(P3_ONE_LAYOUT_PER_READ);
    }

    @Test
    void acceptsOriginalLayoutAfterRevert() {
        addMigration(50, 1, true);
        addLayoutRead(100, 1);
        addMigration(120, 0, true);
        addLayoutRead(140, 1);
        addLayoutRead(160, 0);
        assertThat(findViolatedPromises(Map.of())).isEmpty();
    }

    @Test
    void detectsOriginalLayoutBeforeRevert() {
        addMigration(50, 1, true);
        addLayoutRead(100, 1);
        addLayoutRead(120, 0);
        addMigration(140, 0, true);
        assertThat(findViolatedPromises(Map.of())).containsExactly(P3_ONE_LAYOUT_PER_READ);
    }

    @Test
    void detectsReturnToRevertedLayout() {
        addMigration(50, 1, true);
        addLayoutRead(100, 1);
        addMigration(120, 0, true);
        addLayoutRead(140, 0);
        addLayoutRead(160, 1);
        assertThat(findViolatedPromises(Map.of())).containsExactly(P3_ONE_LAYOUT_PER_READ);
    }

    @Test
    void detectsLayoutOfRolledBackMigration() {
        addMigration(50, 1, false);
        addLayoutRead(100, 1);
        assertThat(findViolatedPromises(Map.of())).containsExactly(P3_ONE_LAYOUT_PER_READ);
    }

    @Test
    void detectsLostControl() {
        history.migrationAudits().add(new History.MigrationAudit("m1", "state", "PAUSED", "COMPLETED"));
        assertThat(findViolatedPromises(Map.of())).containsExactly(P4_MIGRATION_KEEPS_EVERY_ROW);
    }

    @Test
    void detectsMissingTable() {
        history.failedReads().add(new History.FailedRead("n2", createRange(100), false, "error 1146"));
        assertThat(findViolatedPromises(Map.of())).containsExactly(P3_ONE_LAYOUT_PER_READ);
    }

    @Test
    void detectsDeletedRowThatIsPresent() {
        history.writes().add(new History.Write("n1", createRange(100), 1L, 1, true, List.of(ROW), ACKNOWLEDGED));
        assertThat(findViolatedPromises(Map.of(ROW, List.of())))
                .containsExactly(P1_ACKNOWLEDGED_WRITES_SURVIVE, P4_MIGRATION_KEEPS_EVERY_ROW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detectsMissedCutOverOrUnrequestedRollback(boolean completed) {
        history.migrations().add(new History.Migration("m1", createRange(100), 1, false, completed, null));
        assertThat(findViolatedPromises(Map.of())).containsExactly(P4_MIGRATION_KEEPS_EVERY_ROW);
    }

    @Test
    void detectsIndexThatDiffersFromRows() {
        history.indexAudits().add(new History.IndexAudit("n2", createRange(100), List.of(5L), List.of(6L)));
        assertThat(findViolatedPromises(Map.of())).containsExactly(P4_MIGRATION_KEEPS_EVERY_ROW);
    }

    @Test
    void detectsWriteAcknowledgedByMinority() {
        history.minorities().add(new History.Minority(List.of("n1"), new TimeRange(50, 200), false));
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L)))).containsExactly(P5_REFUSAL_WITHOUT_MAJORITY);
    }

    @Test
    void detectsFailoverInMinority() {
        history.minorities().add(new History.Minority(List.of("n1"), createRange(100), true));
        assertThat(findViolatedPromises(Map.of())).containsExactly(P5_REFUSAL_WITHOUT_MAJORITY);
    }

    @Test
    void detectsStaleReadOnPrimary() {
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        addRead("n2", 120, true, Map.of(ROW, List.of()));
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L)))).containsExactly(LINEARIZABLE_PRIMARY);
    }

    @Test
    void detectsWritesOutOfRealTimeOrder() {
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        addAppend(120, 2, ACKNOWLEDGED, ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(2L, 1L)))).containsExactly(LINEARIZABLE_PRIMARY);
    }

    @Test
    void detectsReplicaThatMovesBackwards() {
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        addRead("n2", 120, false, Map.of(ROW, List.of(1L)));
        addRead("n2", 140, false, Map.of(ROW, List.of()));
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L)))).containsExactly(MONOTONIC_REPLICA_READS);
    }

    @Test
    void detectsReplicaThatSkipsEarlierWrite() {
        addAppend(100, 1, ACKNOWLEDGED, ROW);
        addAppend(120, 2, ACKNOWLEDGED, OTHER_ROW);
        addRead("n2", 140, false, Map.of(OTHER_ROW, List.of(2L)));
        addRead("n2", 160, false, Map.of(ROW, List.of()));
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L), OTHER_ROW, List.of(2L))))
                .containsExactly(MONOTONIC_REPLICA_READS);
    }

    @Test
    void detectsReadOfUncommittedWrite() {
        addAppend(100, 1, UNKNOWN, ROW);
        addRead("n2", 120, false, Map.of(ROW, List.of(1L)));
        assertThat(findViolatedPromises(Map.of())).containsExactly(MONOTONIC_REPLICA_READS);
    }

    @Test
    void detectsReadOfPartialTransaction() {
        addAppend(100, 1, ACKNOWLEDGED, ROW, OTHER_ROW);
        addRead("n2", 120, false, Map.of(ROW, List.of(1L), OTHER_ROW, List.of()));
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L), OTHER_ROW, List.of(1L))))
                .containsExactly(ATOMIC_TRANSACTIONS);
    }

    @Test
    void detectsPartiallyCommittedTransaction() {
        addAppend(100, 1, UNKNOWN, ROW, OTHER_ROW);
        assertThat(findViolatedPromises(Map.of(ROW, List.of(1L)))).containsExactly(ATOMIC_TRANSACTIONS);
    }

    private static TimeRange createRange(long startNanos) {
        return new TimeRange(startNanos, startNanos + 10);
    }

    private void addAppend(long startNanos, long token, WriteOutcome outcome, Long... keys) {
        history.writes()
                .add(new History.Write("n1", createRange(startNanos), 1L, token, false, List.of(keys), outcome));
    }

    private void addRead(String node, long startNanos, boolean onPrimary, Map<Long, List<Long>> lists) {
        history.reads().add(new History.Read(node, createRange(startNanos), onPrimary, 0, lists));
    }

    private void addLayoutRead(long startNanos, int generation) {
        history.reads().add(new History.Read("n2", createRange(startNanos), false, generation, Map.of()));
    }

    private void addMigration(long startNanos, int generation, boolean completed) {
        history.migrations()
                .add(new History.Migration(
                        "m" + startNanos, createRange(startNanos), generation, true, completed, null));
    }

    private List<Promise> findViolatedPromises(Map<Long, List<Long>> finalLists) {
        return findViolatedPromises(0, finalLists);
    }

    private List<Promise> findViolatedPromises(int finalGeneration, Map<Long, List<Long>> finalLists) {
        history.finalTables().add(new History.FinalTable("n1", finalGeneration, finalLists.size(), finalLists));
        return Stream.of(Promise.values())
                .filter(promise -> !promise.checkHistory(history).passed())
                .toList();
    }
}
