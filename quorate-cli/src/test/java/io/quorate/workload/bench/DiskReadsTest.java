package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.TimeRange;
import io.quorate.workload.group.MetricValues;
import io.quorate.workload.group.NodeUsage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DiskReadsTest {
    private static final long SECOND = 1_000_000_000;

    private final NavigableMap<Long, UsageSampler.Sample> samples = new TreeMap<>();

    @Test
    void attributesDeviceReadsByBytesThroughARestartAndAMissedScrape() {
        addSample(0, 0, 0.0);
        addSample(1, 8_000_000, null);
        addSample(2, 16_000_000, 1000.0);
        // The node restarts.
        addSample(3, 0, 0.0);
        addSample(4, 16_000_000, 1000.0);

        assertThat(UsageSampler.computeDiskReads(samples, new TimeRange(0, 5 * SECOND)))
                .isEqualTo(new DiskReads(500, 1000L, 8_000_000, 2.0, 16_000L));
    }

    @Test
    void usesTheNearestSamplesForAShortRange() {
        addSample(0, 0, 0.0);
        addSample(2, 16_000_000, 1000.0);
        addSample(4, 800_000_000, 2000.0);

        assertThat(UsageSampler.computeDiskReads(samples, new TimeRange(SECOND / 2, SECOND)))
                .isEqualTo(new DiskReads(500, 1000L, 8_000_000, 2.0, 16_000L));
    }

    @Test
    void reportsUnknownFiguresAsNull() {
        assertThat(DiskReads.computeReads(100, 4000, 0, 0)).isEqualTo(new DiskReads(100, null, 4000, null, 40L));
        assertThat(DiskReads.computeReads(0, 4000, 1, 4000)).isEqualTo(new DiskReads(0, 1L, 4000, null, null));
    }

    /** The device completes 5,000 reads of 8,000 bytes a second. */
    private void addSample(long second, long readBytes, @Nullable Double requestCount) {
        samples.put(
                second * SECOND,
                new UsageSampler.Sample(
                        new NodeUsage(
                                0, 0, 0, 0, readBytes, new NodeUsage.DeviceReads(5000 * second, 40_000_000 * second)),
                        requestCount == null
                                ? MetricValues.EMPTY
                                : new MetricValues(Map.of(
                                        "quorate_write_duration_seconds_count",
                                        0.0,
                                        "quorate_read_duration_seconds_count",
                                        requestCount))));
    }
}
