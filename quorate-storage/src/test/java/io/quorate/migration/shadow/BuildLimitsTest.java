package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.sort.MergeLimits;
import io.quorate.migration.sort.SortedRun;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildLimitsTest {
    @ParameterizedTest
    @CsvSource({"120, 2800, 360", "1, 2800, 280", "240, 0, 16777", "9990, 0, 30000", "600000, 0, 134217"})
    void keepsAMergeTaskWithinAShareOfItsRunsOrOneSecond(
            long runMegabytes, long maxRowsPerSecond, long expectedKilobytes) {
        BuildLimits limits = BuildLimits.createDefault(8);
        List<SortedRun> runs = List.of(new SortedRun(Path.of("run"), runMegabytes * 1_000_000, 100));

        MergeLimits merge = limits.getMergeLimits(
                limits.getTaskBytes(Long.MAX_VALUE), limits.getMaxMergeTaskBytes(runs, maxRowsPerSecond));

        assertThat(merge.maxTaskBytes() / 1000).isEqualTo(expectedKilobytes);
    }
}
