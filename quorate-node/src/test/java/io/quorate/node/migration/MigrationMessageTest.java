package io.quorate.node.migration;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrationMessageTest {

    @ParameterizedTest
    @CsvSource({"10,BACKFILL,true", "10,FAILED,false", "10,READY,false", "20,BACKFILL,false", "40,BACKFILL,false"})
    void countsOnlyAWorkingBuildOfAnEndedMigrationAsCatchingUp(long buildId, Phase phase, boolean expected) {
        assertThat(createReport(buildId, phase).isCatchingUpWith(createReport(20, Phase.READY)))
                .isEqualTo(expected);
    }

    private static MigrationMessage.Report createReport(long buildId, Phase phase) {
        BuildReport build = new BuildReport(buildId, new ShadowProgress(phase, 0, 0, 0, null, 0, null), null);
        return new MigrationMessage.Report(1, 1, 0, buildId + 5, Duration.ZERO, 0, List.of(build));
    }

    @ParameterizedTest
    @CsvSource({"V3,BACKFILL", "V4,SUSPENDED"})
    void reportsSuspendedBuildOnlyFromGroupVersion4(GroupVersion version, Phase expected) {
        BuildReport build = createReport(10, Phase.SUSPENDED).builds().getFirst();

        assertThat(build.adaptToVersion(version).progress().phase()).isEqualTo(expected);
    }

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("migration message", () -> MigrationMessage.decode(new byte[] {NEWER_VERSION}));
    }
}
