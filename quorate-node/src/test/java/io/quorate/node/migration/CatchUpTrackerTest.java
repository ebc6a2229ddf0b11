package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.node.migration.MigrationMessage.Report;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CatchUpTrackerTest {
    private static final Report PRIMARY_REPORT = new Report(1, 1, 0, 100, Duration.ZERO, 0, List.of());
    private static final Duration APPLY_LAG = Duration.ofSeconds(10);

    private final CatchUpTracker tracker = new CatchUpTracker();
    private long nowNanos;

    @Test
    void followsANodeThroughItsBuildsUntilItHasNoLag() {
        assertThat(reportAfterOneSecond(APPLY_LAG)).isFalse();
        for (int step = 0; step < 5; step++) {
            assertThat(reportAfterOneSecond(APPLY_LAG, createBuild(10, Phase.BACKFILL, step / 5.0)))
                    .isTrue();
        }
        assertThat(reportAfterOneSecond(APPLY_LAG)).isTrue();
        assertThat(reportAfterOneSecond(APPLY_LAG, createBuild(20, Phase.BACKFILL, 0)))
                .isTrue();

        assertThat(reportAfterOneSecond(Duration.ZERO)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Phase.class)
    void ignoresANodeWhoseBuildDoesNotAdvance(Phase phase) {
        BuildReport build = createBuild(10, phase, 0.5);
        reportAfterOneSecond(APPLY_LAG);
        reportAfterOneSecond(APPLY_LAG, build);
        reportAfterOneSecond(APPLY_LAG, build);

        assertThat(reportAfterOneSecond(APPLY_LAG, build)).isFalse();
    }

    /** Returns whether the node counts as catching up after the report. */
    private boolean reportAfterOneSecond(Duration applyLag, BuildReport... builds) {
        nowNanos += Duration.ofSeconds(1).toNanos();
        tracker.recordReport(new Report(1, 1, 0, 30, applyLag, 0, List.of(builds)), PRIMARY_REPORT, nowNanos);
        return tracker.isCatchingUp(nowNanos);
    }

    private static BuildReport createBuild(long buildId, Phase phase, double fraction) {
        return new BuildReport(buildId, new ShadowProgress(phase, 0, 0, fraction, null, 0, null), null);
    }
}
