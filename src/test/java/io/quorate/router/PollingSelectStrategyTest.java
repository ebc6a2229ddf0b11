package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PollingSelectStrategyTest {
    private static final long POLL_NANOS = 10_000;

    private long clockNanos;
    private final PollingSelectStrategy strategy = new PollingSelectStrategy(() -> clockNanos);

    @Test
    void pollsForLimitedTimeAndOnlyWhileEventsAreFrequent() throws Exception {
        assertThat(measurePollingNanos(Duration.ofMillis(2))).isZero();
        assertThat(measurePollingNanos(Duration.ofNanos(50_000))).isEqualTo(PollingSelectStrategy.MAX_POLL_NANOS);
        assertThat(measurePollingNanos(Duration.ofMillis(2))).isZero();
    }

    @Test
    void neverSleepsWithPendingTasks() throws Exception {
        assertThat(strategy.calculateStrategy(() -> 0, true)).isZero();
    }

    /** Runs many waits that each end with a sleep of {@code sleepTime}, and returns how long the last one polled. */
    private long measurePollingNanos(Duration sleepTime) throws Exception {
        long waitStartNanos = 0;
        for (int waitCount = 0; waitCount < 1_000; waitCount++) {
            clockNanos += sleepTime.toNanos();
            waitStartNanos = clockNanos;
            while (strategy.calculateStrategy(() -> 0, false) != SelectStrategy.SELECT) {
                clockNanos += POLL_NANOS;
            }
        }
        return clockNanos - waitStartNanos;
    }
}
