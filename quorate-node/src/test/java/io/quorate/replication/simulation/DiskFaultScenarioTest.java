package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.OperationResult;
import io.quorate.replication.TrustState;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskFaultScenarioTest extends GroupScenario {
    @Test
    void keepsUpWithMoreThanOneWindowOfWritesInEachSlowSync() {
        n5.syncMicros = 300_000;

        for (int step = 0; step < 400; step++) {
            submitWrites(n1, 4);
            group.scheduler.runFor(50);
        }

        assertThat(getLastIndex(n1) - getLastIndex(n5)).isLessThan(100);
    }

    @Test
    void reportsStalledLogOfReplica() {
        n5.setDiskFault(Machine.DiskFault.STALLED);
        commitWrites(1);
        assertThat(n5.getStatus().logStalled()).isFalse();

        group.waitUntil("n5 reports a stalled log", () -> n5.getStatus().logStalled());
        assertThat(n4.getStatus().logStalled()).isFalse();

        n5.setDiskFault(Machine.DiskFault.NONE);
        group.waitUntil("n5 reports no stalled log", () -> !n5.getStatus().logStalled());
    }

    @Test
    void refusesRemovalWhoseMajorityNeedsStalledLog() {
        stallLogs(n4, n5);

        OperationResult result = removeMember(n2);

        assertThat(result.outcome()).isEqualTo(OperationResult.Outcome.REFUSED);
        assertThat(result.detail()).endsWith("nodes=n4,n5");
        commitWrites(1);

        n4.setDiskFault(Machine.DiskFault.NONE);
        waitForCatchUp(n4);
        group.scheduler.runFor(1000);
        assertThat(removeMember(n2).outcome()).isEqualTo(OperationResult.Outcome.COMPLETED);
    }

    @Test
    void removesNodesWithStalledLogs() {
        stallLogs(n4, n5);

        assertThat(removeMember(n4).outcome()).isEqualTo(OperationResult.Outcome.COMPLETED);
        assertThat(removeMember(n5).outcome()).isEqualTo(OperationResult.Outcome.COMPLETED);
        commitWrites(1);
    }

    private void stallLogs(Machine... machines) {
        Stream.of(machines).forEach(machine -> machine.setDiskFault(Machine.DiskFault.STALLED));
        commitWrites(1);
        assertNoPromotion();
    }

    private OperationResult removeMember(Machine machine) {
        return group.runOperation(
                n1,
                (protocol, callback) -> protocol.changeMembership(new MembershipChange.Remove(machine.id), callback));
    }

    @Test
    void keepsReceivedLogAndTrustAcrossRestart() {
        long lastIndex = getLastIndex(n2);
        group.scheduler.runFor(10);
        group.isolateMachines(n2);

        n2.crash();
        n2.start();

        assertThat(getLastIndex(n2)).isEqualTo(lastIndex);
        assertThat(n2.getTrust()).isEqualTo(TrustState.VERIFIED);
    }

    @Test
    void servesNoReadAfterRestartUntilAConfirmedPrimarySetsTheBarrier() {
        group.isolateMachines(n3, n4, n5);
        n2.crash();
        n2.start();
        group.scheduler.runFor(500);
        assertThat(n2.process.roleState.primary()).isEqualTo(n1.id);
        assertThat(n2.process.clients.isServingReads()).isFalse();

        group.network.healLinks();
        waitForCatchUp(n2);
    }

    @Test
    void recoversFromPowerLossWithTornTailsOnceFourNodesReturn() {
        submitWrites(n1, 100);
        group.scheduler.runFor(2);
        group.machines.forEach(Machine::losePower);
        assertThat(group.machines).allMatch(machine -> machine.getTrust() == TrustState.UNVERIFIED);

        Stream.of(n3, n4, n5).forEach(Machine::start);
        assertNoPromotion();

        n2.start();
        commitWrites(1);
        waitForCatchUp(n2, n3, n4, n5);
    }

    @Test
    void namesTrustDiskCommandWhenBareMajorityIncludesRebootedNode() {
        n1.crash();
        n2.crash();
        n3.losePower();
        n3.start();
        assertNoPromotion();
        assertThat(n4.getStatus().problem()).contains("quorate node trust-disk n3");

        n3.execute(process -> process.protocol.trustDisk());

        commitWrites(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_WITNESS", "BEHIND_WITNESS", "DAMAGED"})
    void promotesNoLogThatLacksAWriteThatOneReporterForgot(DiskCondition condition) {
        Machine.DiskImage oldDisk = n3.copyDisk();
        group.isolateMachines(n4, n5);
        commitWrites(10);
        n1.crash();
        n2.crash();
        n3.restoreDisk(oldDisk, condition);
        group.scheduler.runFor(10);
        group.network.healLinks();
        n3.start();
        long refusalMillis = measureMillis(() -> assertThat(group.runOperation(n4, ReplicationProtocol::requestFailover)
                        .detail())
                .startsWith("no majority")
                .contains("n3"));
        assertThat(refusalMillis).isLessThan(600);
        assertNoPromotion();

        n2.start();

        assertThat(group.waitForPrimary()).isEqualTo(n2);
        waitForCatchUp(n3);
    }

    @Test
    void remainsStaleAcrossRestartsUntilDamageIsRepairedFromPeers() {
        group.isolateMachines(n2);
        n2.damageLog();
        n2.start();
        n2.losePower();
        n2.start();

        assertThat(n2.process.protocol.trustDisk().outcome()).isEqualTo(OperationResult.Outcome.REFUSED);
        assertThat(n2.getStatus().trust()).isEqualTo(TrustState.STALE);
        group.network.healLinks();
        waitForCatchUp(n2);
    }

    @Test
    void readmitsNodeThatIsBehindWhatThePrimaryRecordedEvenIfItsWitnessMatches() {
        Machine.DiskImage oldDisk = n2.copyDisk();
        commitWrites(10);
        group.scheduler.runFor(100);

        n2.restoreDisk(oldDisk, DiskCondition.MATCHES_WITNESS);
        n2.start();

        group.waitUntil("the stale state", () -> n2.getTrust() == TrustState.STALE);
        waitForCatchUp(n2);
        assertThat(n2.getStatus().incarnation()).isPositive();
    }

    @Test
    void rebuildsEmptyDiskFromSnapshot() {
        rebuildFromSnapshot(n2);
        assertThat(group.checker.coverage).containsKey("snapshots");
    }

    @Test
    void rebuildsEmptyDiskFromSnapshotAlthoughTheLogIsComplete() {
        commitWrites(SimulatedGroup.SETTINGS.maxPromotionBacklog());

        n2.eraseDisk();
        n2.start();

        waitForCatchUp(n2);
        assertThat(n1.getStatus().baseIndex()).isZero();
        assertThat(group.checker.coverage).containsEntry("snapshots", 1L);
    }

    private void rebuildFromSnapshot(Machine machine) {
        commitWrites(10);
        group.retainedEntryCount = 0;
        while (n1.getStatus().baseIndex() == 0) {
            commitWrites(10);
        }
        group.retainedEntryCount = 100_000;
        machine.eraseDisk();
        machine.start();
        waitForCatchUp(machine);
    }

    @Test
    void promotesNoLogWithTheVoteOfANodeThatLostItsInstalledSnapshot() {
        Machine.DiskImage oldDisk = n2.copyDisk();
        rebuildFromSnapshot(n2);
        group.isolateMachines(n4, n5);
        commitWrites(10);
        n1.crash();
        n3.crash();
        n2.restoreTables(oldDisk);
        group.scheduler.runFor(10);
        group.network.healLinks();

        n2.start();

        assertNoPromotion();
        assertThat(n2.getTrust()).isEqualTo(TrustState.STALE);
    }

    @Test
    void acknowledgesNothingWhoseFsyncFailed() {
        long commitIndex = group.checker.getCommitIndex();
        n4.crash();
        n5.crash();
        n3.setDiskFault(Machine.DiskFault.FAILING_SYNC);

        submitWrites(n1, 1);
        group.scheduler.runFor(1000);

        assertThat(n3.isRunning()).isFalse();
        assertThat(group.checker.getCommitIndex()).isEqualTo(commitIndex);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED", "FULL"})
    void stepsDownWithoutItsDiskAndIsNotNominated(Machine.DiskFault fault) {
        int promotionCount = group.checker.getPromotionCount();
        n1.setDiskFault(fault);
        submitWrites(n1, 10);

        waitForPrimaryOtherThan(n1);

        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount + 1);
    }

    @Test
    void promotesOnDisksThatAreSlowerThanTheFenceTimeout() {
        group.machines.forEach(machine -> machine.syncMicros = 600_000);
        n1.crash();
        n2.crash();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(15_000);
    }

    @Test
    void sharesOneFsyncAmongTheWritesOfABatch() {
        group.scheduler.runFor(10);
        long syncCount = n1.syncCount;

        commitWrites(100);

        assertThat(n1.syncCount).isEqualTo(syncCount + 1);
    }

    @Test
    void keepsAcknowledgedWritesThatOnlyANodeWithoutTablesHolds() {
        rebuildFromSnapshot(n2);
        waitForCatchUp(n3, n4, n5);
        group.isolateMachines(n4, n5);
        commitWrites(10);
        long acknowledgedIndex = group.checker.getCommitIndex();
        n1.crash();
        n3.crash();
        n2.loseTables();
        group.scheduler.runFor(10);
        group.network.healLinks();

        n2.start();

        Machine primary = waitForPrimaryOtherThan(n1);
        assertThat(getLastIndex(primary)).isGreaterThan(acknowledgedIndex);
        commitWrites(10);
        waitForCatchUp(n2, n4, n5);
    }

    @Test
    void commitsWhileAMajorityHasLostItsTables() {
        rebuildFromSnapshot(n2);
        for (Machine machine : List.of(n2, n3, n4)) {
            machine.loseTables();
        }
        List.of(n2, n3, n4).forEach(Machine::start);

        waitForCatchUp(n2, n3, n4);
        commitWrites(10);
    }

    @Test
    void namesTheNodesToStopForARecoveryIfNoNodeWithTablesCanBePromoted() {
        List<Machine> majority = List.of(n1, n2, n3);
        group.isolateMachines(n4, n5);
        group.retainedEntryCount = 0;
        while (majority.stream()
                .anyMatch(machine -> machine.durableLog.state.flushedIndex() <= getLastIndex(n4) + 10)) {
            commitWrites(10);
        }
        majority.forEach(Machine::loseTables);
        group.scheduler.runFor(10);
        group.network.healLinks();
        majority.forEach(Machine::start);
        assertNoPromotion();

        OperationResult result = recoverGroup(n4);

        assertThat(result.outcome()).isEqualTo(OperationResult.Outcome.REFUSED);
        assertThat(result.detail()).contains("nodes=[n1, n2, n3]", "stop those that have lost their tables");
    }
}
