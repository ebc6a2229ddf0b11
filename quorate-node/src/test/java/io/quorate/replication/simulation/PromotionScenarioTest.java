package io.quorate.replication.simulation;

import static io.quorate.replication.OperationResult.Outcome.COMPLETED;
import static io.quorate.replication.OperationResult.Outcome.REFUSED;
import static io.quorate.replication.OperationResult.Outcome.UNNECESSARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.MembershipChange;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PromotionScenarioTest extends GroupScenario {
    @Test
    void failsOverWithinFiftyMillisecondsToExactlyThreeNodesOfWhichOneHasRestarted() {
        n2.crash();
        commitWrites(50);
        n2.start();
        n5.crash();
        commitWrites(50);

        n1.crash();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(50);
    }

    @Test
    void replacesFrozenPrimaryWithoutWaitingForFrozenReplica() {
        n1.process.pause();
        n2.process.pause();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(550);
    }

    @Test
    void toleratesAnnouncedPauseAndStillReplacesFrozenPrimary() {
        int promotionCount = group.checker.getPromotionCount();
        n1.execute(process -> process.protocol.setLongPauseExpected(true));
        group.scheduler.runFor(100);
        n1.process.pause();
        group.scheduler.runFor(1200);
        n1.process.resume();
        commitWrites(1);
        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount);

        n1.process.pause();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(1450);
    }

    @Test
    void toleratesLongerAnnouncedPauseAfterRepeatedPauses() {
        int promotionCount = group.checker.getPromotionCount();
        n1.execute(process -> process.protocol.setLongPauseExpected(true));
        for (int pauseMillis : new int[] {400, 700, 3000}) {
            group.scheduler.runFor(100);
            n1.process.pause();
            group.scheduler.runFor(pauseMillis);
            n1.process.resume();
            commitWrites(1);
        }
        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount);

        n1.process.pause();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(4100);
    }

    @Test
    void completesFailoverRequestDuringAnExtendedTimeout() {
        n1.execute(process -> process.protocol.setLongPauseExpected(true));
        for (int pauseMillis : new int[] {400, 700}) {
            group.scheduler.runFor(100);
            n1.process.pause();
            group.scheduler.runFor(pauseMillis);
            n1.process.resume();
            commitWrites(1);
        }
        n1.process.pause();

        assertThat(group.runOperation(n2, ReplicationProtocol::requestFailover).outcome())
                .isEqualTo(COMPLETED);
    }

    @Test
    void appliesRequiredPayloadBeforeServing() {
        long epochStartIndex = group.checker.getCommitIndex() + 1;
        group.requiredPayloads.add(WriteKind.PLAIN.createPayload(0));
        List<Long> appliedIndexes = new ArrayList<>();
        group.roleChangeListener = machine -> {
            if (machine.process.roleState.role() == Role.PRIMARY) {
                appliedIndexes.add(machine.process.store.getAppliedIndex());
            }
        };

        n1.crash();
        group.waitForPrimary();

        assertThat(appliedIndexes).containsExactly(epochStartIndex + 1);
    }

    @Test
    void failsOverAgainAtOnceAfterSecondFailure() {
        n1.crash();
        group.waitForPrimary().crash();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(50);
    }

    @Test
    void promotesTheNodeThatHasCompletedItsWarmUp() {
        n2.warmingUp = true;
        n3.warmingUp = true;
        n5.crash();
        commitWrites(1);
        n1.crash();

        assertThat(group.waitForPrimary()).isEqualTo(n4);
    }

    @Test
    void prefersWarmUpToDeepBacklog() {
        n4.warmingUp = true;
        n5.warmingUp = true;
        leaveTailOnlyOnLaggingN2(SimulatedGroup.SETTINGS.maxPromotionBacklog());

        assertThat(group.waitForPrimary()).isIn(n4, n5);
    }

    @Test
    void promotesMostReceivedLogDespiteApplyLag() {
        leaveTailOnlyOnLaggingN2(50);

        assertThat(group.waitForPrimary()).isEqualTo(n2);
    }

    @Test
    void nominatesAnotherNodeThatCopiesTheTailWhenMostReceivedLogHasDeepBacklog() {
        leaveTailOnlyOnLaggingN2(SimulatedGroup.SETTINGS.maxPromotionBacklog());
        long commitIndex = group.checker.getCommitIndex();

        assertThat(group.waitForPrimary()).isIn(n4, n5);
        assertThat(group.findPrimary().getStatus().appliedIndex()).isGreaterThan(commitIndex);
    }

    @Test
    void prefersWarmUpToFewEntriesThatAreUnappliedForSeconds() {
        Stream.of(n3, n4, n5).forEach(machine -> machine.warmingUp = true);
        delayApplyForSeconds(n2);

        n1.crash();

        assertThat(waitForCandidate()).isNotEqualTo(n2);
    }

    @Test
    void prefersSmallerBacklogIfEveryReplicaIsSecondsBehind() {
        delayApplyForSeconds(n2, n3, n4);
        delayApplyForSeconds(n5);

        n1.crash();

        assertThat(waitForCandidate()).isEqualTo(n5);
    }

    @Test
    void prefersLaggingReplicaToOneThatLacksEvenItsAppliedEntries() {
        group.isolateMachines(n2);
        commitWrites(20);
        waitForCatchUp(n3, n4, n5);
        delayApplyForSeconds(n3, n4, n5);

        n1.crash();
        group.network.healLinks();
        group.isolateMachines(n5);

        assertThat(waitForCandidate()).isNotEqualTo(n2);
    }

    @Test
    void refusesSwitchoverToReplicaThatIsSecondsBehindUntilItHasCaughtUp() {
        delayApplyForSeconds(n2);

        assertThat(switchOver(n1, n2).outcome()).isEqualTo(REFUSED);

        n2.applyPaused = false;
        commitWrites(1);
        waitForCatchUp(n2);
        group.scheduler.runFor(100);
        assertThat(switchOver(n1, n2).outcome()).isEqualTo(COMPLETED);
    }

    @Test
    void acceptsSwitchoverToLaggingReplicaIfOnlyANonVoterIsCurrent() {
        Machine n6 = group.addMachine();
        group.runOperation(
                n1,
                (protocol, callback) ->
                        protocol.changeMembership(new MembershipChange.AddNonVoter(n6.id, ""), callback));
        delayApplyForSeconds(n2, n3, n4, n5);
        waitForCatchUp(n6);

        assertThat(switchOver(n1, n2).outcome()).isEqualTo(COMPLETED);
    }

    @Test
    void prefersAnotherReplicaToOneWhoseLargeBacklogHasNoAgeYet() {
        n2.applyPaused = true;
        n2.applyQueueOverflowing = true;
        commitWrites(5);
        waitForCatchUp(n3, n4, n5);

        n1.crash();

        assertThat(waitForCandidate()).isNotEqualTo(n2);
    }

    private void delayApplyForSeconds(Machine... machines) {
        Stream.of(machines).forEach(machine -> machine.applyPaused = true);
        commitWrites(5);
        group.scheduler.runFor(5000);
    }

    private Machine waitForCandidate() {
        Predicate<Machine> isCandidate = machine -> machine.process.roleState.role() == Role.CANDIDATE;
        group.waitUntil("a candidate", () -> Stream.of(n2, n3, n4, n5).anyMatch(isCandidate));
        return Stream.of(n2, n3, n4, n5).filter(isCandidate).findFirst().orElseThrow();
    }

    private void leaveTailOnlyOnLaggingN2(int earlierWriteCount) {
        n2.applyPaused = true;
        commitWrites(earlierWriteCount);
        waitForCatchUp(n4, n5);
        group.isolateMachines(n4, n5);
        commitWrites(50);
        group.network.healLinks();
        n1.crash();
        n3.crash();
        group.waitUntil(
                "a candidate",
                () -> Stream.of(n2, n4, n5).anyMatch(machine -> machine.process.roleState.role() == Role.CANDIDATE));
        n2.applyPaused = false;
    }

    @Test
    void prefersLaterEpochToLongerLogAndTruncatesTheDivergentTail() {
        group.isolateMachines(n1);
        submitWrites(n1, 100);
        Machine secondPrimary = waitForPrimaryOtherThan(n1);
        commitWrites(5);
        group.scheduler.runFor(1000);
        long divergentLastIndex = getLastIndex(n1);

        group.network.healLinks();
        secondPrimary.crash();

        assertThat(group.waitForPrimary()).isNotEqualTo(n1);
        waitForCatchUp(n1);
        assertThat(getLastIndex(n1)).isLessThan(divergentLastIndex);
    }

    @Test
    void commitsInheritedEntriesOnlyWithAnEntryOfTheNewEpoch() {
        long commitIndex = group.checker.getCommitIndex();
        group.isolateMachines(n3, n4, n5);
        submitWrites(n1, 100);
        group.waitUntil("the entries on n2", () -> getLastIndex(n2) == commitIndex + 100);
        group.network.healLinks();
        n1.crash();

        group.waitUntil("a commit", () -> group.checker.getCommitIndex() > commitIndex);

        assertThat(group.checker.getCommitIndex()).isEqualTo(commitIndex + 101);
    }

    @Test
    void refusesWritesAndFailoverWithoutMajorityAndRecoversUnaided() {
        Stream.of(n3, n4, n5).forEach(Machine::crash);
        group.scheduler.runFor(10);

        assertThat(n1.process.clients.submitWrite(WriteKind.PLAIN.createPayload(0)))
                .isFalse();
        OperationResult result = group.runOperation(n2, ReplicationProtocol::requestFailover);
        assertThat(result.outcome()).isEqualTo(REFUSED);
        assertThat(result.detail()).contains("no majority: 2 of 5");
        assertNoPromotion();

        n3.start();
        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(100);
    }

    @Test
    void leavesReachablePrimaryInPlaceOnFailoverRequest() {
        assertThat(group.runOperation(n2, ReplicationProtocol::requestFailover).outcome())
                .isEqualTo(UNNECESSARY);
        assertNoPromotion();
    }

    @Test
    void switchesOverWithinThirtyMillisecondsAndAcknowledgesEveryAcceptedWrite() {
        long acknowledgedCount = group.checker.getAcknowledgedCount();
        submitWrites(n1, 20);

        assertThat(measureMillis(() -> assertThat(switchOver(n1, n4).outcome()).isEqualTo(COMPLETED)))
                .isLessThan(30);

        assertThat(group.waitForPrimary()).isEqualTo(n4);
        assertThat(group.checker.getAcknowledgedCount()).isEqualTo(acknowledgedCount + 20);
    }

    @Test
    void confirmsReadThatIsInFlightAtSwitchover() {
        long confirmedCount = group.checker.getConfirmedReadCount();

        n1.execute(process -> {
            process.protocol.requestSwitchover(process.roleState.epoch(), n4.id, _ -> {});
            process.clients.submitRead();
        });

        assertThat(waitForPrimaryOtherThan(n1)).isEqualTo(n4);
        group.scheduler.runFor(50);
        assertThat(group.checker.getConfirmedReadCount()).isEqualTo(confirmedCount + 1);
    }

    @Test
    void refusesSwitchoverForOutdatedEpochOrUnfitTargetWithoutStoppingWrites() {
        long epoch = n1.process.roleState.epoch();
        n2.crash();
        n3.applyPaused = true;
        commitWrites(2 * SimulatedGroup.SETTINGS.maxPromotionBacklog());

        assertThat(group.runOperation(
                                n1, (protocol, callback) -> protocol.requestSwitchover(epoch - 1, n4.id, callback))
                        .outcome())
                .isEqualTo(REFUSED);
        assertThat(switchOver(n1, n2).detail()).contains("unreachable");
        assertThat(switchOver(n1, n3).detail()).contains("apply backlog");
        assertThat(n1.process.roleState).isEqualTo(new RoleState(Role.PRIMARY, epoch, n1.id));
    }
}
