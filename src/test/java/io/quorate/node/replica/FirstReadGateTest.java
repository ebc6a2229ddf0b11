package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FirstReadGateTest {
    private static final long BARRIER_INDEX = 500;
    private static final Duration BARRIER_TIME = Duration.ofHours(1);
    private static final Duration HIGH_LAG = Duration.ofMillis(100);

    private final FirstReadGate gate = new FirstReadGate();

    @ParameterizedTest
    @EnumSource
    void refusesReadsUntilBarrierIsAppliedWhateverTheElapsedTime(Role role) {
        assertThat(allowsReads(role, BARRIER_INDEX, Duration.ZERO, Duration.ofDays(1)))
                .isFalse();

        gate.setBarrier(BARRIER_INDEX, BARRIER_TIME.toNanos());
        assertThat(allowsReads(role, BARRIER_INDEX - 1, Duration.ZERO, Duration.ofDays(1)))
                .isFalse();
        assertThat(allowsReads(role, BARRIER_INDEX, Duration.ZERO, Duration.ZERO))
                .isTrue();
    }

    @Test
    void allowsReadsOnReplicaOnceBacklogIsApplied() {
        gate.setBarrier(BARRIER_INDEX, BARRIER_TIME.toNanos());

        assertThat(allowsReads(Role.REPLICA, BARRIER_INDEX + 1, HIGH_LAG, Duration.ZERO))
                .isFalse();
        assertThat(allowsReads(Role.REPLICA, BARRIER_INDEX + 1, HIGH_LAG.minusMillis(1), Duration.ZERO))
                .isTrue();
    }

    @Test
    void allowsReadsOnLaggingReplica30SecondsAfterBarrier() {
        gate.setBarrier(BARRIER_INDEX, BARRIER_TIME.toNanos());

        assertThat(allowsReads(Role.REPLICA, BARRIER_INDEX, HIGH_LAG, Duration.ofSeconds(30)))
                .isFalse();
        assertThat(allowsReads(Role.REPLICA, BARRIER_INDEX, HIGH_LAG, Duration.ofMillis(30_001)))
                .isTrue();
    }

    @Test
    void allowsReadsOnPrimaryDespiteApplyLag() {
        gate.setBarrier(BARRIER_INDEX, BARRIER_TIME.toNanos());

        assertThat(allowsReads(Role.PRIMARY, BARRIER_INDEX, HIGH_LAG, Duration.ZERO))
                .isTrue();
    }

    private boolean allowsReads(Role role, long appliedIndex, Duration applyLag, Duration timeSinceBarrier) {
        return gate.allowsReads(
                role,
                appliedIndex,
                applyLag,
                BARRIER_TIME.plus(timeSinceBarrier).toNanos());
    }
}
