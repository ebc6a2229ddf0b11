package io.quorate.replication.simulation;

import static io.quorate.replication.OperationResult.Outcome.COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.Membership;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.TrustState;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts each test with a group that was recovered from n1, and whose other four members are down. */
class PendingMemberScenarioTest extends GroupScenario {
    @BeforeEach
    void recoverFromFirstNode() {
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        RecoveryRequest request = new RecoveryRequest(
                RECOVERY_TIME,
                group.machines.stream().collect(Collectors.toMap(machine -> machine.id, Machine::toString)),
                (_, _) -> List.of());
        assertThat(recoverGroup(n1, request).outcome()).isEqualTo(COMPLETED);
    }

    private static void startEmpty(Machine... machines) {
        for (Machine machine : machines) {
            machine.eraseDisk();
            machine.start();
        }
    }

    private Membership getMembership() {
        return group.waitForPrimary().getStatus().membership();
    }

    private void changeMembership(MembershipChange change) {
        assertThat(group.runOperation(n1, (protocol, callback) -> protocol.changeMembership(change, callback))
                        .outcome())
                .isEqualTo(COMPLETED);
    }

    private void assertWritesAreRefused() {
        group.scheduler.runFor(10_000);
        Machine primary = group.waitForPrimary();
        long lastIndex = getLastIndex(primary);
        long readCount = group.checker.getConfirmedReadCount();

        submitWrites(primary, 3);
        primary.execute(process -> process.clients.submitRead());
        group.scheduler.runFor(1000);

        assertThat(getLastIndex(primary)).isEqualTo(lastIndex);
        assertThat(primary.process.clients.countPendingWrites()).isZero();
        assertThat(group.checker.getConfirmedReadCount()).isEqualTo(readCount + 1);
    }

    private void waitForVotes() {
        group.waitUntil(
                "the votes of all members",
                () -> group.findPrimary() != null
                        && !group.findPrimary().getStatus().membership().hasPendingMembers());
    }

    @Test
    void refusesWritesAcrossRestartsUntilMajorityHoldsTheData() {
        assertWritesAreRefused();
        startEmpty(n2);
        assertWritesAreRefused();
        List.of(n1, n2).forEach(Machine::losePower);
        List.of(n1, n2).forEach(Machine::start);
        assertWritesAreRefused();

        startEmpty(n3);

        waitForVotes();
        commitWrites(10);
    }

    @Test
    void commitsOnMajorityOfAllMembersAlthoughTwoHaveNeverJoined() {
        startEmpty(n2, n3);
        waitForVotes();
        commitWrites(10);
        assertThat(getMembership().listVoters()).hasSize(5);

        n3.crash();
        assertNoPromotion();
        assertThat(group.findPrimary()).isNull();

        n3.start();
        startEmpty(n4, n5);
        waitForCatchUp(n3, n4, n5);
        List.of(n1, n2).forEach(Machine::eraseDisk);
        commitWrites(10);
    }

    @Test
    void neitherCountsNorChangesMembersWithFormerData() {
        List<Machine> survivors = List.of(n2, n3);
        survivors.forEach(Machine::start);
        long formerGroupId = n2.durableLog.state.groupId();
        List<Tables> formerTables = survivors.stream()
                .map(machine -> machine.process.store.getTables())
                .toList();
        startEmpty(n4);

        assertWritesAreRefused();
        startEmpty(n5);
        waitForVotes();
        commitWrites(10);

        assertThat(survivors).allSatisfy(machine -> {
            assertThat(machine.durableLog.state.groupId()).isEqualTo(formerGroupId);
            assertThat(machine.getTrust()).isEqualTo(TrustState.STALE);
        });
        assertThat(survivors).map(machine -> machine.process.store.getTables()).isEqualTo(formerTables);
    }

    @Test
    void keepsRefusingWritesAfterSwitchoverToEarlyVoter() {
        startEmpty(n2);
        waitForCatchUp(n2);
        group.scheduler.runFor(1000);
        changeMembership(new MembershipChange.GrantVote(n2.id));
        assertThat(switchOver(n1, n2).outcome()).isEqualTo(COMPLETED);

        assertWritesAreRefused();

        startEmpty(n3);
        waitForVotes();
        commitWrites(10);
    }

    @Test
    void needsMajorityOfTheRemainingMembersAfterRemovals() {
        startEmpty(n2);
        changeMembership(new MembershipChange.Remove(n5.id));
        assertWritesAreRefused();

        changeMembership(new MembershipChange.Remove(n4.id));

        waitForVotes();
        commitWrites(10);
        assertThat(getMembership().listVoters()).hasSize(3);
    }

    @Test
    void waitsForTheReplacementsOfAllPendingMembers() {
        Machine n6 = group.addMachine();
        n6.crash();
        changeMembership(new MembershipChange.AddNonVoter(n6.id, "former address"));
        changeMembership(new MembershipChange.AddNonVoter(n6.id, n6.toString()));
        Stream.of(n2, n3, n4, n5).forEach(machine -> changeMembership(new MembershipChange.Remove(machine.id)));
        assertWritesAreRefused();

        n6.start();

        waitForVotes();
        commitWrites(10);
    }

    @Test
    void finishesTheVotesAfterCrashesAtAnyStep() {
        startEmpty(n2, n3, n4, n5);
        for (int voterCount = 2; voterCount <= 4; voterCount++) {
            int expectedCount = voterCount;
            group.waitUntil(
                    "another voter",
                    () -> n1.getStatus().membership().listVoters().size() >= expectedCount);
            n1.crash();
            n1.start();
        }

        waitForVotes();
        commitWrites(10);
        waitForCatchUp(n1, n2, n3, n4, n5);
    }
}
