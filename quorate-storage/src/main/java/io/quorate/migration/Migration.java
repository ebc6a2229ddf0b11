package io.quorate.migration;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The replicated state of one migration.
 *
 * @param attempt 1 at the submission, and one more after each retry
 * @param attemptIndex the index of the entry that submitted or last retried it
 * @param wasPostponed whether it was submitted with a postponed cut-over. For a submission at group version 1, only
 *     a control at version 3 or later sets it
 * @param attachedIds the ids of the routed statements that have attached to it
 */
public record Migration(
        MigrationSpec spec,
        int attempt,
        long attemptIndex,
        Instant submittedAt,
        Controls controls,
        Stage stage,
        boolean wasPostponed,
        List<String> attachedIds) {
    private static final int MAX_SUMMARY_STATEMENT_LENGTH = 2048;

    public String getId() {
        return spec.id();
    }

    public boolean isFinished() {
        return stage instanceof Stage.Finished;
    }

    /** Returns the plan of a running or completed migration. */
    public Optional<MigrationPlan> findPlan() {
        return switch (stage) {
            case Stage.Running running -> Optional.of(running.plan());
            case Stage.Completed completed -> Optional.of(completed.build().plan());
            case Stage.Queued _, Stage.RolledBack _ -> Optional.empty();
        };
    }

    /** Returns the time from the submission until the end, or until {@code now} if it is unfinished. */
    public Duration getElapsedTime(Instant now) {
        Duration elapsed =
                Duration.between(submittedAt, stage instanceof Stage.Finished finished ? finished.time() : now);
        // After a failover, the two instants come from different clocks.
        return elapsed.isNegative() ? Duration.ZERO : elapsed;
    }

    /** Returns a finished migration without its plan, and with only the start of a long statement. */
    public Migration summarize() {
        String statement = spec.statement();
        MigrationSpec shortSpec = statement.codePointCount(0, statement.length()) <= MAX_SUMMARY_STATEMENT_LENGTH
                ? spec
                : spec.withStatement(
                        statement.substring(0, statement.offsetByCodePoints(0, MAX_SUMMARY_STATEMENT_LENGTH)) + "...");
        Stage shortStage = stage instanceof Stage.Completed completed ? completed.omitPlan() : stage;
        return new Migration(
                shortSpec, attempt, attemptIndex, submittedAt, controls, shortStage, wasPostponed, attachedIds);
    }

    /** Returns whether a summary of this migration may lack a part of the statement. */
    public boolean hasLongStatement() {
        return spec.statement().length() > MAX_SUMMARY_STATEMENT_LENGTH;
    }

    Migration withStage(Stage newStage) {
        return new Migration(spec, attempt, attemptIndex, submittedAt, controls, newStage, wasPostponed, attachedIds);
    }

    Migration withControls(Controls newControls) {
        return new Migration(spec, attempt, attemptIndex, submittedAt, newControls, stage, wasPostponed, attachedIds);
    }

    /** Only a submission postpones the cut-over, so {@code controls} imply {@code wasPostponed} until it is allowed. */
    Migration withRecordedPostponement() {
        boolean postponed = wasPostponed || controls.postponeCutOver();
        return new Migration(spec, attempt, attemptIndex, submittedAt, controls, stage, postponed, attachedIds);
    }

    Migration withAttachedId(String id) {
        List<String> ids =
                Stream.concat(attachedIds.stream(), Stream.of(id)).distinct().toList();
        return new Migration(spec, attempt, attemptIndex, submittedAt, controls, stage, wasPostponed, ids);
    }

    Migration createNextAttempt(long index, Instant time, DataLossPolicy policy) {
        Controls resumed = controls.applyAction(Controls.Action.RESUME, 0);
        return new Migration(
                spec.withDataLossPolicy(policy),
                attempt + 1,
                index,
                time,
                resumed,
                new Stage.Queued(),
                wasPostponed,
                attachedIds);
    }

    /** Returns whether the migration is running, and must validate foreign keys before its cut-over. */
    public boolean validatesForeignKeys() {
        return stage instanceof Stage.Running running
                && !spec.listValidatedKeys(running.plan()).isEmpty();
    }
}
