package io.quorate.migration;

import java.time.Duration;
import java.time.Instant;

/**
 * The replicated state of one migration.
 *
 * @param attempt 1 at the submission, and one more after each retry
 * @param attemptIndex the index of the entry that submitted or last retried it
 */
public record Migration(
        MigrationSpec spec, int attempt, long attemptIndex, Instant submittedAt, Controls controls, Stage stage) {
    public String getId() {
        return spec.id();
    }

    public boolean isFinished() {
        return stage instanceof Stage.Finished;
    }

    /** Returns the time from the submission until the end, or until {@code now} if it is unfinished. */
    public Duration getElapsedTime(Instant now) {
        Duration elapsed =
                Duration.between(submittedAt, stage instanceof Stage.Finished finished ? finished.time() : now);
        // After a failover, the two instants come from different clocks.
        return elapsed.isNegative() ? Duration.ZERO : elapsed;
    }

    Migration withStage(Stage newStage) {
        return new Migration(spec, attempt, attemptIndex, submittedAt, controls, newStage);
    }

    Migration withControls(Controls newControls) {
        return new Migration(spec, attempt, attemptIndex, submittedAt, newControls, stage);
    }
}
