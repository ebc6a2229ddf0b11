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
        assertThat(isDiskBoundWithSlowReadEvery(5)).isFalse();
        assertThat(isDiskBoundWithSlowReadEvery(2)).isTrue();
        assertThat(isDiskBoundWithSlowReadEvery(5)).isTrue();
        assertThat(isDiskBoundWithSlowReadEvery(20)).isFalse();
    }

    private boolean isDiskBoundWithSlowReadEvery(int period) {
        for (int sample = 0; sample < 1000; sample++) {
            detector.recordSample(sample % period == 0 ? 50_000_000 : 10_000);
        }
        return detector.isDiskBound();
    }
}
