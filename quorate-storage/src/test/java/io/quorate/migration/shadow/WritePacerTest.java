package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class WritePacerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final WritePacer pacer = new WritePacer(0);

    @Test
    void spacesConcurrentRepliesByTwiceTheCostOfAnEntryUpToTenSeconds() {
        recordEntries(100);

        for (int index = 0; index < 100; index++) {
            assertThat((double) pacer.reserveReplyDelay(0) / MILLISECOND_NANOS)
                    .isCloseTo(Math.clamp(200 * index - 10, 0, 9990), within(0.1));
        }
    }

    @Test
    void delaysNoReplyWhileApplyIsIdleForHalfOfTheTime() {
        recordEntries(100);

        for (int index = 0; index < 100; index++) {
            assertThat(pacer.reserveReplyDelay(200L * index * MILLISECOND_NANOS))
                    .isZero();
        }
    }

    @Test
    void delaysNoReplyOnceEntriesAreCheapAgain() {
        recordEntries(100);
        recordEntries(0);

        for (int index = 0; index < 100; index++) {
            assertThat(pacer.reserveReplyDelay(0)).isZero();
        }
    }

    private void recordEntries(long costMillis) {
        for (int index = 0; index < 200; index++) {
            pacer.startEntry();
            pacer.addCost(costMillis * MILLISECOND_NANOS);
        }
    }
}
