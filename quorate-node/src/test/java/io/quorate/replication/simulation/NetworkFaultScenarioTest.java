package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NetworkFaultScenarioTest extends GroupScenario {
    @Test
    void commitsWithoutDeadAndStalledReplicasAndBoundsWhatItSendsThem() {
        n4.crash();
        n5.setDiskFault(Machine.DiskFault.STALLED);
        long lastIndex = getLastIndex(n5);

        assertThat(measureMillis(() -> commitWrites(1000))).isLessThan(200);

        assertThat((getLastIndex(n5) - lastIndex) * Long.BYTES)
                .isBetween(1L, (long) SimulatedGroup.SETTINGS.maxWindowBytes());
    }

    @Test
    void keepsPrimaryWhileTransfersLongerThanTheTimeoutMakeProgress() {
        long durationMillis = 5L * SimulatedGroup.SETTINGS.primaryTimeoutMillis();

        Stream.of(n2, n3, n4, n5).forEach(replica -> group.network.startSlowTransfer(n1, replica, durationMillis));

        assertNoPromotion();
        commitWrites(1);
    }

    @Test
    void appliesNoUncommittedEntryOnReplica() {
        long commitIndex = group.checker.getCommitIndex();
        group.isolateMachines(n3, n4, n5);
        submitWrites(n1, 1);

        assertNoPromotion();

        assertThat(getLastIndex(n2)).isEqualTo(commitIndex + 1);
        assertThat(n2.getStatus().appliedIndex()).isEqualTo(commitIndex);
    }

    @Test
    void deposedPrimaryNeitherAcknowledgesNorConfirmsAndRejoinsUnaided() {
        n1.process.pause();
        group.isolateMachines(n1);
        commitWrites(5);
        long acknowledgedCount = group.checker.getAcknowledgedCount();

        n1.process.resume();
        assertThat(n1.process.clients.submitWrite(WriteKind.PLAIN.createPayload(0)))
                .as("accepted, with an unknown outcome")
                .isTrue();
        n1.process.clients.submitRead();
        group.scheduler.runFor(1000);

        assertThat(n1.process.clients.submitWrite(WriteKind.PLAIN.createPayload(0)))
                .as("accepted after the step-down")
                .isFalse();
        group.network.healLinks();
        waitForCatchUp(n1);
        assertThat(group.checker.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
        assertThat(group.checker.getConfirmedReadCount()).isZero();
    }

    @Test
    void keepsOutcomeUnknownWhenRepliesAreLostAlthoughTheWriteCommits() {
        long acknowledgedCount = group.checker.getAcknowledgedCount();
        long epoch = n1.process.roleState.epoch();
        Stream.of(n2, n3, n4, n5).forEach(replica -> group.network.blockLink(replica, n1));
        submitWrites(n1, 1);
        long index = getLastIndex(n1);

        Machine primary = waitForPrimaryOtherThan(n1);

        assertThat(primary.durableLog.getEntry(index).epoch()).isEqualTo(epoch);
        assertThat(group.checker.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    }

    @Test
    void keepsPrimaryThatOnlyAMinorityHasLost() {
        group.network.blockLink(n1, n4);
        group.network.blockLink(n1, n5);
        assertNoPromotion();

        group.network.healLinks();
        assertNoPromotion();
    }

    @Test
    void keepsPrimaryOfBareMajorityThroughPauseOfReplica() {
        group.isolateMachines(n4, n5);
        group.scheduler.runFor(5000);
        long epoch = n1.process.roleState.epoch();
        long acknowledgedCount = group.checker.getAcknowledgedCount();

        n3.process.pause();
        submitWrites(n1, 1);
        group.scheduler.runFor(2000);
        assertThat(group.checker.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
        n3.process.resume();
        group.scheduler.runFor(1000);

        assertThat(n1.process.roleState.epoch()).isEqualTo(epoch);
        assertThat(group.checker.getAcknowledgedCount()).isEqualTo(acknowledgedCount + 1);

        n3.process.pause();
        group.scheduler.runFor(3000);
        assertThat(n1.process.clients.submitWrite(WriteKind.PLAIN.createPayload(0)))
                .as("accepted after the step-down")
                .isFalse();
    }

    @Test
    void stepsDownWhenHeartbeatsPassButEntriesDoNot() {
        group.machines.forEach(peer -> group.network.dropLargeMessages(n1, peer));
        submitWrites(n1, 1);

        assertThat(measureMillis(() -> waitForPrimaryOtherThan(n1)))
                .isLessThan(SimulatedGroup.SETTINGS.stallTimeoutMillis() + 200);
    }

    @Test
    void ignoresClockJumps() {
        group.machines.forEach(machine -> machine.clockOffsetMillis += machine == n2 ? -3_600_000 : 3_600_000);

        assertNoPromotion();
    }

    @Test
    void confirmsManyReadsInOneRoundTrip() {
        for (int count = 0; count < 1000; count++) {
            n1.execute(process -> process.clients.submitRead());
        }

        group.waitUntil("a confirmation", () -> group.checker.getConfirmedReadCount() > 0);

        assertThat(group.checker.getConfirmedReadCount()).isEqualTo(1000);
    }
}
