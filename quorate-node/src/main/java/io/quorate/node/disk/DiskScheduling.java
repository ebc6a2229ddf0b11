package io.quorate.node.disk;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.MemoryProfile;
import io.quorate.platform.BlockReadStatistics;
import io.quorate.platform.CompactionPacer;
import io.quorate.platform.FileDeleter;
import io.quorate.platform.IoScheduler;
import io.quorate.store.ReplayThrottle;
import io.quorate.store.Store;
import io.quorate.store.WriteRateControl;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a node's {@link IoScheduler}, and paces its flushes, its compactions and a long replay. */
public final class DiskScheduling implements AutoCloseable {
    /** Many nodes of the small profile share a host, so they wake less often. */
    private static final Duration SMALL_PROFILE_INTERVAL = Duration.ofMillis(500);

    private static final Duration STANDARD_INTERVAL = Duration.ofMillis(100);

    /** A measurement reads the statistics of every keyspace. */
    private static final Duration REPLAY_INTERVAL = Duration.ofSeconds(1);

    private final Store store;
    private final DoubleConsumer replayDelaySetter;
    private final IoScheduler scheduler;
    private final WriteRateControl writeRateControl;
    private final BooleanSupplier hasMigration;
    private final CatchUpDetector catchUp;
    private @Nullable PeriodicTask task;
    private long readCount = BlockReadStatistics.getReadCount();
    private long readNanos = BlockReadStatistics.getLatencyNanos();
    private long intervalStartNanos = System.nanoTime();
    private long replayMeasurementNanos = intervalStartNanos;
    private volatile long compactionBytesPerSecond = CompactionPacer.UNLIMITED_BYTES_PER_SECOND;

    public DiskScheduling(
            IoScheduler scheduler,
            Store store,
            BooleanSupplier hasMigration,
            BooleanSupplier isCaughtUp,
            DoubleConsumer replayDelaySetter) {
        this.store = store;
        this.replayDelaySetter = replayDelaySetter;
        catchUp = new CatchUpDetector(isCaughtUp, System.nanoTime());
        this.scheduler = scheduler;
        this.hasMigration = hasMigration;
        writeRateControl = new WriteRateControl(store);
    }

    public void start(MemoryProfile profile, PrometheusRegistry registry) {
        registerGauge(
                registry,
                "quorate_background_io_limit_bytes_per_second",
                "The disk bandwidth that builds and snapshots may use; a read counts half",
                scheduler::getBytesPerSecond);
        registerGauge(
                registry,
                "quorate_compaction_limit_bytes_per_second",
                "The rate at which flushes and compactions may write",
                () -> compactionBytesPerSecond);
        task = PeriodicTask.start(
                "schedule disk I/O",
                profile == MemoryProfile.SMALL ? SMALL_PROFILE_INTERVAL : STANDARD_INTERVAL,
                this::finishInterval);
    }

    private static void registerGauge(PrometheusRegistry registry, String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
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
        boolean isCatchUpLong = catchUp.isCatchUpLong(System.nanoTime());
        if (isCatchUpLong) {
            scheduler.raiseRate();
        }
        updateReplayDelay(isCatchUpLong);

        long previousStartNanos = intervalStartNanos;
        intervalStartNanos = System.nanoTime();
        compactionBytesPerSecond = writeRateControl.finishInterval(
                intervalStartNanos - previousStartNanos,
                scheduler.getMeanSyncNanos(),
                hasMigration.getAsBoolean(),
                isCatchUpLong || FileDeleter.PROCESS.isSpaceLow());
    }

    private void updateReplayDelay(boolean isCatchUpLong) {
        if (!isCatchUpLong) {
            replayDelaySetter.accept(0);
        } else if (intervalStartNanos - replayMeasurementNanos >= REPLAY_INTERVAL.toNanos()) {
            replayMeasurementNanos = intervalStartNanos;
            replayDelaySetter.accept(ReplayThrottle.measureDelayFactor(store));
        }
    }

    @Override
    public void close() {
        if (task != null) {
            task.close();
        }
        writeRateControl.close();
    }
}
