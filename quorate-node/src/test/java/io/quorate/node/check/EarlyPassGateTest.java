package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EarlyPassGateTest {
    private boolean hasMigration;
    private long nowNanos;
    private final EarlyPassGate gate = new EarlyPassGate(() -> hasMigration, () -> nowNanos);

    @Test
    void opensOneDelayAfterPromotion() {
        nowNanos += EarlyPassGate.DELAY.toNanos();
        gate.restartDelay();
        assertOpensAfterDelay();
    }

    @Test
    void opensOneDelayAfterMigration() {
        hasMigration = true;
        nowNanos += 10 * EarlyPassGate.DELAY.toNanos();
        assertThat(gate.isOpen()).isFalse();
        hasMigration = false;
        assertOpensAfterDelay();
    }

    private void assertOpensAfterDelay() {
        nowNanos += EarlyPassGate.DELAY.toNanos() - 1;
        assertThat(gate.isOpen()).isFalse();
        nowNanos++;
        assertThat(gate.isOpen()).isTrue();
    }
}
