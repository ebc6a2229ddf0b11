package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.IoBudget;
import java.time.InstantSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleClassPacingTest {
    @ParameterizedTest
    @CsvSource({"false, 380", "true, 100"})
    void keepsUnusedTimeOnlyInIdleClass(boolean isIdleClass, long expectedDelayMillis) {
        RateLimiter limiter = new RateLimiter();
        long nowNanos = System.nanoTime() + SECONDS.toNanos(1);

        long delayNanos = limiter.reserve(MILLISECONDS.toNanos(400), nowNanos, isIdleClass);

        assertThat(delayNanos).isEqualTo(MILLISECONDS.toNanos(expectedDelayMillis));
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 4"})
    void startsMoreTasksInIdleClass(boolean isIdleClass, int expectedTaskCount) {
        Pacer pacer = new Pacer(8, IoBudget.UNLIMITED, InstantSource.system(), () -> isIdleClass);
        long nowNanos = System.nanoTime();
        pacer.recordAppliedEntries(1_000_000, nowNanos);
        Throttle throttle = new Throttle(pacer, () -> nowNanos, () -> 0);
        assertThat(pacer.getBudget(nowNanos)).isEqualTo(Pacer.MIN_BUDGET);

        int taskCount = 0;
        while (throttle.canStartTask()) {
            var _ = throttle.startAdmittedTask();
            taskCount++;
        }

        assertThat(taskCount).isEqualTo(expectedTaskCount);
    }
}
