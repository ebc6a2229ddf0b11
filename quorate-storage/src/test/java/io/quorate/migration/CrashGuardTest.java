package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashGuardTest {
    private static final long LAST_INDEX = 10;

    @TempDir
    Path directory;

    @Test
    void failsBuildsAtTheThirdCrashInARow() throws IOException {
        assertThat(restartAfterCrash(Duration.ZERO).failsBuild(LAST_INDEX)).isFalse();
        assertThat(restartAfterCrash(Duration.ofMinutes(2)).failsBuild(LAST_INDEX))
                .isFalse();

        CrashGuard guard = restartAfterCrash(Duration.ofMinutes(2));

        assertThat(guard.failsBuild(LAST_INDEX)).isTrue();
        assertThat(guard.failsBuild(LAST_INDEX + 1)).isFalse();
    }

    @Test
    void neverFailsBuildsAfterRareCrashes() throws IOException {
        for (int count = 0; count < 5; count++) {
            assertThat(restartAfterCrash(Duration.ofHours(1)).failsBuild(LAST_INDEX))
                    .isFalse();
        }
    }

    @Test
    void ignoresKillsAlsoAfterACrash() throws IOException {
        restartAfterCrash(Duration.ZERO);

        for (int count = 0; count < 5; count++) {
            CrashGuard guard = CrashGuard.open(directory.resolve("marker"), LAST_INDEX);

            assertThat(guard.delaysBuild(LAST_INDEX)).isFalse();
            assertThat(guard.failsBuild(LAST_INDEX)).isFalse();
        }
    }

    private CrashGuard restartAfterCrash(Duration uptime) throws IOException {
        Path marker = Files.createFile(directory.resolve("marker"));
        Files.setLastModifiedTime(marker, FileTime.from(Instant.now().plus(uptime)));
        return CrashGuard.open(marker, LAST_INDEX);
    }
}
