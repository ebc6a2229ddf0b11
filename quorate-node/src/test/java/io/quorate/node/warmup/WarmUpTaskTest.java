package io.quorate.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTaskTest {
    private Duration elapsed = Duration.ZERO;

    @ParameterizedTest
    @CsvSource({"0, 0", "20, 25", "3600, 80"})
    void waitsForTheEndOfAMigrationUpToALimit(long migrationSeconds, long expectedSeconds) throws InterruptedException {
        boolean hasWaited = WarmUpTask.waitForMigration(
                () -> elapsed.toSeconds() < migrationSeconds, duration -> elapsed = elapsed.plus(duration));

        assertThat(elapsed).hasSeconds(expectedSeconds);
        assertThat(hasWaited).isEqualTo(migrationSeconds > 0);
    }

    @Test
    void waitsUntilTheGroupHasMoreThanOccasionalWrites() throws InterruptedException {
        // One entry a second for an hour, and then 20.
        WarmUpTask.waitForWrites(
                () -> elapsed.toSeconds() + 19 * Math.max(0, elapsed.toSeconds() - 3600),
                duration -> elapsed = elapsed.plus(duration));

        assertThat(elapsed).hasSeconds(3605);
    }
}
