package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeftOutRecoveryTest {
    @ParameterizedTest
    @CsvSource({"30,1,false", "600,1,true", "600,100,false", ",100,true"})
    void prefersSnapshotOnlyAfterObservingASlowerBuild(
            Long remainingSeconds, long storeGibibytes, boolean expectedSnapshot) {
        ShadowProgress progress = new ShadowProgress(ShadowProgress.Phase.BACKFILL, 0, 0, 0, null, 0, null);
        Duration remainingTime = remainingSeconds == null ? null : Duration.ofSeconds(remainingSeconds);
        LocalBuilds.BlockedCutOver blocked =
                new LocalBuilds.BlockedCutOver(9, new BuildReport(1, progress, remainingTime));
        LeftOutRecovery recovery = new LeftOutRecovery();

        assertThat(recovery.prefersSnapshot(blocked, storeGibibytes << 30, 0)).isFalse();
        assertThat(recovery.prefersSnapshot(blocked, storeGibibytes << 30, LeftOutRecovery.OBSERVATION_TIME.toNanos()))
                .isEqualTo(expectedSnapshot);
    }
}
