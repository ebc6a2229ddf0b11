package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.Check;
import io.quorate.workload.group.NodeUsage;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class LongCopyTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    @Test
    void spreadsRemainingRowsOverUnpausedTime() {
        assertThat(LongCopy.computeRate(3_000_000, MINUTE, 0)).isEqualTo(1000);
        assertThat(LongCopy.computeRate(420_000, MINUTE, 47)).isEqualTo(1000);
        assertThat(LongCopy.computeRate(60_000, MINUTE, 59)).isEqualTo(1000);
    }

    @Test
    void failsGrowthOfOneNodesMemory() {
        assertThat(checkMemory(_ -> 1000).passed()).isTrue();
        assertThat(checkMemory(second -> 1000 + second).passed()).isFalse();
    }

    @Test
    void mergesKillWithItsRestart() {
        assertThat(FaultCost.mergeEvents(List.of(
                        new ObservedFaults.Event(0, "kill"),
                        new ObservedFaults.Event(1_000_000, "restart"),
                        new ObservedFaults.Event(MINUTE.toNanos(), "pause"))))
                .extracting(ObservedFaults.Event::description)
                .containsExactly("kill; restart", "pause");
    }

    private static Check checkMemory(IntToLongFunction firstNodeBytes) {
        ResourcePeaks peaks = new ResourcePeaks();
        for (int second = 0; second < 300; second++) {
            for (int node = 1; node <= 5; node++) {
                long bytes = node == 1 ? firstNodeBytes.applyAsLong(second) : 900;
                peaks.recordUsage("n" + node, second, new NodeUsage(1, bytes, 0, 0, 0, null), 1);
            }
        }
        return peaks.listChecks().getLast();
    }
}
