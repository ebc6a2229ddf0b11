package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.cluster.admin.check.ScanPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CheckPacingTest {
    private static final Duration PACED_PAUSE = Duration.ofMillis(4900);

    private final CheckPacing pacing = new CheckPacing();

    @Test
    void omitsPausesUntilTheEndOfAPassThatStartedAfterTheRequest() {
        assertThat(computePause(40, false, true)).isEqualTo(PACED_PAUSE);

        pacing.requestPass(50);

        assertThat(computePause(40, false, true)).isZero();
        assertThat(computePause(40, true, true)).isZero();
        assertThat(computePause(60, false, true)).isZero();
        assertThat(computePause(60, true, true)).isEqualTo(Duration.ofMinutes(1));
        assertThat(computePause(70, false, true)).isEqualTo(PACED_PAUSE);
    }

    @Test
    void keepsThePausesWhileANodeHasTraffic() {
        pacing.requestPass(50);

        assertThat(computePause(60, false, false)).isEqualTo(PACED_PAUSE);
        assertThat(computePause(60, false, true)).isZero();
    }

    @Test
    void shortensThePausesUnderTrafficUntilAnEarlyPassHasEnded() {
        pacing.requestPass(30);
        assertThat(pacing.isEarlyPassRequested()).isFalse();
        pacing.requestEarlyPass(50);

        assertThat(computePause(40, false, false, false)).isEqualTo(PACED_PAUSE);
        assertThat(computePause(40, false, false, true)).isEqualTo(Duration.ofMillis(400));
        assertThat(computePause(40, true, false, true)).isEqualTo(Duration.ofMillis(400));
        assertThat(pacing.isEarlyPassRequested()).isTrue();
        assertThat(computePause(60, true, false, true)).isEqualTo(Duration.ofMinutes(1));
        assertThat(pacing.isEarlyPassRequested()).isFalse();
    }

    private Duration computePause(long startIndex, boolean isFinished, boolean isIdle) {
        return computePause(startIndex, isFinished, isIdle, false);
    }

    private Duration computePause(long startIndex, boolean isFinished, boolean isIdle, boolean isEarly) {
        PassProgress before = createProgress(startIndex, List.of(ScanPosition.ofStart(7, 3, startIndex)));
        return pacing.computePause(
                before,
                isFinished ? createProgress(startIndex, List.of()) : before,
                Duration.ofMillis(100),
                isIdle,
                isEarly);
    }

    private static PassProgress createProgress(long startIndex, List<ScanPosition> positions) {
        return new PassProgress(1, new CheckPass(positions), startIndex, Set.of(), Map.of());
    }
}
