package io.quorate.node.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.Controls;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Stage;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.cutover.BuildOrder;
import io.quorate.migration.cutover.CutOverGuard;
import io.quorate.migration.cutover.Decision;
import io.quorate.migration.cutover.MigrationController;
import io.quorate.migration.cutover.VoterState;
import io.quorate.migration.shadow.Conflict;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the decisions of a {@link MigrationController}. Only the migration thread calls {@link #advanceMigration}. */
final class MigrationDriver {

    private static final Logger LOG = LoggerFactory.getLogger(MigrationDriver.class);

    /** Bounds the delay of a start for a node that is catching up. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

    /** A primary whose writes take longer to be applied checks its readiness while it holds them. */
    private static final Duration PROMPT_APPLY_TIMEOUT = Duration.ofMillis(100);

    /** What the drivers of one node share. {@code stepRequester} schedules the next {@link #advanceMigration}. */
    record Services(
            Replica replica,
            StoredMigrations migrations,
            MigrationPlanner planner,
            EntryCommitter committer,
            ReportExchange reports,
            LocalBuilds builds,
            Supplier<SqlEngine> engine,
            Runnable stepRequester,
            Store store,
            LongPredicate isRewriteDelayed,
            Supplier<BuildOrder> buildOrder) {}

    private final Services services;
    private final long epoch;
    private final MigrationController controller;
    private final CutOverGuard cutOverGuard;
    private final HoldLimit holdLimit = new HoldLimit();
    private final QueuedOvertaker overtaker;
    private @Nullable Deadline spaceDeadline;
    private @Nullable Deadline catchUpDeadline;
    private @Nullable CompletableFuture<?> runningStep;
    private @Nullable CompletableFuture<List<Conflict>> runningConflictCheck;
    private volatile List<Conflict> conflicts = List.of();
    private volatile @Nullable String waitReason;
    private volatile @Nullable PacedNumbering numbering;
    private volatile @Nullable PacedValidation validation;

    MigrationDriver(Services services, long epoch, LongSupplier roundNumbers, CutOverGuard cutOverGuard) {
        this.cutOverGuard = cutOverGuard;
        this.services = services;
        this.epoch = epoch;
        overtaker = new QueuedOvertaker(services, epoch);
        controller = new MigrationController(
                services.replica().getNodeId().name(), services.buildOrder().get(), roundNumbers, System.nanoTime());
    }

    /** Returns the conflicts that held on the primary's data at the last check. */
    List<Conflict> getConflicts() {
        PacedValidation current = validation;
        return conflicts.isEmpty() && current != null ? current.listOrphans() : conflicts;
    }

    /** Returns the progress of validating the new foreign keys, until that allows the cut-over. */
    Optional<String> describeValidation() {
        return Optional.ofNullable(validation).flatMap(PacedValidation::findWaitReason);
    }

    @Nullable
    String getWaitReason() {
        return waitReason;
    }

    /** Returns the progress of numbering the rows, if the migration needs that before it starts. */
    Optional<String> describeNumbering() {
        return Optional.ofNullable(numbering).map(PacedNumbering::describeProgress);
    }

    boolean isBuildDeferred() {
        // The validation reads the primary's own shadow table.
        return validation == null && controller.isPrimaryBuildDeferred();
    }

    void handleStepDown() {
        holdLimit.cancelWaits();
        overtaker.handleStepDown();
    }

    private void collectEndedStep() {
        if (runningStep == null || !runningStep.isDone()) {
            return;
        }
        boolean succeeded = !runningStep.isCompletedExceptionally();
        if (succeeded && runningConflictCheck != null) {
            controller.onConflictsFound(runningConflictCheck.join());
        }
        controller.onStepEnded(succeeded, System.nanoTime());
        runningStep = null;
        runningConflictCheck = null;
    }

    /** {@code migration} must be first in its table's queue. */
    void advanceMigration(Migration migration) {
        collectEndedStep();
        if (validation == null) {
            validation = PacedValidation.createIfNeeded(services, migration, this::commitEntry);
        }
        Optional.ofNullable(validation).ifPresent(each -> each.advanceValidation(migration.controls()));
        List<VoterState> voters = migration.stage() instanceof Stage.Running running
                ? services.reports().listVoterStates(running.buildId())
                : List.of();
        PacedNumbering current = numbering;
        MigrationController.Observation observation = new MigrationController.Observation(
                migration, voters, current != null && !current.isComplete(), migration.getElapsedTime(Instant.now()));
        controller
                .decideNextStep(observation, System.nanoTime())
                .ifPresent(decision -> executeDecision(decision, migration));
        conflicts = migration.spec().waitOnConflict() ? controller.getConflicts() : List.of();
        overtaker.advanceQueue(
                services.migrations().getMigrations().listQueue(migration.spec().tableId()));
    }

    private void executeDecision(Decision decision, Migration migration) {
        switch (decision) {
            case Decision.Wait(String reason) -> waitReason = reason;
            case Decision.Start() -> trackStep(startMigration(migration));
            case Decision.Requeue() -> {
                LOG.info("migration {}: starting again, because its plan predates group version=3", migration.getId());
                trackStep(commitEntry(
                        new MigrationEntry.Requeue(migration.getId(), ((Stage.Running) migration.stage()).buildId())));
            }
            case Decision.NumberRows(long maxRowsPerSecond) -> trackStep(numberRows(migration, maxRowsPerSecond));
            case Decision.CheckConflicts(int limit) -> {
                runningConflictCheck = services.builds().findConflicts((Stage.Running) migration.stage(), limit);
                trackStep(runningConflictCheck);
            }
            case Decision.Reconfirm(long round) -> {
                services.reports().requestReports(epoch, round);
                trackStep(CompletableFuture.completedFuture(null));
            }
            case Decision.CutOver(List<String> leftOutNodes) -> cutOverOrWait(migration, leftOutNodes);
            case Decision.Rollback(ErrorCode code, String reason) -> trackStep(rollBack(migration, code, reason));
            case Decision.RetryBuilds() ->
                trackStep(commitEntry(new MigrationEntry.Control(migration.getId(), Controls.Action.COMPLETE, 0)));
            case Decision.Switchover(String target) -> {
                LOG.info(
                        "migration {}: switching over to {}, because its build is far ahead of this node's",
                        migration.getId(),
                        target);
                trackStep(services.engine()
                        .get()
                        .runAfterOpenTransactions(
                                SqlEngine.MAX_TRANSACTION_DRAIN,
                                () -> services.replica().requestSwitchover(epoch, new NodeId(target))));
            }
        }
    }

    private void cutOverOrWait(Migration migration, List<String> leftOutNodes) {
        Stage.Running running = (Stage.Running) migration.stage();
        MigrationPlan plan = running.plan();
        // Concurrent submissions, or a key that was added later, escape the check at the start.
        Optional<String> deadlock = services.planner().findCutOverDeadlock(plan, running.buildId());
        if (deadlock.isPresent()) {
            trackStep(rollBack(migration, ErrorCode.LOCK_NOWAIT, deadlock.get()));
            return;
        }
        String reason = plan.getMethod() == MigrationPlan.Method.REWRITE
                        && services.isRewriteDelayed().test(plan.source().id())
                ? "a consistency check, backup or repair is comparing the table again after its previous rewrite"
                : cutOverGuard.findWaitReason(leftOutNodes, services.reports().getServedIndexes());
        Optional<Migration> dependent = services.planner().findDependentMigration(plan);
        dependent.ifPresent(other -> services.engine()
                .get()
                .admitChildMigrations(other.spec().tableId(), plan.source().id()));
        reason = describeValidation()
                .or(() -> dependent.map(
                        other -> "the cut-over changes a foreign key of table %s, and so waits for its migration %s"
                                .formatted(other.spec().table(), other.getId())))
                .orElse(reason);
        if (reason != null) {
            waitReason = reason;
            controller.onStepEnded(false, System.nanoTime());
            return;
        }
        CompletableFuture<?> outcome = cutOver(migration, running, leftOutNodes);
        cutOverGuard.recordStart(leftOutNodes, outcome);
        trackStep(outcome);
    }

    private CompletableFuture<?> startMigration(Migration migration) {
        try {
            waitReason = findStartWaitReason(migration);
            if (waitReason != null || mustWaitForSpace(migration)) {
                return delayStart();
            }
            MigrationPlan plan = services.planner().planStart(migration.spec(), Instant.now());
            if (mustWaitForCatchUp(plan)) {
                waitReason = "a node is catching up with earlier migrations";
                return delayStart();
            }
            return plan.usesRowNumbers() && numbering == null
                    ? startNumbering(migration, plan)
                    : commitStart(migration, plan);
        } catch (SqlException e) {
            return rollBack(migration, e.getCode(), e.getMessage());
        } catch (RuntimeException e) {
            LOG.error("cannot plan migration {}", migration.getId(), e);
            return rollBack(migration, ErrorCode.INTERNAL_ERROR, "cannot plan the migration: " + e);
        }
    }

    /** If a name was taken meanwhile, the repeated plan fails this step, and the next step rolls the migration back. */
    private CompletableFuture<?> commitStart(Migration migration, MigrationPlan plan) {
        MigrationEntry entry = new MigrationEntry.Start(migration.getId(), plan);
        if (!plan.reservesCheckNames()) {
            return commitEntry(entry);
        }
        return services.committer().runWithSchemaLock(() -> {
            services.planner().planChange(migration.spec(), Instant.now());
            return commitEntry(entry);
        });
    }

    private static CompletableFuture<?> delayStart() {
        return new CompletableFuture<Boolean>()
                .completeOnTimeout(true, MigrationSubmitter.SPACE_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    private @Nullable String findStartWaitReason(Migration migration) {
        MigrationPlanner planner = services.planner();
        // The start of a numbering holds writes and aborts transactions.
        return migration.controls().paused()
                        && planner.planChange(migration.spec(), Instant.now()).usesRowNumbers()
                ? "paused"
                : null;
    }

    /** The previous migration of the table may just have dropped a layout. */
    private boolean mustWaitForSpace(Migration migration) {
        if (!services.planner().isAwaitingSpace(migration.spec())) {
            return false;
        }
        if (spaceDeadline == null) {
            spaceDeadline = Deadline.after(MigrationSubmitter.SPACE_TIMEOUT);
        }
        return !spaceDeadline.isExpired();
    }

    private boolean mustWaitForCatchUp(MigrationPlan plan) {
        if (catchUpDeadline == null) {
            catchUpDeadline = Deadline.after(CATCH_UP_TIMEOUT);
        }
        return !catchUpDeadline.isExpired() && services.planner().isAwaitingCatchUp(plan);
    }

    private CompletableFuture<?> startNumbering(Migration migration, MigrationPlan plan) {
        TableDefinition table = plan.source();
        MigrationPlan preparation = services.planner().planNumbering(plan);
        EntryCommitter committer = services.committer();
        return discardStaleCheckpoint(migration, table)
                .thenCompose(_ -> holdLimit.prepareHold(() -> committer.awaitCommits(table.id())))
                .thenAccept(mayHold -> checkAttempt(mayHold, migration))
                .thenCompose(_ -> committer.runWithWritesHeld(
                        table.id(),
                        !RowNumberColumn.isForRowIds(table),
                        drained -> holdLimit
                                .limitWait(drained.thenApply(_ -> true))
                                .thenCompose(isDrained -> {
                                    checkAttempt(isDrained, migration);
                                    return commitEntry(new MigrationEntry.Prepare(migration.getId(), preparation));
                                })))
                .thenRun(() -> numbering = new PacedNumbering(
                        services.engine()
                                .get()
                                .openRowNumbering(
                                        table, epoch, services.migrations().findNumberingKey(migration.getId())),
                        nextKey -> commitNumberingCheckpoint(migration, nextKey)));
    }

    private CompletableFuture<?> numberRows(Migration migration, long maxRowsPerSecond) {
        PacedNumbering current = requireNonNull(numbering);
        SqlException error = current.findPermanentError();
        return error == null
                ? current.numberBatch(maxRowsPerSecond)
                : rollBack(migration, error.getCode(), "cannot number the existing rows: " + error.getMessage());
    }

    /** A checkpoint of an earlier release refers to a row number column that {@code table} replaces. */
    private CompletableFuture<?> discardStaleCheckpoint(Migration migration, TableDefinition table) {
        return services.planner().keepsRowNumbers(table)
                        || services.migrations().findNumberingKey(migration.getId()) == null
                ? CompletableFuture.completedFuture(null)
                : commitNumberingCheckpoint(migration, new byte[0]);
    }

    private CompletableFuture<?> commitNumberingCheckpoint(Migration migration, byte[] nextKey) {
        return commitEntry(new MigrationEntry.NumberingCheckpoint(migration.getId(), migration.attempt(), nextKey));
    }

    private CompletableFuture<?> cutOver(Migration migration, Stage.Running running, List<String> leftOutNodes) {
        return holdLimit
                .prepareHold(() -> probeReadiness(running))
                .thenCompose(mayHold -> {
                    checkAttempt(mayHold, migration);
                    return confirmLastingReadiness(migration, running);
                })
                .thenCompose(staysReady -> commitCutOver(migration, running, leftOutNodes, staysReady));
    }

    /**
     * Completes with whether the cut-over needs no check while it holds the writes. Apply must be prompt for that, because
     * nothing limits the hold once the entry is appended.
     */
    private CompletableFuture<Boolean> confirmLastingReadiness(Migration migration, Stage.Running running) {
        if (!services.builds().isConflictFree(running)
                || services.planner().involvesOtherTables(migration.spec(), running.plan())) {
            return CompletableFuture.completedFuture(false);
        }
        return probeReadiness(running).completeOnTimeout(false, PROMPT_APPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Waits for the same events as a hold, but delays no write. */
    private CompletableFuture<Boolean> probeReadiness(Stage.Running running) {
        return services.committer()
                .awaitCommits(running.plan().source().id())
                .thenCompose(_ -> services.builds().confirmReady(running));
    }

    static void checkAttempt(boolean mayContinue, Migration migration) {
        if (!mayContinue) {
            throw new SqlException(
                    ErrorCode.QUERY_INTERRUPTED,
                    "write hold of " + migration.getId()
                            + " abandoned: the primary is no longer ready, the table is locked, or its writes are delayed");
        }
    }

    /**
     * No write to the table is appended between the readiness check and the entry, so the shadow table that was exact
     * and free of conflicts at the check still is at the entry, on every node. If it {@code staysReady} whatever is
     * written, the entry follows the last write without that check, which saves a commit's round trip.
     */
    private CompletableFuture<?> commitCutOver(
            Migration migration, Stage.Running running, List<String> leftOutNodes, boolean staysReady) {
        byte[] payload = new MigrationEntry.CutOver(
                        migration.getId(), running.buildId(), Instant.now(), leftOutNodes, countCopiedRows(running))
                .encode();
        EntryCommitter committer = services.committer();
        RelatedTables related = services.planner().findRelatedTables(migration.spec(), running.plan());
        boolean isPipelined = staysReady && related.equals(RelatedTables.NONE);
        EntryCommitter.HeldAction action = earlierWrites -> {
            long startNanos = System.nanoTime();
            return holdLimit
                    .limitWait(earlierWrites
                            .thenCompose(_ -> isPipelined
                                    ? CompletableFuture.completedFuture(true)
                                    : services.builds().confirmReady(running))
                            .thenCompose(ready -> ready
                                    ? confirmForeignKeys(migration, running, related)
                                    : CompletableFuture.completedFuture(false)))
                    .thenCompose(ready -> {
                        checkAttempt(ready, migration);
                        return committer.commitPayload(epoch, payload);
                    })
                    .thenRun(() -> LOG.info(
                            "migration {} cut over: write_hold_micros={}, left_out={}, pipelined={}",
                            migration.getId(),
                            (System.nanoTime() - startNanos) / 1000,
                            leftOutNodes,
                            isPipelined));
        };
        return isPipelined
                ? committer.runPipelinedCutOver(running.plan(), action)
                : committer.runCutOver(running.plan(), related, action);
    }

    /** Runs under the holds, which keep the {@code held} tables from being created, replaced or written. */
    private CompletableFuture<Boolean> confirmForeignKeys(
            Migration migration, Stage.Running running, RelatedTables held) {
        boolean holdsAll = services.planner()
                .findRelatedTables(migration.spec(), running.plan())
                .equals(held);
        PacedValidation current = validation;
        return holdsAll && current != null ? current.confirmValid() : CompletableFuture.completedFuture(holdsAll);
    }

    /** The estimate of a ready build is the number of rows that it has scanned. */
    private long countCopiedRows(Stage.Running running) {
        PacedValidation current = validation;
        if (current != null) {
            return current.countRows();
        }
        return services.builds().listReports().stream()
                .filter(report -> report.buildId() == running.buildId())
                .mapToLong(report -> report.progress().estimatedRowCount())
                .sum();
    }

    private CompletableFuture<@Nullable Void> rollBack(Migration migration, ErrorCode code, String reason) {
        return commitEntry(
                new MigrationEntry.Rollback(migration.getId(), migration.attempt(), Instant.now(), code, reason));
    }

    private CompletableFuture<@Nullable Void> commitEntry(MigrationEntry entry) {
        return services.committer().commitPayload(epoch, entry.encode());
    }

    private void trackStep(CompletableFuture<?> step) {
        runningStep = step;
        var _ = step.whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.info("a migration step failed and will be reconsidered: {}", failure.getMessage());
            }
            services.stepRequester().run();
        });
    }
}
