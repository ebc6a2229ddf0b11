package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Promotions on hosts whose fsyncs take longer than the fence timeout (journal/zone-loss.md). */
class ZoneLossScenarioTest extends GroupScenario {
    /** A simulated fsync takes one to two times as long. */
    private static final int SYNC_MILLIS = 500;

    /** The detection, and one fsync each for the promises, the start of the epoch and the write. */
    private static final int MAX_GAP_MILLIS = 500 + 3 * 2 * SYNC_MILLIS;

    @Test
    void promotesInOneAttemptWithSlowDisksAfterLossOfZone() {
        n2.process.pause();

        assertOneAttemptAfterFreezeOfPrimary(List.of(n3, n4, n5));
    }

    @Test
    void promotesInOneAttemptIfOneVoterOfBareMajorityHasSlowDisk() {
        n2.process.pause();

        assertOneAttemptAfterFreezeOfPrimary(List.of(n5));
    }

    @Test
    void promotesInOneAttemptIfEveryReplicaHasSlowDisk() {
        assertOneAttemptAfterFreezeOfPrimary(List.of(n2, n3, n4, n5));
    }

    @Test
    void replacesCandidateWithSlowDiskIfOtherVotersAreSufficient() {
        n2.syncMicros = 3_000_000;
        n1.process.pause();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(1500);
    }

    private void assertOneAttemptAfterFreezeOfPrimary(List<Machine> slowMachines) {
        long epoch = n1.process.roleState.epoch();
        slowMachines.forEach(machine -> machine.syncMicros = 1000 * SYNC_MILLIS);
        n1.process.pause();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(MAX_GAP_MILLIS);
        assertThat(group.findPrimary().process.roleState.epoch()).isEqualTo(epoch + 1);
    }
}
