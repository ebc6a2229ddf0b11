package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates compactions that write their backlog at up to 500 MiB/s. Sizes are in MiB, and latencies in ms. */
class CompactionPacerTest {
    private static final long MIB = 1 << 20;
    private static final int INTERVALS_PER_SECOND = 10;
    private static final double UNLIMITED_RATE = (double) CompactionPacer.UNLIMITED_BYTES_PER_SECOND / MIB;

    private final CompactionPacer pacer = new CompactionPacer();
    private DoubleUnaryOperator syncMillis = _ -> 0.5;
    private double appliedRate = 8;
    private double writeAmplification;
    private double backlog;
    private double rate = UNLIMITED_RATE;
    private int slowIntervalCount;

    @Test
    void spreadsABurstOnlyDuringAndJustAfterAMigration() {
        backlog = 400;
        simulateSeconds(1, false);
        assertThat(backlog).isZero();

        simulateSeconds(1, true);
        backlog = 400;
        simulateSeconds(5, true);
        assertThat(backlog).isBetween(200.0, 250.0);

        backlog = 3000;
        simulateSeconds(25, false);
        assertThat(rate).isLessThan(80);

        simulateSeconds(35, false);
        assertThat(backlog).isZero();
        assertThat(rate).isEqualTo(UNLIMITED_RATE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 10, 40})
    void keepsUpWithAnyWriteAmplificationDuringAMigration(double amplification) {
        writeAmplification = amplification;

        simulateSeconds(600, true);

        assertThat(backlog).isZero();
        assertThat(rate).isLessThan(Math.max(33, 2 * amplification * appliedRate));
    }

    @Test
    void worksOffABacklogWithoutKeepingTheDiskOverloaded() {
        syncMillis = writeRate -> writeRate > 100 ? 15 : 0.5;
        simulateSeconds(1, false);
        backlog = 3000;

        simulateSeconds(50, false);

        assertThat(backlog).isZero();
        assertThat(slowIntervalCount).isLessThan(2 * INTERVALS_PER_SECOND);
    }

    @Test
    void worksOffABacklogEvenIfFsyncsStaySlow() {
        simulateSeconds(1, false);
        syncMillis = _ -> 50;
        backlog = 10_000;

        simulateSeconds(120, false);

        assertThat(backlog).isZero();
    }

    @Test
    void limitsNeitherABulkLoadNorANodeWithoutWrites() {
        simulateSeconds(1, true);
        appliedRate = 50;
        simulateSeconds(1, true);
        assertThat(rate).isEqualTo(UNLIMITED_RATE);

        appliedRate = 1;
        simulateSeconds(5, true);
        assertThat(rate).isEqualTo(32);

        syncMillis = _ -> 0;
        simulateSeconds(4, true);
        assertThat(rate).isEqualTo(UNLIMITED_RATE);
    }

    private void simulateSeconds(int seconds, boolean hasMigration) {
        for (int index = 0; index < seconds * INTERVALS_PER_SECOND; index++) {
            backlog += writeAmplification * appliedRate / INTERVALS_PER_SECOND;
            double written = Math.min(backlog, Math.min(rate, 500) / INTERVALS_PER_SECOND);
            backlog -= written;
            double meanMillis = syncMillis.applyAsDouble(written * INTERVALS_PER_SECOND);
            slowIntervalCount += meanMillis > 10 ? 1 : 0;
            CompactionPacer.Interval interval = new CompactionPacer.Interval(
                    1_000_000_000 / INTERVALS_PER_SECOND,
                    (long) (appliedRate * MIB / INTERVALS_PER_SECOND),
                    (long) (written * MIB),
                    (long) (meanMillis * 1e6));
            rate = (double) pacer.computeRate(interval, hasMigration) / MIB;
        }
    }
}
