package io.quorate.node.migration;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacedValidationTest {
    private static final long BATCH_NANOS = MILLISECONDS.toNanos(20);

    private final long nowNanos = System.nanoTime();
    private final Pacer pacer = new Pacer(8);

    @Test
    void waitsForTheTimeThatOtherBuildsHaveUsed() {
        long buildDelayNanos = pacer.chargeWork(100 * BATCH_NANOS, nowNanos);
        assertThat(chargeBatch(1000, 0)).isGreaterThan(Duration.ofNanos(buildDelayNanos));
    }

    @Test
    void pausesTheScanButReadsTheLogAfterAPromotion() {
        pacer.recordEpoch(1, nowNanos);
        long promotionNanos = nowNanos + Duration.ofDays(1).toNanos();
        pacer.recordEpoch(2, promotionNanos);

        assertThat(PacedValidation.chargeBatch(pacer, 1000, 0, promotionNanos - BATCH_NANOS, promotionNanos))
                .isGreaterThanOrEqualTo(Duration.ofMillis(500));
        assertThat(PacedValidation.chargeBatch(pacer, 0, 0, promotionNanos - BATCH_NANOS, promotionNanos))
                .isEqualTo(Duration.ofMillis(1));
    }

    @Test
    void obeysTheRowLimit() {
        assertThat(chargeBatch(3600, 1)).isEqualTo(Duration.ofHours(1).minusNanos(BATCH_NANOS));
    }

    private Duration chargeBatch(long entryCount, long maxRowsPerSecond) {
        return PacedValidation.chargeBatch(pacer, entryCount, maxRowsPerSecond, nowNanos - BATCH_NANOS, nowNanos);
    }
}
