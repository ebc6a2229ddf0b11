package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskReadDetectorTest {
    private boolean hasDiskReads = true;
    private final DiskReadDetector detector = new DiskReadDetector(() -> hasDiskReads);

    @Test
    void ignoresSlowReadsThatReachNoDisk() {
        hasDiskReads = false;

        assertThat(isDiskBoundWithSlowReadEvery(1)).isFalse();
    }

    @Test
    void changesStateOnlyOutsideTheHysteresisBand() {
        assertThat(isDiskBoundWithSlowReadEvery(20)).isFalse();
        assertThat(isDiskBoundWithSlowReadEvery(5)).isTrue();
        assertThat(isDiskBoundWithSlowProbeEvery(20)).isTrue();
        assertThat(isDiskBoundWithSlowProbeEvery(200)).isFalse();
    }

    @Test
    void returnsToThePageCacheOnlyThroughProbes() {
        assertThat(isDiskBoundWithSlowReadEvery(2)).isTrue();

        assertThat(isDiskBoundWithSlowReadEvery(1000)).isTrue();
    }

    @Test
    void runsOneProbeAtATimeWithPausesBetween() {
        long nowNanos = System.nanoTime();
        assertThat(detector.tryStartProbe(nowNanos)).isTrue();
        assertThat(detector.tryStartProbe(nowNanos + 1_000_000_000)).isFalse();

        detector.finishProbe(10_000);

        assertThat(detector.tryStartProbe(nowNanos + 1_000_000)).isFalse();
        assertThat(detector.tryStartProbe(nowNanos + 1_000_000_000)).isTrue();
    }

    private boolean isDiskBoundWithSlowProbeEvery(int period) {
        for (int probe = 0; probe < 1000; probe++) {
            detector.finishProbe(probe % period == 0 ? 50_000_000 : 10_000);
        }
        return detector.isDiskBound();
    }

    private boolean isDiskBoundWithSlowReadEvery(int period) {
        for (int sample = 0; sample < 1000; sample++) {
            detector.recordSample(sample % period == 0 ? 50_000_000 : 10_000);
        }
        return detector.isDiskBound();
    }
}
