package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.Check;
import io.quorate.workload.group.MetricValues;
import io.quorate.workload.load.LatencySummary;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ValidityChecksTest {
    @Test
    void limitsTheP999OfWritesAndOfReads() {
        LatencySummary atLimit = new LatencySummary(10_000, 10_000, 1, 2, 100, 900);
        LatencySummary overLimit = new LatencySummary(10_000, 10_000, 1, 2, 100.1, 101);

        assertThat(LoadLimits.checkTailLatency(atLimit, overLimit))
                .extracting(Check::passed)
                .containsExactly(true, false);
        assertThat(LoadLimits.checkTailLatency(overLimit, atLimit))
                .extracting(Check::passed)
                .containsExactly(false, true);
    }

    @Test
    void failsForOneNodeWithOverdueCompactionsOrWithoutAnAnswer() {
        assertThat(checkSecondNode(createMetrics(8)).passed()).isTrue();
        assertThat(checkSecondNode(createMetrics(9)))
                .returns(false, Check::passed)
                .returns(List.of("n2: level0_files=9, pending_bytes=1000"), Check::examples);
        assertThat(checkSecondNode(Optional.empty()).passed()).isFalse();
    }

    @Test
    void reportsNoCompactionCheckForAReleaseWithoutTheMetrics() {
        assertThat(CompactionCheck.checkBacklog(Map.of("n1", Optional.of(MetricValues.EMPTY))))
                .isEmpty();
    }

    private static Check checkSecondNode(Optional<MetricValues> metrics) {
        return CompactionCheck.checkBacklog(Map.of("n1", createMetrics(1), "n2", metrics))
                .orElseThrow();
    }

    private static Optional<MetricValues> createMetrics(double fileCount) {
        return Optional.of(new MetricValues(
                Map.of(CompactionCheck.LEVEL_0_FILES_METRIC, fileCount, CompactionCheck.PENDING_BYTES_METRIC, 1000.0)));
    }
}
