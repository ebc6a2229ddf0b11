package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.IoBudget.Kind;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates a disk whose latencies, in ms, are functions of the background rate, in MiB/s. */
class IoSchedulerTest {
    private static final long MIB = 1 << 20;
    private static final long SECOND = 1_000_000_000;
    private static final int INTERVALS_PER_SECOND = 10;

    private final Random random = new Random(1);
    private long nowNanos;
    private final IoScheduler scheduler = new IoScheduler(() -> nowNanos);
    private DoubleUnaryOperator syncMillis = _ -> 0.5;
    private DoubleUnaryOperator readMillis = _ -> 0.2;
    private boolean hasRequests = true;
    private long requestNanos;

    @ParameterizedTest
    @CsvSource({"80, true", "900, true", "80, false", "300, false"})
    void convergesOnTheBandwidthThatLatencyLeaves(long spareRate, boolean delaysSyncs) {
        simulateSeconds(5, false);
        DoubleUnaryOperator latency = rate -> rate > spareRate ? 10 * rate / spareRate : 0.2;
        syncMillis = delaysSyncs ? latency : syncMillis;
        readMillis = delaysSyncs ? readMillis : latency;
        simulateSeconds(10, true);

        assertThat(simulateSeconds(10, true)).isBetween(spareRate * 0.7, spareRate * 1.1);
        assertThat(scheduler.getThrottleReason()).isEqualTo(delaysSyncs ? "fsync_latency" : "disk_read_latency");
    }

    @Test
    void staysNearTheFloorIfEveryByteDelaysFsyncs() {
        syncMillis = rate -> 0.5 + rate;
        simulateSeconds(5, false);
        simulateSeconds(10, true);

        assertThat(simulateSeconds(60, true)).isBetween(32.0, 48.0);
    }

    /** The disk caches 500 MiB and sustains 20 MiB/s beside the other writes. */
    @Test
    void letsADiskRecoverWhoseSustainedBandwidthIsBelowTheUsualFloor() {
        double[] cachedMebibytes = {0};
        int[] slowIntervalCount = {0};
        syncMillis = rate -> {
            cachedMebibytes[0] = Math.clamp(cachedMebibytes[0] + (rate - 20) / INTERVALS_PER_SECOND, 0, 500);
            slowIntervalCount[0] += cachedMebibytes[0] > 450 ? 1 : 0;
            return cachedMebibytes[0] > 450 ? 20 : 0.5;
        };
        simulateSeconds(5, false);

        assertThat(simulateSeconds(30, true)).isBetween(20.0, 50.0);
        assertThat(slowIntervalCount[0]).isLessThan(30 * INTERVALS_PER_SECOND * 2 / 3);
    }

    @Test
    void baselineDoesNotFollowTheLatencyThatALongBuildCauses() {
        syncMillis = rate -> 0.5 + rate / 1000;
        simulateSeconds(5, false);
        simulateSeconds(600, true);

        assertThat(simulateSeconds(10, true)).isBetween(400.0, 560.0);
    }

    @Test
    void adoptsALatencyThatPersistsAtTheFloor() {
        simulateSeconds(5, false);
        syncMillis = _ -> 20;
        assertThat(simulateSeconds(2, true)).isLessThan(64);

        // The rate stays at the floor for 18 s while the baseline rises, and then doubles each second.
        simulateSeconds(24, true);
        assertThat(simulateSeconds(1, true)).isGreaterThan(1000);
    }

    @Test
    void lowersTheFloorOnlyWhileFsyncsAreOverloaded() {
        simulateSeconds(5, false);
        syncMillis = _ -> 40;
        simulateSeconds(3, true);
        assertThat(simulateSeconds(3, true)).isBetween(7.0, 9.0);

        // Any rate above the usual floor still delays fsyncs.
        syncMillis = rate -> rate > 33 ? 5 : 0.5;
        simulateSeconds(3, true);
        assertThat(simulateSeconds(3, true)).isBetween(32.0, 48.0);
    }

    @Test
    void noiseThatIsIndependentOfTheRateLeavesEnoughForTheMainJob() {
        syncMillis = _ -> 1 + random.nextExponential() / 2;
        readMillis = _ -> 0.3 + random.nextExponential() / 5;
        simulateSeconds(10, false);

        assertThat(simulateSeconds(60, true)).isGreaterThan(250);
    }

    @Test
    void spikesWithoutBackgroundWorkLeaveTheRate() {
        simulateSeconds(5, false);
        long initialRate = scheduler.getBytesPerSecond();
        syncMillis = _ -> 50;
        simulateSeconds(2, false);

        assertThat(scheduler.getBytesPerSecond()).isEqualTo(initialRate);
        assertThat(scheduler.getThrottleReason()).isNull();
    }

    @Test
    void idleNodeSoonHasNoEffectiveLimit() {
        assertThat(scheduler.getRequestBytes()).isLessThan(AlignedBuffers.BUFFER_BYTES);
        hasRequests = false;
        simulateSeconds(1, true);

        assertThat(simulateSeconds(1, true)).isGreaterThan(4000);
        assertThat(scheduler.getRequestBytes()).isEqualTo(AlignedBuffers.BUFFER_BYTES);
    }

    @Test
    void unusedCreditDelaysOthersOnlyByItsOwnTimeAndIsNotSavedUp() {
        nowNanos += 60 * SECOND;
        assertThat(scheduler.reserveBytes(Kind.WRITE, scheduler.getBytesPerSecond()))
                .isZero();
        assertThat(scheduler.reserveBytes(Kind.READ, scheduler.getBytesPerSecond()))
                .isBetween(SECOND * 99 / 100, SECOND);
        nowNanos += 3 * SECOND / 2;
        assertThat(scheduler.reserveBytes(Kind.WRITE, MIB)).isZero();
    }

    /** Returns the MiB/s that a build with unlimited demand wrote. */
    private double simulateSeconds(int seconds, boolean isBuilding) {
        long totalBytes = 0;
        for (int interval = 0; interval < seconds * INTERVALS_PER_SECOND; interval++) {
            long endNanos = nowNanos + SECOND / INTERVALS_PER_SECOND;
            long writtenBytes = 0;
            while (isBuilding && requestNanos < endNanos) {
                nowNanos = Math.max(nowNanos, requestNanos);
                requestNanos = nowNanos + scheduler.reserveBytes(Kind.WRITE, scheduler.getRequestBytes());
                writtenBytes += scheduler.getRequestBytes();
            }
            nowNanos = endNanos;
            totalBytes += writtenBytes;
            if (hasRequests) {
                double rate = (double) writtenBytes * INTERVALS_PER_SECOND / MIB;
                scheduler.recordSyncLatency((long) (syncMillis.applyAsDouble(rate) * 1e6));
                scheduler.recordReadLatency((long) (readMillis.applyAsDouble(rate) * 1e6));
            }
            scheduler.adjustRate();
        }
        return (double) totalBytes / seconds / MIB;
    }
}
