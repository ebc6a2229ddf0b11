package io.quorate.node.migration;

import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.CutOverDecider;
import io.quorate.migration.cutover.Decision;
import io.quorate.migration.cutover.VoterState;
import io.quorate.migration.shadow.Conflict;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.SqlEngine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances one attempt of one migration on the primary of one epoch: starts it, rolls it back on a conflict, and cuts
 * it over. It has at most one operation in flight. Only the migration thread calls {@link #advanceMigration}.
 */
final class MigrationDriver {
    static final int MAX_LISTED_CONFLICTS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(MigrationDriver.class);
    private static final Duration CONFLICT_CHECK_INTERVAL = Duration.ofMillis(250);
    // Bounds the share of time for which failed cut-over attempts hold the table's writes.
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** What the drivers of one node share. {@code stepRequester} schedules the next {@link #advanceMigration}. */
    record Services(
            Replica replica,
            MigrationPlanner planner,
            EntryCommitter committer,
            ReportExchange reports,
            LocalBuilds builds,
            Supplier<SqlEngine> engine,
            Runnable stepRequester) {}

    private final Services services;
    private final long epoch;
    private final CutOverDecider decider;
    private long nextConflictCheckNanos = System.nanoTime();
    private volatile long nextOperationNanos = System.nanoTime();
    private volatile boolean operationInFlight;
    private volatile List<Conflict> conflicts = List.of();
    private volatile @Nullable String waitReason;
    private volatile @Nullable PacedNumbering numbering;

    MigrationDriver(Services services, long epoch, LongSupplier roundNumbers) {
        this.services = services;
        this.epoch = epoch;
        this.decider = new CutOverDecider(services.replica().getNodeId().name(), roundNumbers);
    }

    /** Returns the conflicts that held on the primary's data at the last check. */
    List<Conflict> getConflicts() {
        return conflicts;
    }

    @Nullable
    String getWaitReason() {
        return waitReason;
    }

    /** Returns the progress of numbering the rows, if the migration needs that before it starts. */
    Optional<String> describeNumbering() {
        return Optional.ofNullable(numbering).map(PacedNumbering::describeProgress);
    }

    /** {@code migration} must be first in its table's queue. */
    void advanceMigration(Migration migration) {
        if (operationInFlight || System.nanoTime() - nextOperationNanos < 0) {
            return;
        }
        if (!(migration.stage() instanceof Stage.Running running)) {
            advanceQueued(migration);
        } else if (mayChangeLaterWrites(migration.spec(), running.plan())) {
            trackOperation(rollBack(
                    migration,
                    ErrorCode.NOT_SUPPORTED,
                    "release 0.1.0 started this revert, which could round later writes; upgrade every node, then run 'quorate migration retry "
                            + migration.getId() + "'"));
        } else if (running.plan().getMethod() != MigrationPlan.Method.METADATA) {
            advanceBuild(migration, running);
        } else if (migration.controls().allowsCutOver()) {
            trackOperation(cutOver(migration, running, List.of()));
        }
    }

    private static boolean mayChangeLaterWrites(MigrationSpec spec, MigrationPlan plan) {
        return spec.revertedId() != null
                && plan.getMethod() == MigrationPlan.Method.REWRITE
                && !plan.hasRule(MigrationPlan.Rule.EXACT_VALUES);
    }

    private void advanceQueued(Migration migration) {
        PacedNumbering current = numbering;
        if (current == null || current.isComplete()) {
            trackOperation(startMigration(migration));
        } else if (!migration.controls().paused()) {
            trackOperation(current.numberBatch(migration.controls().maxRowsPerSecond()));
        }
    }

    private CompletableFuture<?> startMigration(Migration migration) {
        try {
            MigrationPlan plan = services.planner().planStart(migration.spec(), Instant.now());
            return plan.usesRowNumbers() && numbering == null
                    ? startNumbering(migration, plan)
                    : commitEntry(new MigrationEntry.Start(migration.getId(), plan));
        } catch (SqlException e) {
            return rollBack(migration, e.getCode(), e.getMessage());
        } catch (RuntimeException e) {
            LOG.error("cannot plan migration {}", migration.getId(), e);
            return rollBack(migration, ErrorCode.INTERNAL_ERROR, "cannot plan the migration: " + e);
        }
    }

    private CompletableFuture<?> startNumbering(Migration migration, MigrationPlan plan) {
        TableDefinition table = plan.source();
        MigrationPlan preparation = services.planner().planNumbering(plan);
        return services.committer()
                .runWithWritesHeld(
                        List.of(table.id()),
                        () -> commitEntry(new MigrationEntry.Prepare(migration.getId(), preparation)))
                .thenRun(() ->
                        numbering = new PacedNumbering(services.engine().get().openRowNumbering(table, epoch)));
    }

    private void advanceBuild(Migration migration, Stage.Running running) {
        long nowNanos = System.nanoTime();
        if (services.reports()
                .findLocalBuild(running.buildId())
                .filter(build -> build.progress().conflictCount() > 0)
                .isEmpty()) {
            conflicts = List.of();
        } else if (nowNanos - nextConflictCheckNanos >= 0) {
            nextConflictCheckNanos = nowNanos + CONFLICT_CHECK_INTERVAL.toNanos();
            trackOperation(checkConflicts(migration, running));
            return;
        }
        if (conflicts.isEmpty()) {
            List<VoterState> voters = services.reports().listVoterStates(running.buildId());
            Duration elapsedTime = migration.getElapsedTime(Instant.now());
            executeDecision(
                    decider.decideNextStep(voters, migration.controls(), elapsedTime, nowNanos), migration, running);
        }
    }

    private void executeDecision(Decision decision, Migration migration, Stage.Running running) {
        switch (decision) {
            case Decision.Wait(String reason) -> waitReason = reason;
            case Decision.Reconfirm(long round) -> {
                services.reports().requestReports(epoch, round);
                // In a group of one, no reply causes the next step.
                services.stepRequester().run();
            }
            case Decision.CutOver(List<String> leftOutNodes) ->
                trackOperation(cutOver(migration, running, leftOutNodes));
            case Decision.Rollback(String reason) ->
                trackOperation(rollBack(migration, ErrorCode.STORAGE_ERROR, reason));
            case Decision.Switchover(String target) -> {
                LOG.info(
                        "migration {}: switching over to {}, because this node is far behind a ready majority",
                        migration.getId(),
                        target);
                trackOperation(services.replica()
                        .requestSwitchover(epoch, new NodeId(target))
                        .thenRun(this::delayNextOperation));
            }
        }
    }

    private CompletableFuture<?> checkConflicts(Migration migration, Stage.Running running) {
        boolean waitOnConflict = migration.spec().waitOnConflict();
        return services.builds()
                .findConflicts(running, waitOnConflict ? MAX_LISTED_CONFLICTS : 1)
                .thenCompose(found -> {
                    if (!found.isEmpty() && !waitOnConflict) {
                        return rollBack(migration, found.getFirst().code(), describeConflict(found.getFirst()));
                    }
                    conflicts = found;
                    return CompletableFuture.completedFuture(null);
                });
    }

    static String describeConflict(Conflict conflict) {
        return "%s (row with primary key %s)".formatted(conflict.message(), conflict.row());
    }

    /**
     * No write to the table is appended between the readiness check and the entry, so the shadow table that was exact
     * and free of conflicts at the check still is at the entry, on every node.
     */
    private CompletableFuture<?> cutOver(Migration migration, Stage.Running running, List<String> leftOutNodes) {
        byte[] payload =
                new MigrationEntry.CutOver(migration.getId(), running.buildId(), Instant.now(), leftOutNodes).encode();
        EntryCommitter committer = services.committer();
        long startNanos = System.nanoTime();
        return committer
                .runWithWritesHeld(
                        List.of(migration.spec().tableId()),
                        () -> services.builds().confirmReady(running).thenCompose(ready -> {
                            if (!ready) {
                                throw new SqlException(
                                        ErrorCode.QUERY_INTERRUPTED,
                                        "cut-over of " + migration.getId()
                                                + " abandoned: the primary is no longer ready");
                            }
                            return committer.commitPayload(epoch, payload);
                        }))
                .thenRun(() -> LOG.info(
                        "migration {} cut over: write_hold_micros={}, left_out={}",
                        migration.getId(),
                        (System.nanoTime() - startNanos) / 1000,
                        leftOutNodes));
    }

    private CompletableFuture<@Nullable Void> rollBack(Migration migration, ErrorCode code, String reason) {
        return commitEntry(
                new MigrationEntry.Rollback(migration.getId(), migration.attempt(), Instant.now(), code, reason));
    }

    private CompletableFuture<@Nullable Void> commitEntry(MigrationEntry entry) {
        return services.committer().commitPayload(epoch, entry.encode());
    }

    private void trackOperation(CompletableFuture<?> operation) {
        operationInFlight = true;
        var _ = operation.whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.info("a migration step failed and will be reconsidered: {}", failure.getMessage());
                delayNextOperation();
            }
            operationInFlight = false;
            services.stepRequester().run();
        });
    }

    private void delayNextOperation() {
        nextOperationNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }
}
