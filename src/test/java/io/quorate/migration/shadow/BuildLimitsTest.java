package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.sort.SortedRun;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildLimitsTest {
    @ParameterizedTest
    @CsvSource({"17000, 256", "1000000, 5", "16000000, 2"})
    void readsFewerRunsAtOnceWhenRowsAreLarge(int maxFrameBytes, int expectedFanIn) {
        BuildLimits limits = new BuildLimits(1, 1, 10_000_000, 256, 1, 1, 1);
        List<SortedRun> runs = List.of(
                new SortedRun(Path.of("small"), 100, 100),
                new SortedRun(Path.of("large"), maxFrameBytes, maxFrameBytes));

        assertThat(limits.getFanIn(runs)).isEqualTo(expectedFanIn);
    }
}
