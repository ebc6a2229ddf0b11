package io.quorate.router;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushIntervalTest {
    private final FlushInterval interval = new FlushInterval(0);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({
        "100, 64, 0",
        "300, 64, 262144",
        "1500, 8, 1048576",
        "2700, 8, 2097152",
        "7000, 8, 2097152",
        "2700, 2, 0"
    })
    void followsTheLatencyOfConcurrentRequests(long latencyMicros, int clientCount, int expectedNanos) {
        assertThat(runWindow(MICROSECONDS.toNanos(latencyMicros), clientCount)).isEqualTo(expectedNanos);
    }

    @Test
    void doesNotGrowByTheWaitsThatItCauses() {
        long latencyNanos = MICROSECONDS.toNanos(300);
        int intervalNanos = runWindow(latencyNanos, 64);

        for (int window = 0; window < 10; window++) {
            intervalNanos = runWindow(latencyNanos + 2L * intervalNanos, 64);
            assertThat(intervalNanos).isEqualTo(FlushInterval.MIN_NANOS);
        }
    }

    @Test
    void followsTheFastestRequestAndEndsWhenTheConnectionIsIdle() {
        assertThat(runWindow(FlushInterval.MAX_NANOS, 8)).isEqualTo(FlushInterval.MAX_NANOS);
        interval.recordResponse(FlushInterval.MIN_NANOS);
        assertThat(runWindow(FlushInterval.MAX_NANOS, 8)).isEqualTo(FlushInterval.MIN_NANOS);

        assertThat(runWindow(FlushInterval.MAX_NANOS, 0)).isZero();
    }

    /** Each client sends its next request after its last response. */
    private int runWindow(long latencyNanos, int clientCount) {
        for (long count = 0; count < clientCount * FlushInterval.WINDOW_NANOS / latencyNanos; count++) {
            interval.recordResponse(latencyNanos);
        }
        nowNanos += FlushInterval.WINDOW_NANOS;
        return interval.computeNanos(nowNanos);
    }
}
