package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReadGateTest {
    private static final long BARRIER_INDEX = 500;

    private final ReadGate gate = new ReadGate(0);
    private long nowNanos;

    @ParameterizedTest
    @EnumSource
    void refusesReadsUntilBarrierIsAppliedWhateverTheElapsedTime(Role role) {
        nowNanos = Duration.ofDays(1).toNanos();
        assertThat(gate.allowsReads(role, BARRIER_INDEX, 0, nowNanos)).isFalse();

        gate.setBarrier(BARRIER_INDEX);
        assertThat(gate.allowsReads(role, BARRIER_INDEX - 1, 0, nowNanos)).isFalse();
        assertThat(gate.allowsReads(role, BARRIER_INDEX, 0, nowNanos)).isTrue();
    }

    @Test
    void refusesReadsForAsLongAsTheReplicaStaysBehindThePrimary() {
        gate.setBarrier(BARRIER_INDEX);
        for (long index = BARRIER_INDEX; index < BARRIER_INDEX + 100; index++) {
            gate.recordAppend(index, 0, nowNanos);
            assertThat(allowsReadsAfter(1000, index)).isFalse();
        }

        gate.recordAppend(1000, 0, nowNanos);
        assertThat(allowsReadsAfter(100, 999)).isFalse();
        assertThat(allowsReadsAfter(100, 1000)).isTrue();
    }

    @Test
    void allowsStaleReadsOnlyWhileNoPrimaryIsReachable() {
        gate.setBarrier(BARRIER_INDEX);
        gate.recordAppend(1000, 0, nowNanos);
        assertThat(allowsReadsAfter(3000, BARRIER_INDEX)).isFalse();
        assertThat(allowsReadsAfter(1, BARRIER_INDEX)).isTrue();

        gate.recordAppend(1000, BARRIER_INDEX, nowNanos);
        assertThat(allowsReadsAfter(1, BARRIER_INDEX)).isFalse();
    }

    @Test
    void allowsReadsOnPrimaryDespiteApplyLag() {
        gate.setBarrier(BARRIER_INDEX);
        gate.recordAppend(1000, 0, nowNanos);

        assertThat(gate.allowsReads(Role.PRIMARY, BARRIER_INDEX, 0, nowNanos)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4000, 50000, false", "4000, 2000, true", "1000, 50000, true"})
    void stopsReadsOnlyAfterAnAbsenceInWhichTheGroupCommitted(
            long silenceMillis, long missedCount, boolean expectedReads) {
        catchUp();
        assertThat(allowsReadsAfter(silenceMillis, BARRIER_INDEX)).isTrue();

        gate.recordAppend(BARRIER_INDEX, BARRIER_INDEX, nowNanos);
        gate.recordAppend(BARRIER_INDEX + missedCount, BARRIER_INDEX, nowNanos);
        assertThat(allowsReadsAfter(1, BARRIER_INDEX)).isEqualTo(expectedReads);
        assertThat(allowsReadsAfter(1, BARRIER_INDEX + missedCount)).isTrue();
    }

    /** A resumed process may poll once more as the primary, and its first append has an old commit index. */
    @ParameterizedTest
    @CsvSource({"1500, PRIMARY, true", "1500, REPLICA, true", "4000, PRIMARY, false", "4000, REPLICA, false"})
    void countsOnlyThePauseOfAFormerPrimaryAsAbsence(long pauseMillis, Role resumedRole, boolean expectedReads) {
        catchUp();
        for (int second = 1; second <= 10; second++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            assertThat(gate.allowsReads(Role.PRIMARY, BARRIER_INDEX, 0, nowNanos)).isTrue();
        }
        nowNanos += Duration.ofMillis(pauseMillis).toNanos();
        assertThat(gate.allowsReads(resumedRole, BARRIER_INDEX, 0, nowNanos)).isTrue();

        gate.recordAppend(BARRIER_INDEX, BARRIER_INDEX, nowNanos);
        gate.recordAppend(BARRIER_INDEX + 50_000, BARRIER_INDEX, nowNanos);

        assertThat(allowsReadsAfter(1, BARRIER_INDEX)).isEqualTo(expectedReads);
    }

    @Test
    void refusesReadsUntilARequiredSnapshotIsInstalledEvenWithoutPrimary() {
        catchUp();
        gate.requireSnapshot(1000);

        assertThat(allowsReadsAfter(20_000, BARRIER_INDEX)).isFalse();
        assertThat(allowsReadsAfter(1, 1000)).isTrue();
    }

    @Test
    void refusesReadsAfter30SecondsOfSilenceUntilANewBarrierIsApplied() {
        catchUp();
        assertThat(gate.getReadDeadlineNanos()).isEqualTo(Duration.ofSeconds(30).toNanos());
        assertThat(allowsReadsAfter(29_000, BARRIER_INDEX)).isTrue();
        assertThat(gate.takeBarrierRequest()).isFalse();
        assertThat(allowsReadsAfter(1000, BARRIER_INDEX)).isFalse();
        assertThat(gate.takeBarrierRequest()).isTrue();

        gate.setBarrier(1000);
        gate.recordAppend(1000, BARRIER_INDEX, nowNanos);
        assertThat(allowsReadsAfter(1, BARRIER_INDEX)).isFalse();
        assertThat(allowsReadsAfter(1, 1000)).isTrue();
        assertThat(gate.takeBarrierRequest()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLICA", "PRIMARY"})
    void refusesReadsAfterALongPauseDespiteQueuedAppendsAndAnOutdatedRole(Role role) {
        catchUp();
        nowNanos += Duration.ofSeconds(31).toNanos();
        gate.recordAppend(BARRIER_INDEX, BARRIER_INDEX, nowNanos);

        assertThat(gate.allowsReads(role, BARRIER_INDEX, 0, nowNanos)).isFalse();
        assertThat(gate.takeBarrierRequest()).isTrue();
    }

    @Test
    void refusesReadsOfALeftOutReplica30SecondsAfterTheCutOver() {
        catchUp();
        for (int second = 1; second <= 60; second++) {
            gate.recordAppend(BARRIER_INDEX + second, BARRIER_INDEX + second, nowNanos);
            assertThat(allowsReadsAfter(1000, BARRIER_INDEX))
                    .as("second=%d", second)
                    .isEqualTo(second < 30);
        }
        assertThat(allowsReadsAfter(4000, BARRIER_INDEX)).isFalse();

        assertThat(allowsReadsAfter(1, 1000)).isTrue();
        assertThat(gate.takeBarrierRequest()).isFalse();
    }

    @Test
    void allowsReadsWithASteadyLagBelowTheLimit() {
        catchUp();
        for (int second = 1; second <= 120; second++) {
            gate.recordAppend(BARRIER_INDEX + second, BARRIER_INDEX + second, nowNanos);
            assertThat(allowsReadsAfter(1000, BARRIER_INDEX + Math.max(0, second - 25)))
                    .isTrue();
        }
    }

    @Test
    void allowsReadsWhileAMajorityConfirmsThatNothingCommits() {
        catchUp();
        for (int second = 1; second <= 120; second++) {
            gate.recordCommitIndex(BARRIER_INDEX, nowNanos);
            assertThat(allowsReadsAfter(1000, BARRIER_INDEX)).isTrue();
        }
    }

    private void catchUp() {
        gate.setBarrier(BARRIER_INDEX);
        gate.recordAppend(BARRIER_INDEX, 0, nowNanos);
        assertThat(allowsReadsAfter(1, BARRIER_INDEX)).isTrue();
    }

    private boolean allowsReadsAfter(long millis, long appliedIndex) {
        nowNanos += Duration.ofMillis(millis).toNanos();
        return gate.allowsReads(Role.REPLICA, appliedIndex, 0, nowNanos);
    }
}
