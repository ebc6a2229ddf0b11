package io.quorate.replication.simulation;

import static io.quorate.replication.OperationResult.Outcome.COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.GroupSelection;
import io.quorate.replication.LogPosition;
import io.quorate.replication.RecoveryRequest;
import io.quorate.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Which entries a recovery attributes to the replaced group, whose GTIDs they keep. */
class LineageScenarioTest extends GroupScenario {
    private long recoverAndGetAncestorIndex(Machine source) {
        AtomicLong ancestorIndex = new AtomicLong();
        RecoveryRequest request = new RecoveryRequest(RECOVERY_TIME, Map.of(), (_, lastIndex) -> {
            ancestorIndex.set(lastIndex);
            return List.of();
        });
        assertThat(recoverGroup(source, request).outcome()).isEqualTo(COMPLETED);
        return ancestorIndex.get();
    }

    @Test
    void attributesOnlyCommittedEntriesOfRestartedNodeToAncestor() {
        long commitIndex = n1.getStatus().commitIndex();
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        submitWrites(n1, 20);
        group.scheduler.runFor(20);
        n1.crash();
        n1.start();
        assertThat(getLastIndex(n1)).isEqualTo(commitIndex + 20);

        assertThat(recoverAndGetAncestorIndex(n1)).isEqualTo(commitIndex);
    }

    @Test
    void attributesCommittedEntriesToAncestorBeforeSurvivorLearnsOfTheirCommit() {
        long lastIndex = getLastIndex(n1) + 1;
        group.machines.forEach(machine -> machine.syncMicros = 50_000);
        submitWrites(n1, 1);
        group.waitUntil("the entry on n5", () -> getLastIndex(n5) == lastIndex);
        group.isolateMachines(n5);
        group.waitUntil("the commit", () -> n1.getStatus().commitIndex() == lastIndex);
        List.of(n1, n2, n3, n4).forEach(Machine::crash);

        long ancestorIndex = recoverAndGetAncestorIndex(n5);

        ExpectedFailure.assertStillFails(
                "bug-recovery-reuses-gtids", () -> assertThat(ancestorIndex).isEqualTo(lastIndex));
    }

    @Test
    void ignoresCommitPositionThatTheLogLacks() {
        long commitIndex = n1.getStatus().commitIndex();
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        submitWrites(n1, 20);
        group.scheduler.runFor(20);
        n1.crash();
        n1.commitPosition = new LogPosition(n1.commitPosition.epoch() + 1, commitIndex + 10);
        n1.start();

        assertThat(recoverAndGetAncestorIndex(n1)).isLessThanOrEqualTo(commitIndex);
    }

    @Test
    void raisesAncestorIndexInEachRecoveryWithoutCommitPosition() {
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        Tables earlierTables = n1.durableTables;
        long firstIndex = recoverAndGetAncestorIndex(n1);
        n1.crash();
        n1.durableTables = earlierTables;
        n1.commitPosition = LogPosition.ORIGIN;
        n1.start();
        long groupId = n1.durableLog.state.groupId();
        n1.execute(process ->
                process.protocol.setGroupSelection(new GroupSelection(0, 0, 0, 0, groupId, "refused by the test")));

        assertThat(recoverAndGetAncestorIndex(n1)).isGreaterThan(firstIndex);
    }
}
