package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeftOutRecoveryTest {
    private final LeftOutRecovery recovery = new LeftOutRecovery();

    @ParameterizedTest
    @CsvSource({"30,1,false", "600,1,true", "600,100,false", ",100,true"})
    void prefersSnapshotOnlyAfterObservingASlowerBuild(
            Long remainingSeconds, long storeGibibytes, boolean expectedSnapshot) {
        Duration remainingTime = remainingSeconds == null ? null : Duration.ofSeconds(remainingSeconds);
        LocalBuilds.BlockedCutOver blocked = createBlockedCutOver(9, remainingTime);

        assertThat(recovery.chooseSnapshotIndex(blocked, 20, storeGibibytes << 30, 0))
                .isEmpty();
        assertThat(recovery.chooseSnapshotIndex(
                        blocked, 20, storeGibibytes << 30, LeftOutRecovery.OBSERVATION_TIME.toNanos()))
                .isEqualTo(expectedSnapshot ? OptionalLong.of(9) : OptionalLong.empty());
    }

    @ParameterizedTest
    @CsvSource({"100,0,true", "100,1,false", "15,0,false"})
    void skipsSeriesOfCommittedCutOversOnceItHasTakenLongerThanASnapshot(
            long firstCommitIndex, long storeGibibytes, boolean expectedSnapshot) {
        Duration buildTime = Duration.ofSeconds(3);
        long storeBytes = storeGibibytes << 30;

        assertThat(recovery.chooseSnapshotIndex(createBlockedCutOver(10, buildTime), firstCommitIndex, storeBytes, 0))
                .isEmpty();
        assertThat(recovery.chooseSnapshotIndex(
                        createBlockedCutOver(20, buildTime), 100, storeBytes, buildTime.toNanos()))
                .isEqualTo(expectedSnapshot ? OptionalLong.of(100) : OptionalLong.empty());
    }

    @Test
    void requestsNoFurtherSnapshotDuringATransferOrTheReplayOfItsCutOvers() {
        int transferSeconds = 3600;
        int second = 0;
        OptionalLong snapshotIndex = OptionalLong.empty();

        for (; snapshotIndex.isEmpty() && second < 4 * transferSeconds; second++) {
            long nowNanos = Duration.ofSeconds(second).toNanos();
            recovery.recordSnapshotState(second < transferSeconds, nowNanos);
            snapshotIndex = recovery.chooseSnapshotIndex(
                    createBlockedCutOver(1 + second, Duration.ofSeconds(1)), 100 + second, 0, nowNanos);
        }

        assertThat(second).isBetween(3 * transferSeconds, 3 * transferSeconds + 10);
    }

    private static LocalBuilds.BlockedCutOver createBlockedCutOver(long logIndex, Duration remainingTime) {
        ShadowProgress progress = new ShadowProgress(ShadowProgress.Phase.BACKFILL, 0, 0, 0, null, 0, null);
        return new LocalBuilds.BlockedCutOver(logIndex, new BuildReport(1, progress, remainingTime));
    }
}
