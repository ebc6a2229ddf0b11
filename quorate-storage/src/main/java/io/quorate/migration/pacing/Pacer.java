package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.platform.IoBudget;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gives the builds of one node, its worker process included, the processor time that its foreground latencies leave free
 * (journal/build-pacing.md). Thread-safe.
 *
 * <p>A percentile over a whole migration allows a fixed share of slow requests. The budget, in processors, starts at its
 * floor and grows only while that share is not used up. Every node's build affects the write latency but only the primary
 * can measure it, so the primary shares its readings.
 */
public final class Pacer {
    /** In processors. No latency takes the budget below it, so that every build finishes. */
    public static final double MIN_BUDGET = Integer.getInteger("probe.budget", 60) / 100.0;

    /** The floor of a replica that has lost time, as in a restart, and may be needed for the majority. */
    static final double CATCH_UP_BUDGET = 2 * MIN_BUDGET;

    /** A little more than one processor writes while it scans rows of 200 bytes. */
    private static final double WRITTEN_BYTES_PER_PROCESSOR_SECOND = 144 << 20;

    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    /** The budget is steady when this share of the samples exceeds the limit, which keeps the p99 below it. */
    private static final double TARGET_EXCESS = 0.006;
    /** Bounds the decrease in one interval, because a stall can have a cause other than the build. */
    private static final double MAX_COUNTED_EXCESS = 0.1;
    /** For the same reason, no stall keeps the budget from growing for longer than this. */
    private static final long MAX_RECOVERY_NANOS = SECONDS.toNanos(10);

    /** A pause lasts for this long after a promotion, and after each reading that shows its backlog. */
    private static final long PAUSE_STEP_NANOS = MILLISECONDS.toNanos(500);

    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(4);
    /** Lets a build finish however often the primary changes. */
    private static final long MIN_PAUSE_INTERVAL_NANOS = SECONDS.toNanos(10);

    private static final String WRITE_SIGNAL_NAME = "write_latency";
    private static final double GAIN = 4;
    /** Clients should see at most 1.5 times their write p99, and they also wait where the node cannot measure it. */
    private static final double TOLERATED_WRITE_RATIO = 1.3;
    /** Reads and apply have absolute limits only. */
    private static final double TOLERATED_LOCAL_RATIO = 2;

    private final LatencySignal writeLatency = new LatencySignal(MILLISECONDS.toNanos(2), TOLERATED_WRITE_RATIO);
    private final LatencySignal readLatency = new LatencySignal(MILLISECONDS.toNanos(8), TOLERATED_LOCAL_RATIO);
    private final LatencySignal applyLag = new LatencySignal(MILLISECONDS.toNanos(250), TOLERATED_LOCAL_RATIO);
    private final Map<String, LatencySignal> localSignals = Map.of("read_latency", readLatency, "apply_lag", applyLag);
    private final AtomicReference<@Nullable LatencyReading> unusedWriteReading = new AtomicReference<>();
    private final RateLimiter workerTime = new RateLimiter();
    private final LoadDetector load = new LoadDetector();
    private final BaselinePauses baselinePauses;
    private final IoBudget ioBudget;
    private final int workerCount;
    private final BuildMemory memory;
    private double loadedBudget = MIN_BUDGET;
    /** The time without slow requests after which their share is back at {@link #TARGET_EXCESS}. */
    private double recoveryNanos;

    private long adjustmentNanos = System.nanoTime();
    private long writeReadingNanos = adjustmentNanos;
    private long pauseStartNanos = adjustmentNanos - MIN_PAUSE_INTERVAL_NANOS;
    private long pauseEndNanos = pauseStartNanos;
    private volatile boolean isBehind;
    private long lastEpoch;
    private long polledLimitNanos;
    private volatile @Nullable String throttleReason;

    /** Creates a pacer that does not limit disk I/O. */
    public Pacer() {
        this(IoBudget.UNLIMITED);
    }

    public Pacer(IoBudget ioBudget) {
        this(Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 8), ioBudget, InstantSource.system());
    }

    public Pacer(int workerCount) {
        this(workerCount, IoBudget.UNLIMITED, InstantSource.system());
    }

    Pacer(int workerCount, IoBudget ioBudget, InstantSource clock) {
        this.ioBudget = new SpacedWrites(ioBudget, () -> getWriteRate(System.nanoTime()), System::nanoTime);
        this.workerCount = workerCount;
        memory = new BuildMemory(workerCount);
        baselinePauses = new BaselinePauses(clock);
    }

    /** Records the time from the arrival of a write statement to its reply. A sample of the writes is enough. */
    public void recordWriteLatency(long nanos, long nowNanos) {
        writeLatency.recordSample(nanos, nowNanos);
    }

    /** On the primary, during migrations: returns the reading to pass to every node's pacer, if one is due. */
    public synchronized Optional<LatencyReading> pollWriteReading(long nowNanos) {
        if (nowNanos - writeReadingNanos < ADJUSTMENT_INTERVAL_NANOS
                || baselinePauses.pollRemainingNanos(nowNanos) > 0) {
            return Optional.empty();
        }
        writeReadingNanos = nowNanos;
        return Optional.of(writeLatency.takeReading());
    }

    /** On the primary, outside migrations: returns a reading that has only the limit, if that has changed. */
    public synchronized Optional<LatencyReading> pollWriteLimit() {
        long previousNanos = polledLimitNanos;
        polledLimitNanos = writeLatency.getLimit();
        return polledLimitNanos == previousNanos
                ? Optional.empty()
                : Optional.of(new LatencyReading(polledLimitNanos, 0, 0));
    }

    /**
     * Uses a reading of the primary, and keeps its limit in case this node is promoted. The replication thread calls it,
     * and so must not wait for this monitor, which a preempted worker may hold.
     */
    public void acceptWriteReading(LatencyReading reading, boolean isBuildBehind) {
        isBehind = isBuildBehind;
        writeLatency.setLimit(reading.limitNanos());
        unusedWriteReading.set(reading);
    }

    /** Records the duration of a short read. A sample of the reads is enough. */
    public void recordReadLatency(long nanos) {
        long nowNanos = System.nanoTime();
        load.recordRequests(1, nowNanos);
        readLatency.recordSample(nanos, nowNanos);
    }

    /** Records the time from commit to apply of the oldest entry in a batch. */
    public void recordApplyLag(long nanos) {
        applyLag.recordSample(nanos, System.nanoTime());
    }

    /** Records applied log entries, those of a backlog included. */
    public void recordAppliedEntries(long entryCount, long nowNanos) {
        load.recordRequests(entryCount, nowNanos);
    }

    /** Pauses the builds while clients reconnect to a new primary and send their backlog (journal/failover-tail.md). */
    public synchronized void recordEpoch(long epoch, long nowNanos) {
        if (epoch != lastEpoch && lastEpoch > 0 && nowNanos - pauseStartNanos >= MIN_PAUSE_INTERVAL_NANOS) {
            pauseStartNanos = nowNanos;
            pauseEndNanos = nowNanos + PAUSE_STEP_NANOS;
        }
        lastEpoch = epoch;
    }

    /** Returns the number of worker threads that the node's builds may use. */
    public int getWorkerCount() {
        return workerCount;
    }

    /** Returns the signal that last reduced the budget, or null if the budget is at its maximum. */
    @Nullable
    String getThrottleReason() {
        return throttleReason;
    }

    BuildMemory getMemory() {
        return memory;
    }

    /** Returns the disk credit of the node's builds. */
    IoBudget getIoBudget() {
        return ioBudget;
    }

    /** A node that is almost idle need not approach the maximum in steps, as long as its few requests are fast. */
    synchronized double getBudget(long nowNanos) {
        return recoveryNanos > 0 || load.isLoaded(nowNanos)
                ? Math.min(workerCount, Math.max(loadedBudget, isBehind ? CATCH_UP_BUDGET : MIN_BUDGET))
                : workerCount;
    }

    /** Returns the bytes per second at which tasks in the node may write, or infinity while the budget is at its maximum. */
    double getWriteRate(long nowNanos) {
        double budget = getBudget(nowNanos);
        return budget < workerCount ? WRITTEN_BYTES_PER_PROCESSOR_SECOND * budget : Double.POSITIVE_INFINITY;
    }

    /**
     * Charges {@code workNanos} of processor time to the budget, and returns the nanoseconds for which the work must wait.
     * A negative value refunds time. A build calls it continually, which keeps its latencies out of the baselines.
     */
    public synchronized long chargeWork(long workNanos, long nowNanos) {
        long pauseNanos = baselinePauses.pollRemainingNanos(nowNanos);
        if (pauseNanos > 0) {
            return pauseNanos;
        }
        adjustBudgetIfDue(nowNanos);
        long delayNanos = workerTime.reserve((long) (workNanos / getBudget(nowNanos)), nowNanos);
        return Math.max(delayNanos, pauseEndNanos - nowNanos);
    }

    private void adjustBudgetIfDue(long nowNanos) {
        long intervalNanos = nowNanos - adjustmentNanos;
        if (intervalNanos < ADJUSTMENT_INTERVAL_NANOS) {
            return;
        }
        adjustmentNanos = nowNanos;
        if (intervalNanos > MAX_RECOVERY_NANOS) {
            // The load may have changed since the previous build.
            loadedBudget = MIN_BUDGET;
            recoveryNanos = 0;
        }
        Map<String, LatencyReading> unusedReadings = new HashMap<>();
        LatencyReading writeReading = unusedWriteReading.getAndSet(null);
        if (writeReading != null) {
            unusedReadings.put(WRITE_SIGNAL_NAME, writeReading);
            if (writeReading.showsBacklog() && nowNanos - pauseStartNanos < MAX_PAUSE_NANOS) {
                pauseEndNanos = nowNanos + PAUSE_STEP_NANOS;
            }
        }
        localSignals.forEach(
                (name, signal) -> unusedReadings.put(name, signal.takeReading().limitExcess()));
        Map.Entry<String, LatencyReading> worst = Collections.max(
                unusedReadings.entrySet(),
                Comparator.comparingDouble(entry -> entry.getValue().excessFraction()));
        adjustBudget(worst.getValue().excessFraction(), Math.min(intervalNanos, 2 * ADJUSTMENT_INTERVAL_NANOS));
        if (worst.getValue().excessFraction() > TARGET_EXCESS) {
            throttleReason = String.format(
                    Locale.ROOT,
                    "%s(p99>%.1fms)",
                    worst.getKey(),
                    worst.getValue().limitNanos() / 1e6);
        } else if (getBudget(nowNanos) == workerCount) {
            throttleReason = null;
        }
    }

    private void adjustBudget(double excessFraction, long intervalNanos) {
        recoveryNanos = Math.clamp(
                recoveryNanos + (excessFraction / TARGET_EXCESS - 1) * intervalNanos, 0, (double) MAX_RECOVERY_NANOS);
        if (recoveryNanos == 0 || excessFraction > TARGET_EXCESS) {
            double factor = Math.exp(GAIN * (TARGET_EXCESS - Math.min(excessFraction, MAX_COUNTED_EXCESS)));
            loadedBudget = Math.clamp(factor * loadedBudget, MIN_BUDGET, workerCount);
        }
    }
}
