package io.quorate.migration.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeLimitsTest {
    private final MergeLimits limits = new MergeLimits(10_000_000, 256, 1 << 20, 4 << 20);

    @ParameterizedTest
    @CsvSource({"17000, 256", "1000000, 5", "16000000, 2"})
    void readsFewerRunsAtOnceWhenRowsAreLarge(int maxFrameBytes, int expectedFanIn) {
        List<SortedRun> runs = List.of(
                new SortedRun(Path.of("small"), 100, 100),
                new SortedRun(Path.of("large"), maxFrameBytes, maxFrameBytes));

        assertThat(limits.getFanIn(runs)).isEqualTo(expectedFanIn);
    }

    @ParameterizedTest
    @CsvSource({"1, 1024", "20, 1920", "256, 4096"})
    void enlargesTasksThatReadManyRunsUpToALimit(int runCount, int expectedKibibytes) {
        assertThat(limits.getTaskBytes(runCount)).isEqualTo(expectedKibibytes * 1024L);
    }
}
