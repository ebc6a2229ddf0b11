package io.quorate.node.disk;

import io.quorate.platform.Probe;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.MemoryProfile;
import io.quorate.platform.BlockReadStatistics;
import io.quorate.platform.IoScheduler;
import java.time.Duration;

/** Runs a node's {@link IoScheduler}. */
public final class DiskScheduling {
    /** Many nodes of the small profile share a host, so they wake less often. */
    private static final Duration SMALL_PROFILE_INTERVAL = Duration.ofMillis(500);

    private static final Duration STANDARD_INTERVAL = Duration.ofMillis(100);

    private final IoScheduler scheduler;
    private long readCount = BlockReadStatistics.getReadCount();
    private long readNanos = BlockReadStatistics.getLatencyNanos();

    private DiskScheduling(IoScheduler scheduler) {
        this.scheduler = scheduler;
    }

    public static PeriodicTask startTask(IoScheduler scheduler, MemoryProfile profile, PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("quorate_background_io_limit_bytes_per_second")
                .help("The disk bandwidth that builds and snapshots may use; a read counts half")
                .callback(callback -> callback.call((double) scheduler.getBytesPerSecond()))
                .register(registry);
        return PeriodicTask.start(
                "schedule disk I/O",
                profile == MemoryProfile.SMALL ? SMALL_PROFILE_INTERVAL : STANDARD_INTERVAL,
                new DiskScheduling(scheduler)::finishInterval);
    }

    private void finishInterval() {
        long previousCount = readCount;
        long previousNanos = readNanos;
        readCount = BlockReadStatistics.getReadCount();
        readNanos = BlockReadStatistics.getLatencyNanos();
        if (readCount > previousCount) {
            scheduler.recordReadLatency((readNanos - previousNanos) / (readCount - previousCount));
        }
        scheduler.adjustRate();
        if (Probe.ROCKS > 0) {
            io.quorate.store.RocksOptions.RATE.setBytesPerSecond(System.nanoTime() - Probe.buildNanos < 2_000_000_000L ? Probe.ROCKS : 4L << 30);
        }
    }
}
