package io.quorate.migration.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class GroupProgressTest {
    @Test
    void followsTheThirdOfFiveNodesWithoutARowLimit() {
        assertThat(combineFractions(0, 0.75, 0.625, 0.5, 0.25))
                .isEqualTo(new GroupProgress(0.5, Duration.ofSeconds(50)));
    }

    @Test
    void followsTheLeaderWhileAMajorityCanCatchUpUnderTheRowLimit() {
        assertThat(combineFractions(1000, 0.5, 0.5, 0.25).fraction()).isEqualTo(0.5);
        assertThat(combineFractions(1000, 1, 1, 0).fraction()).isEqualTo(0.75);
    }

    @Test
    void keepsItsValueOnANewPrimaryThatHasOnlyItsOwnReport() {
        assertThat(combineFractions(0, 0.5)).isEqualTo(new GroupProgress(0.5, Duration.ofSeconds(50)));
    }

    @Test
    void waitsForASlowPrimaryUntilItWouldBeReplaced() {
        GroupProgress majority = combineFractions(0, 0.75, 0.75, 0.75);

        assertThat(majority.includePrimary(createReport(0.5), Duration.ofSeconds(50)))
                .isEqualTo(new GroupProgress(0.5, Duration.ofSeconds(50)));
        assertThat(majority.includePrimary(createReport(0), Duration.ZERO).remainingTime())
                .isEqualTo(Duration.ofSeconds(25 + 2 * 25 + 15));
        assertThat(combineFractions(0, 1, 1, 1).includePrimary(createReport(0.5), Duration.ofSeconds(50)))
                .isEqualTo(new GroupProgress(0.5, Duration.ofSeconds(50)));
    }

    private static BuildReport createReport(double fraction) {
        return new BuildReport(
                1,
                new ShadowProgress(ShadowProgress.Phase.MERGE, 0, 0, fraction, null, 0, null),
                Duration.ofSeconds((long) (100 * (1 - fraction))));
    }

    private static GroupProgress combineFractions(long maxRowsPerSecond, double... fractions) {
        return GroupProgress.combineReports(
                DoubleStream.of(fractions)
                        .mapToObj(GroupProgressTest::createReport)
                        .toList(),
                5,
                maxRowsPerSecond);
    }
}
