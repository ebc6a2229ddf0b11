package io.quorate.store;

import static io.quorate.store.CompactionPacer.MIN_BYTES_PER_SECOND;
import static io.quorate.store.CompactionPacer.UNLIMITED_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionPacerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long MIB = 1 << 20;
    private static final int INTERVALS_PER_SECOND = 10;

    private CompactionBacklog backlog = new CompactionBacklog(0, 0);
    private long bytesPerSecond;
    private final CompactionPacer pacer = new CompactionPacer(() -> backlog, rate -> bytesPerSecond = rate);

    @BeforeEach
    void recordBaseline() {
        simulateSyncs(1, 50, 1);
    }

    @Test
    void slowsCompactionsOnlyWhileSyncsAreSlow() {
        assertThat(bytesPerSecond).isEqualTo(UNLIMITED_BYTES_PER_SECOND);

        simulateSyncs(2, 10, 10);
        assertThat(bytesPerSecond).isEqualTo(MIN_BYTES_PER_SECOND);

        simulateSyncs(5, 0, 0);
        assertThat(bytesPerSecond).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    }

    @Test
    void ignoresSlowSyncsOfMostlyIdleLog() {
        simulateSyncs(10, 2, 10);

        assertThat(bytesPerSecond).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    }

    @Test
    void adoptsLatencyThatPersists() {
        simulateSyncs(300, 10, 10);

        assertThat(bytesPerSecond).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    }

    /** Writes are delayed from 40 files in level 0, so the limit must have ended well before. */
    @ParameterizedTest
    @CsvSource({"30000, 0, 100", "0, 16, 64", "0, 29, 8192", "0, 100000, 8192"})
    void raisesLowestRateWithBacklog(long pendingMib, int level0FileCount, long expectedMibPerSecond) {
        backlog = new CompactionBacklog(pendingMib * MIB, level0FileCount);

        simulateSyncs(2, 10, 10);

        assertThat(bytesPerSecond).isEqualTo(expectedMibPerSecond * MIB);
    }

    private void simulateSyncs(int seconds, int syncsPerInterval, long latencyMillis) {
        for (int interval = 0; interval < seconds * INTERVALS_PER_SECOND; interval++) {
            for (int index = 0; index < syncsPerInterval; index++) {
                pacer.recordSyncLatency(latencyMillis * MILLISECOND);
            }
            pacer.adjustRate();
        }
    }
}
