package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyDetectorTest {
    private static final SpareTime START = new SpareTime(0, 0, 0, 8);

    private final BusyDetector detector = new BusyDetector();

    @Test
    void staysBusyUntilFarMoreIsIdleThanAtTheStart() {
        assertThat(recordIntervals(50, 60)).isFalse();
        assertThat(recordIntervals(1, 0)).isFalse();
        assertThat(recordIntervals(50, 35)).isTrue();
        assertThat(recordIntervals(50, 60)).isTrue();
        assertThat(recordIntervals(50, 80)).isFalse();
    }

    @Test
    void isNotBusyUnderAProcessorQuota() {
        for (int index = 0; index < 50; index++) {
            assertThat(detector.recordInterval(SpareTime.UNKNOWN, SpareTime.UNKNOWN))
                    .isFalse();
        }
    }

    private boolean recordIntervals(int count, int idlePercent) {
        boolean isBusy = false;
        for (int index = 0; index < count; index++) {
            isBusy = detector.recordInterval(START, new SpareTime(idlePercent, idlePercent, 100, 8));
        }
        return isBusy;
    }
}
