package io.quorate.node.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.quorate.base.WritePhase;
import io.quorate.base.WriteTrace;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.testing.ManualClocks;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteTracerTest {
    private static final String TOTAL_METRIC = "quorate_write_phase_seconds";
    private static final String SLOWEST_METRIC = "quorate_slowest_write_phase_seconds";

    private final ManualClocks clocks = new ManualClocks();
    private final WriteTracer tracer = new WriteTracer(clocks);

    @Test
    void exportsTotalsAndSlowestPercentOfRecentWrites() {
        recordWrites(100, WritePhase.LOCK, Duration.ofSeconds(1));
        assertThat(readMetric(SLOWEST_METRIC, "lock")).isCloseTo(1, within(1e-9));

        recordWrites(995, WritePhase.FSYNC, Duration.ofMillis(20));
        recordWrites(5, WritePhase.APPLY, Duration.ofMillis(200));

        // The slowest ten are five writes of each kind.
        assertThat(readMetric(SLOWEST_METRIC, "apply")).isCloseTo(0.1, within(1e-9));
        assertThat(readMetric(SLOWEST_METRIC, "fsync")).isCloseTo(0.01, within(1e-9));
        assertThat(readMetric(SLOWEST_METRIC, "lock")).isZero();
        assertThat(readMetric(TOTAL_METRIC, "lock")).isCloseTo(100, within(1e-9));
        assertThat(readMetric(TOTAL_METRIC, "fsync")).isCloseTo(19.9, within(1e-9));
    }

    @Test
    void encodesPhasesForAdminApi() {
        recordWrites(3, WritePhase.BATCH, Duration.ofMillis(1));

        String json = Json.MAPPER.writeValueAsString(tracer.readPhases());

        assertThat(Json.MAPPER.readValue(json, NodeApi.WritePhases.class)).isEqualTo(tracer.readPhases());
        assertThat(tracer.readPhases().histogram().countWrites()).isEqualTo(3);
    }

    private void recordWrites(int writeCount, WritePhase phase, Duration duration) {
        for (int index = 0; index < writeCount; index++) {
            WriteTrace trace = new WriteTrace(clocks);
            trace.markAsWrite();
            trace.enterPhase(phase);
            clocks.simulateWait(duration.toNanos());
            tracer.recordTrace(trace);
        }
    }

    private double readMetric(String name, String phase) {
        return tracer.collect().stream()
                .filter(metric -> metric.getMetadata().getName().equals(name))
                .flatMap(metric -> metric.getDataPoints().stream())
                .filter(point -> phase.equals(point.getLabels().get("phase")))
                .mapToDouble(point -> point instanceof GaugeDataPointSnapshot gauge
                        ? gauge.getValue()
                        : ((CounterDataPointSnapshot) point).getValue())
                .findFirst()
                .orElseThrow();
    }
}
