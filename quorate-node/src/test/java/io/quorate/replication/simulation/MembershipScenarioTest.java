package io.quorate.replication.simulation;

import static io.quorate.replication.OperationResult.Outcome.COMPLETED;
import static io.quorate.replication.OperationResult.Outcome.UNNECESSARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DurableState;
import io.quorate.replication.Member;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Succession;
import io.quorate.replication.TrustState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipScenarioTest extends GroupScenario {
    private OperationResult changeMembership(MembershipChange change) {
        return group.runOperation(n1, (protocol, callback) -> protocol.changeMembership(change, callback));
    }

    @Test
    void replacesDeadNodeSoThatTwoMoreFailuresAreTolerated() {
        n5.crash();
        Machine n6 = group.addMachine();
        group.waitUntil("the replacement", new NodeReplacement(group, n5, n6)::isFinished);

        n1.crash();
        n2.crash();

        commitWrites(1);
        assertThat(n6.getStatus().membership().members())
                .extracting(Member::id)
                .containsExactly(n1.id, n2.id, n3.id, n4.id, n6.id);
    }

    @Test
    void recoversFromOneNodeOnlyWithoutMajorityAndRetiresTheOldPrimary() {
        assertThat(recoverGroup(n5).detail()).contains("can still reach");
        group.isolateMachines(n5);

        assertThat(recoverGroup(n5).outcome()).isEqualTo(COMPLETED);

        group.network.healLinks();
        group.waitUntil("the retirement of the old primary", () -> n1.getTrust() == TrustState.STALE);
        assertNoPromotion();
        commitWrites(1);
        assertThat(List.of(n1, n2, n3, n4))
                .allSatisfy(
                        machine -> assertThat(machine.getStatus().problem()).contains("quorate node add " + machine));
    }

    @Test
    void recoversIntoHigherEpochRangeThanEarlierSuccessor() {
        group.isolateMachines(n5);

        assertThat(recoverGroup(n5, RECOVERY_TIME.plusSeconds(1)).outcome()).isEqualTo(COMPLETED);

        assertSucceedsEarlierSuccessor(n5);
    }

    /** The simulator checks a single history, so the earlier successor is only computed. */
    private void assertSucceedsEarlierSuccessor(Machine recovered) {
        DurableState state = n1.durableLog.state;
        DurableState earlier =
                Succession.createRestoredState(state.epoch(), RECOVERY_TIME, state.base(), group.scheduler.random);
        assertThat(Succession.isSuccessor(recovered.durableLog.state.epoch(), earlier.epoch()))
                .as("the later recovery has the higher epoch range")
                .isTrue();
    }

    @Test
    void refusesRecoveryWhileMajorityWithRebootedNodeIsReachable() {
        n1.crash();
        n2.crash();
        n5.losePower();
        n5.start();

        assertThat(recoverGroup(n5).detail()).contains("can still reach");

        n4.eraseDisk();
        n4.start();
        group.scheduler.runFor(10_000);
        assertThat(recoverGroup(n3).outcome()).isEqualTo(COMPLETED);
    }

    @Test
    void refusesRecoveryFromNodeThatCannotBePrimary() {
        group.isolateMachines(n5);
        n5.setDiskFault(Machine.DiskFault.FULL);

        assertThat(recoverGroup(n5).detail()).contains("cannot become the primary");
        assertThat(n5.durableLog.state.groupId()).isEqualTo(n1.durableLog.state.groupId());
    }

    @Test
    void ignoresHigherEpochRangeOfNodeThatIsNoMember() {
        n5.crash();
        changeMembership(new MembershipChange.Remove(n5.id));
        waitForCatchUp(n1, n2, n3, n4);
        DurableState state = n5.durableLog.state;
        n5.durableLog.state = Succession.createState(state.epoch(), state.base(), group.scheduler.random);

        n5.start();

        assertNoPromotion();
        assertThat(List.of(n1, n2, n3, n4)).extracting(Machine::getTrust).containsOnly(TrustState.VERIFIED);
        commitWrites(1);
    }

    @Test
    void excludesRemovedNodeUntilItIsAddedAgain() {
        changeMembership(new MembershipChange.Remove(n5.id));
        group.waitUntil("the exclusion of n5", () -> n5.process.exclusionReason != null);
        assertThat(n5.getStatus().problem()).contains("was removed from its group");

        changeMembership(new MembershipChange.AddNonVoter(n5.id, ""));

        group.waitUntil("the end of the exclusion of n5", () -> n5.process.exclusionReason == null);
    }

    @Test
    void removedMembersCannotPromoteWithTheVoteOfANodeThatAwaitsASnapshot() {
        group.isolateMachines(n4, n5);
        changeMembership(new MembershipChange.Remove(n4.id));
        changeMembership(new MembershipChange.Remove(n5.id));
        group.isolateMachines(n3);
        group.retainedEntryCount = 0;
        while (n1.getStatus().baseIndex() <= getLastIndex(n3)) {
            commitWrites(10);
        }
        group.network.unblockLink(n1, n3);
        group.network.unblockLink(n3, n1);
        group.waitUntil(
                "the reset of the log of n3",
                () -> n3.getStatus().baseIndex() > n3.getStatus().appliedIndex());

        group.network.healLinks();
        group.isolateMachines(n1, n2);

        assertNoPromotion();
    }

    @Test
    void reportsNewMemberAsVerifiedOnlyOnceThatIsDurable() {
        Machine n6 = group.addMachine();
        n6.syncMicros = 100_000;
        changeMembership(new MembershipChange.AddNonVoter(n6.id, ""));

        group.waitUntil("the readmission", () -> n6.getStatus().trust() == TrustState.VERIFIED);

        assertThat(n6.durableLog.state.trust()).isEqualTo(TrustState.VERIFIED);
    }

    @Test
    void countsNoAcknowledgementOfNonVoter() {
        Machine n6 = group.addMachine();
        assertThat(changeMembership(new MembershipChange.AddNonVoter(n6.id, "")).outcome())
                .isEqualTo(COMPLETED);
        waitForCatchUp(n6);
        long commitIndex = group.checker.getCommitIndex();
        group.isolateMachines(n3, n4, n5);

        submitWrites(n1, 1);
        assertNoPromotion();

        assertThat(getLastIndex(n6)).isGreaterThan(commitIndex);
        assertThat(group.checker.getCommitIndex()).isEqualTo(commitIndex);
    }

    @Test
    void refusesChangesThatEndangerTheGroup() {
        Machine n6 = group.addMachine();
        Stream.of(n4, n5, n6).forEach(Machine::crash);
        changeMembership(new MembershipChange.AddNonVoter(n6.id, ""));
        group.scheduler.runFor(10);

        assertThat(changeMembership(new MembershipChange.GrantVote(n6.id)).detail())
                .contains("has not caught up");
        assertThat(changeMembership(new MembershipChange.Remove(n1.id)).detail())
                .contains("is the primary");
        assertThat(changeMembership(new MembershipChange.Remove(n2.id)).detail())
                .contains("without a reachable majority");
    }

    @Test
    void createsGroupOnlyFromNodesThatAreAllRunningAndEmpty() {
        assertThat(group.createGroup().outcome()).isEqualTo(UNNECESSARY);
        Stream.of(n1, n2, n3, n4).forEach(Machine::eraseDisk);
        group.scheduler.runFor(10);
        Stream.of(n1, n2, n3, n4).forEach(Machine::start);

        assertThat(group.createGroup().detail()).contains("n5 is not empty");
        n5.crash();
        assertThat(group.createGroup().detail()).contains("no reply from [n5]");
        assertNoPromotion();
    }
}
