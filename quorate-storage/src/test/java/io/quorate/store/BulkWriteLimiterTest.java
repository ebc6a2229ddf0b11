package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkWriteLimiterTest {
    private static final int COMMIT_BYTES = 128 << 10;

    private final BulkWriteLimiter limiter = new BulkWriteLimiter();
    private long nowNanos = System.nanoTime();

    @ParameterizedTest
    @CsvSource({"6, 0", "7, 2", "9, 4", "13, 16", "100, 24"})
    void slowsASessionThatLoads96MebibytesAsLevel0Grows(int fileCount, double expectedSeconds) {
        limiter.setLevel0FileCount(fileCount);
        long startNanos = nowNanos;

        for (int byteCount = 0; byteCount < 96 << 20; byteCount += COMMIT_BYTES) {
            nowNanos += limiter.reserveReplyDelay(COMMIT_BYTES, nowNanos);
        }

        assertThat((nowNanos - startNanos) / 1e9).isCloseTo(expectedSeconds, within(0.1));
    }

    @Test
    void boundsTheDelayAndExemptsSmallCommits() {
        limiter.setLevel0FileCount(100);

        assertThat(limiter.reserveReplyDelay(Integer.MAX_VALUE, nowNanos)).isZero();
        assertThat(limiter.reserveReplyDelay(4096, nowNanos)).isZero();
        assertThat(limiter.reserveReplyDelay(COMMIT_BYTES, nowNanos)).isEqualTo(BulkWriteLimiter.MAX_DELAY_NANOS);

        limiter.setLevel0FileCount(0);
        assertThat(limiter.reserveReplyDelay(COMMIT_BYTES, nowNanos)).isZero();
    }
}
