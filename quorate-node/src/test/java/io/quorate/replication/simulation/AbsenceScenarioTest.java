package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.MembershipChange;
import io.quorate.replication.OperationResult;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An absence costs what was missed. */
class AbsenceScenarioTest extends GroupScenario {
    private static final int BUDGET_ENTRY_COUNT = 2000;

    @BeforeEach
    void stopReplica() {
        group.minRetainedEntryCount = 10;
        group.retainedEntryCount = BUDGET_ENTRY_COUNT;
        group.scheduler.runFor(1000);
        n5.crash();
    }

    @Test
    void replaysFromANewPrimaryAndThenTrimsTheLog() {
        commitGradually(BUDGET_ENTRY_COUNT / 2);
        n1.crash();
        Machine primary = waitForPrimaryOtherThan(n1);

        n1.start();
        n5.start();
        waitForCatchUp(n1, n5);

        assertThat(group.checker.coverage).doesNotContainKey("snapshot files");
        commitGradually(BUDGET_ENTRY_COUNT / 2);
        assertThat(primary.getStatus().baseIndex()).isGreaterThan(BUDGET_ENTRY_COUNT / 2);
    }

    @Test
    void releasesTheLogBeyondTheBudgetAndCopiesEachFileOnceThroughRestarts() {
        commitGradually(2 * BUDGET_ENTRY_COUNT);
        assertThat(getLastIndex(n1) - n1.getStatus().baseIndex()).isLessThan(BUDGET_ENTRY_COUNT / 2);

        n5.start();
        group.waitUntil(
                "half of the files",
                () -> n5.download != null && n5.download.fileCount() == SimulatedTransfer.FILE_COUNT / 2);
        Machine source = n5.download.checkpoint().source();
        source.crash();
        n5.crash();
        n5.start();
        group.scheduler.runFor(5000);
        source.start();
        waitForCatchUp(n5);

        assertThat(group.checker.coverage).containsEntry("snapshot files", (long) SimulatedTransfer.FILE_COUNT);
    }

    @Test
    void refusesARemovalWhoseMajorityNeedsANodeThatAwaitsASnapshot() {
        commitGradually(2 * BUDGET_ENTRY_COUNT);
        n4.crash();
        n5.start();
        group.waitUntil("a download", () -> n5.download != null && n5.download.fileCount() > 0);

        OperationResult result = group.runOperation(
                n1, (protocol, callback) -> protocol.changeMembership(new MembershipChange.Remove(n2.id), callback));

        assertThat(result.detail()).contains("awaits a snapshot: nodes=n5");
    }

    @Test
    void pacesReplayWhileCommitsContinueAndStillGainsOnThem() {
        commitGradually(BUDGET_ENTRY_COUNT / 2);
        n5.start();

        int burstCount = 0;
        for (; getLastIndex(n1) - getLastIndex(n5) > 100; burstCount++) {
            assertThat(burstCount).isLessThan(500);
            submitWrites(n1, 4);
            group.scheduler.runFor(2);
        }

        assertThat(group.checker.coverage).doesNotContainKey("snapshot files");
        assertThat(burstCount).isGreaterThan(100);
    }

    @Test
    void reportsTheCommitIndexWithoutPrimaryOnlyFromAMajorityThatHasLostIt() {
        n1.process.pause();
        Stream.of(n2, n3, n4).forEach(machine -> machine.setDiskFault(Machine.DiskFault.FULL));
        group.scheduler.runFor(20_000);
        assertThat(n2.process.protocol.findCommitIndexWithoutPrimary()).hasValue(group.checker.getCommitIndex());

        n3.crash();
        group.scheduler.runFor(1000);
        assertThat(n2.process.protocol.findCommitIndexWithoutPrimary()).isEmpty();
    }

    private void commitGradually(int writeCount) {
        for (int count = 0; count < writeCount; count += 5) {
            commitWrites(5);
            group.scheduler.runFor(20);
        }
    }
}
