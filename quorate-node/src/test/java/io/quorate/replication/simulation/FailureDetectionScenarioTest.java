package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureDetectionScenarioTest extends GroupScenario {
    @Test
    void toleratesPauseOfTimeoutLessOneHeartbeatIntervalAtAnyOffset() {
        group.scheduler.runFor(1000 + 7 * seed);

        assertPauseIsTolerated(390);
    }

    @Test
    void toleratesLongerPauseAfterShorterOne() {
        assertPauseIsTolerated(280);
        assertPauseIsTolerated(700);

        assertThat(measureFailoverOfFrozenPrimary()).isLessThan(900);
    }

    @Test
    void forgetsPauseAfterOneMinute() {
        assertPauseIsTolerated(280);
        group.scheduler.runFor(60_000);

        assertThat(measureFailoverOfFrozenPrimary()).isLessThan(550);
    }

    @Test
    void replacesBusyPrimarySooner() {
        writeContinuously();

        assertThat(measureFailoverOfFrozenPrimary()).isLessThan(300);
    }

    @Test
    void toleratesPauseOfBusyPrimaryThatHasPausedBefore() {
        assertPauseIsTolerated(150);
        writeContinuously();

        assertPauseIsTolerated(400);
    }

    private void writeContinuously() {
        for (int count = 0; count < 150; count++) {
            submitWrites(n1, 1);
            group.scheduler.runFor(10);
        }
    }

    private void assertPauseIsTolerated(int pauseMillis) {
        int promotionCount = group.checker.getPromotionCount();
        n1.process.pause();
        group.scheduler.runFor(pauseMillis);
        n1.process.resume();
        group.scheduler.runFor(200);
        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount);
    }

    private long measureFailoverOfFrozenPrimary() {
        n1.process.pause();
        return measureMillis(() -> commitWrites(1));
    }
}
