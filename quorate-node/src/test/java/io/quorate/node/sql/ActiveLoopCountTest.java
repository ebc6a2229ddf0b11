package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ActiveLoopCountTest {
    private static final long SAMPLE_NANOS = ActiveLoopCount.SAMPLE_NANOS;

    private boolean isMigrating;
    private boolean isPrimary;
    private int lockWaitCount;
    private final ActiveLoopCount activeLoops = new ActiveLoopCount(8, () -> isMigrating, () -> isPrimary, () -> lockWaitCount, 0);
    private long nowNanos;

    @Test
    void shrinksToTheLoadAndKeepsTwoLoops() {
        assertThat(runLoad(2.2, 200)).isEqualTo(3);
        assertThat(runLoad(0.01, 200)).isEqualTo(2);
    }

    @Test
    void growsOneLoopAtATimeUnderRisingLoad() {
        runLoad(0.5, 200);

        assertThat(runLoad(1.8, 6)).isEqualTo(3);
        assertThat(runLoad(1.8, 200)).isEqualTo(3);
    }

    @Test
    void keepsCountDuringShortBursts() {
        assertThat(runLoad(1.4, 200)).isEqualTo(2);

        for (int burst = 0; burst < 50; burst++) {
            assertThat(runLoad(1.9, 1)).isEqualTo(2);
            assertThat(runLoad(1.4, 6)).isEqualTo(2);
        }
    }

    @Test
    void activatesAllLoopsAfterOneSaturatedSample() {
        runLoad(0.5, 200);

        assertThat(runLoad(2, 1)).isEqualTo(8);
    }

    @Test
    void keepsAllLoopsActiveWhileManySessionsWaitForLocks() {
        lockWaitCount = ActiveLoopCount.CONTENDED_LOCK_WAIT_COUNT - 1;
        assertThat(runLoad(0.5, 200)).isEqualTo(2);

        lockWaitCount++;
        assertThat(runLoad(0.5, 200)).isEqualTo(8);

        lockWaitCount = 0;
        assertThat(runLoad(0.5, 200)).isEqualTo(2);
    }

    @Test
    void addsLoopsAtTheStartOfAMigrationAndRemovesThemAfterIt() {
        assertThat(runLoad(1.45, 200)).isEqualTo(2);

        isMigrating = true;
        assertThat(runLoad(1.45, 1)).isEqualTo(4);
        assertThat(runLoad(2.2, 200)).isEqualTo(4);
        assertThat(runLoad(2.8, 40)).isEqualTo(5);

        isMigrating = false;
        assertThat(runLoad(1.45, 50)).isEqualTo(2);
    }

    @Test
    void activatesAllLoopsAtAPromotionAndKeepsThemAtMostHalfBusy() {
        assertThat(runLoad(1.45, 200)).isEqualTo(2);

        isPrimary = true;
        assertThat(runLoad(1.45, 1)).isEqualTo(8);
        assertThat(runLoad(1.3, 200)).isEqualTo(3);
        assertThat(runLoad(1.7, 200)).isEqualTo(4);
    }

    @Test
    void addsNoLoopForAMigrationUnderLowLoad() {
        runLoad(0.65, 200);
        isMigrating = true;

        assertThat(runLoad(0.65, 1)).isEqualTo(2);
    }

    /** Spreads the work of {@code busyLoopCount} saturated loops over the active ones, and returns their final number. */
    private int runLoad(double busyLoopCount, int sampleCount) {
        for (int sample = 0; sample < sampleCount; sample++) {
            nowNanos += SAMPLE_NANOS;
            int loopCount = activeLoops.getCount();
            for (int loop = 0; loop < loopCount; loop++) {
                activeLoops.recordSample((long) (busyLoopCount * SAMPLE_NANOS / loopCount), SAMPLE_NANOS, nowNanos);
            }
        }
        return activeLoops.getCount();
    }
}
