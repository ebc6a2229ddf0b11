package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.WritePhaseHistogram;
import io.quorate.workload.TimeRange;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WritePhaseSamplerTest {
    private static final long MILLISECOND = 1_000_000;

    private final WritePhaseSampler sampler = new WritePhaseSampler();

    @Test
    void sumsWritesOfSuccessivePrimariesOutsideFailover() {
        sampler.recordSample("n1", 0, createPhases(1, 0, 0));
        sampler.recordSample("n1", 10, createPhases(1, 5000, 7));
        sampler.recordSample("n1", 20, createPhases(1, 5099, 7));
        // The node has restarted.
        sampler.recordSample("n1", 40, createPhases(2, 0, 0));
        sampler.recordSample("n2", 20, createPhases(3, 0, 0));
        sampler.recordSample("n2", 30, createPhases(3, 0, 50));
        sampler.recordSample("n2", 40, createPhases(3, 0, 51));

        WriteBreakdown breakdown = sampler.summarize(new TimeRange(5, 50), new TimeRange(22, 28));

        assertThat(breakdown.tracedWrites()).isEqualTo(100);
        assertThat(breakdown.meanMs()).containsAllEntriesOf(Map.of("fsync", 1.0, "apply", 0.99, "total", 1.99));
        assertThat(breakdown.slowestMeanMs()).containsAllEntriesOf(Map.of("fsync", 1.0, "apply", 99.0, "total", 100.0));
        assertThat(sampler.summarize(new TimeRange(41, 50))).isNull();
    }

    private static NodeApi.WritePhases createPhases(long instanceId, long fastCount, long slowCount) {
        Map<Integer, WritePhaseHistogram.Bucket> buckets = Map.of(
                WritePhaseHistogram.computeBucketIndex(MILLISECOND),
                new WritePhaseHistogram.Bucket(fastCount, Map.of("fsync", fastCount * MILLISECOND)),
                WritePhaseHistogram.computeBucketIndex(100 * MILLISECOND),
                new WritePhaseHistogram.Bucket(
                        slowCount, Map.of("fsync", slowCount * MILLISECOND, "apply", slowCount * 99 * MILLISECOND)));
        return new NodeApi.WritePhases(instanceId, new WritePhaseHistogram(buckets));
    }
}
