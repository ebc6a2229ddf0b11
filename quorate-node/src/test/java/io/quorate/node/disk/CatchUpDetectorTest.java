package io.quorate.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpDetectorTest {
    private static final long LIMIT_NANOS = CatchUpDetector.MIN_DURATION.toNanos();

    private boolean isCaughtUp;
    private final CatchUpDetector detector = new CatchUpDetector(() -> isCaughtUp, 0);

    @Test
    void countsOnlyTheCurrentCatchUp() {
        assertThat(detector.isCatchUpLong(LIMIT_NANOS - 1)).isFalse();
        assertThat(detector.isCatchUpLong(LIMIT_NANOS)).isTrue();
        isCaughtUp = true;
        assertThat(detector.isCatchUpLong(2 * LIMIT_NANOS)).isFalse();
        isCaughtUp = false;
        assertThat(detector.isCatchUpLong(3 * LIMIT_NANOS - 1)).isFalse();
        assertThat(detector.isCatchUpLong(3 * LIMIT_NANOS)).isTrue();
    }
}
