package io.quorate.node.metrics;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.cluster.admin.NodeStatus;

/**
 * The rates and latencies of this node's reads and writes. Recording may be called from any thread.
 */
public final class TrafficMonitor {
    private static final int BUSY_REQUESTS_PER_SECOND = 5_000;
    private static final int IDLE_REQUESTS_PER_SECOND = 10;

    private final LatencyRecorder writes;
    private final LatencyRecorder reads;
    private final WriteTracer writeTracer = new WriteTracer(new SystemClocks());

    public TrafficMonitor(PrometheusRegistry registry) {
        writes = new LatencyRecorder("quorate_write_duration_seconds", "The latency of writes");
        reads = new LatencyRecorder("quorate_read_duration_seconds", "The latency of reads");
        registry.register(writes);
        registry.register(reads);
        registry.register(writeTracer);
    }

    public WriteTracer getWriteTracer() {
        return writeTracer;
    }

    public void recordWrite(long latencyNanos) {
        writes.recordLatency(latencyNanos);
    }

    public void recordRead(long latencyNanos) {
        reads.recordLatency(latencyNanos);
    }

    public boolean isBusy() {
        return measureRequestsPerSecond() > BUSY_REQUESTS_PER_SECOND;
    }

    public boolean isIdle() {
        return measureRequestsPerSecond() < IDLE_REQUESTS_PER_SECOND;
    }

    private double measureRequestsPerSecond() {
        return reads.getSample().ratePerSecond() + writes.getSample().ratePerSecond();
    }

    public NodeStatus.Traffic sampleTraffic() {
        LatencyRecorder.Sample write = writes.getSample();
        LatencyRecorder.Sample read = reads.getSample();
        return new NodeStatus.Traffic(write.ratePerSecond(), read.ratePerSecond(), write.p99Millis(), read.p99Millis());
    }
}
