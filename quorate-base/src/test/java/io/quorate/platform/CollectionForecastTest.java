package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectionForecastTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final long CAPACITY_BYTES = 1024 * MEBIBYTE;

    private final CollectionForecast forecast = new CollectionForecast();

    @ParameterizedTest
    @CsvSource({"1, 0.05", "15, 0.1", "40, 0.2", "300, 0.9"})
    void predictsEveryCollectionAtVaryingAllocationRate(long meanMebibytes, double maxImminentShare) {
        SplittableRandom random = new SplittableRandom(1);
        long meanBytes = meanMebibytes * MEBIBYTE;
        int sampleCount = 10_000;
        int imminentCount = 0;
        long allocatedBytes = 0;
        for (int index = 0; index < sampleCount; index++) {
            long collectionCount = allocatedBytes / CAPACITY_BYTES;
            boolean isImminent =
                    forecast.recordSample(allocatedBytes % CAPACITY_BYTES, CAPACITY_BYTES, collectionCount);
            imminentCount += isImminent ? 1 : 0;
            allocatedBytes += random.nextLong(meanBytes * 3 / 4, meanBytes * 5 / 4);
            if (allocatedBytes / CAPACITY_BYTES > collectionCount) {
                assertThat(isImminent).as("sample %d", index).isTrue();
            }
        }

        assertThat((double) imminentCount / sampleCount).isLessThan(maxImminentShare);
    }

    @Test
    void staysImminentAfterCollectionOfAlmostEmptyEden() {
        assertThat(forecast.recordSample(MEBIBYTE, CAPACITY_BYTES, 7)).isFalse();

        for (int index = 0; index < CollectionForecast.UNRELIABLE_SAMPLE_COUNT; index++) {
            assertThat(forecast.recordSample(MEBIBYTE, CAPACITY_BYTES, 8)).isTrue();
        }
        assertThat(forecast.recordSample(MEBIBYTE, CAPACITY_BYTES, 8)).isFalse();
    }

    @Test
    void staysImminentAfterSeveralCollectionsBetweenTwoSamples() {
        assertThat(forecast.recordSample(CAPACITY_BYTES - MEBIBYTE, CAPACITY_BYTES, 0))
                .isTrue();

        assertThat(forecast.recordSample(MEBIBYTE, CAPACITY_BYTES, 2)).isTrue();
    }

    @Test
    void detectsCollectionOfThisJvm() {
        var _ = forecast.pollImminence();

        System.gc();
        System.gc();

        assertThat(forecast.pollImminence()).isTrue();
    }
}
