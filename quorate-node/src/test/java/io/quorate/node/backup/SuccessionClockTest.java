package io.quorate.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuccessionClockTest {
    @Test
    void returnsLaterSecondAtEachCall() {
        long firstSecond = SuccessionClock.waitForNextSecond().getEpochSecond();

        assertThat(SuccessionClock.waitForNextSecond().getEpochSecond()).isGreaterThan(firstSecond);
    }
}
