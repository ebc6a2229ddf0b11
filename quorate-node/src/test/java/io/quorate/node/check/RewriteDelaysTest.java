package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.ScanPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewriteDelaysTest {
    private static final ScanPosition PLANNED = ScanPosition.ofStart(7, 3, 0);
    private static final List<ScanPosition> RESTARTED = List.of(PLANNED.restartIn(20), PLANNED.restartIn(21));

    private long nowNanos;
    private final RewriteDelays delays = new RewriteDelays(() -> nowNanos);

    @Test
    void delaysATableFromItsRestartUntilItsLastKeyspaceIsCompared() {
        delays.recordStep(List.of(PLANNED), List.of(PLANNED));
        assertThat(delays.isDelayed(3)).isFalse();

        delays.recordStep(List.of(PLANNED), RESTARTED);
        delays.recordStep(RESTARTED.subList(0, 1), List.of());
        assertThat(delays.isDelayed(3)).isTrue();
        assertThat(delays.isDelayed(4)).isFalse();

        delays.recordStep(RESTARTED.subList(1, 2), List.of());
        assertThat(delays.isDelayed(3)).isFalse();
    }

    @Test
    void endsTheDelayOfACheckThatMakesNoStep() {
        delays.recordStep(List.of(PLANNED), RESTARTED);
        nowNanos += RewriteDelays.LEASE_DURATION.toNanos() - 1;
        delays.recordStep(RESTARTED, RESTARTED);
        nowNanos += RewriteDelays.LEASE_DURATION.toNanos() - 1;
        assertThat(delays.isDelayed(3)).isTrue();

        nowNanos++;
        assertThat(delays.isDelayed(3)).isFalse();
    }
}
