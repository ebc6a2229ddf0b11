package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionPacerTest {
    private static final int WRITE_RATE = 10_000_000;

    private long rateLimit;
    private long nowNanos;
    private final CompactionPacer pacer = new CompactionPacer(rate -> rateLimit = rate, 0);

    @Test
    void raisesTheRateWithLevel0UntilItIsUnlimited() {
        simulateSecond(WRITE_RATE, 4);
        assertThat(rateLimit).isEqualTo(8L * WRITE_RATE);

        simulateSecond(WRITE_RATE, 8);
        assertThat(rateLimit).isEqualTo(32L * WRITE_RATE);

        simulateSecond(WRITE_RATE, 4000);
        assertThat(rateLimit).isEqualTo(CompactionPacer.UNLIMITED_BYTES_PER_SECOND);
    }

    @Test
    void liftsTheLimitWhenWritesStop() {
        simulateSecond(WRITE_RATE, 4);
        simulateSecond(0, 4);

        assertThat(rateLimit).isEqualTo(CompactionPacer.UNLIMITED_BYTES_PER_SECOND);
    }

    @Test
    void liftsTheLimitOnlyWhileAFlushIsAwaited() {
        pacer.runUnpaced(() -> {
            simulateSecond(WRITE_RATE, 0);
            assertThat(rateLimit).isEqualTo(CompactionPacer.UNLIMITED_BYTES_PER_SECOND);
        });

        assertThat(rateLimit).isEqualTo(8L * WRITE_RATE);
    }

    private void simulateSecond(int writtenBytes, int level0FileCount) {
        pacer.recordWrite(writtenBytes);
        nowNanos += 1_000_000_000;
        pacer.adjustRate(() -> level0FileCount, nowNanos);
    }
}
