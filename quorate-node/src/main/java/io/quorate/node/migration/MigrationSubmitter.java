package io.quorate.node.migration;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.migration.Controls;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.schema.ForeignKeyMode;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Submits new migrations on the primary. Thread-safe. */
final class MigrationSubmitter {
    /** Limits the wait of a start while {@link MigrationPlanner#isAwaitingSpace} holds. */
    static final Duration SPACE_TIMEOUT = Duration.ofSeconds(20);

    static final Duration SPACE_POLL_INTERVAL = Duration.ofMillis(200);

    /** Every node keeps these statements in its heap. */
    private static final long MAX_UNFINISHED_STATEMENTS_LENGTH =
            Runtime.getRuntime().maxMemory() / 32;

    private final Supplier<Migrations> migrations;
    private final MigrationPlanner planner;
    private final EntryCommitter committer;

    MigrationSubmitter(Supplier<Migrations> migrations, MigrationPlanner planner, EntryCommitter committer) {
        this.migrations = migrations;
        this.planner = planner;
        this.committer = committer;
    }

    /** Returns a submitter whose entries record {@code account}. */
    MigrationSubmitter withAccount(String account) {
        return new MigrationSubmitter(migrations, planner, committer.withAccount(account));
    }

    /**
     * Completes once the submission is applied. A migration is planned or, if it must queue, checked first, on
     * the calling thread, so that an invalid change throws {@code SqlException} and leaves no record. The caller holds the schema
     * lock, unless the change adds no constraint name.
     */
    CompletableFuture<@Nullable Void> submitMigration(long epoch, MigrationSpec spec, Controls controls) {
        Instant now = waitForSpace(spec);
        return commitSubmission(epoch, spec, controls, UnaryOperator.identity(), now, planUnlessQueued(spec, now));
    }

    /** For a caller without the schema lock. {@code fence} wraps the entry; see {@link RolloutFences#runFenced}. */
    CompletableFuture<@Nullable Void> submitMigration(
            long epoch, MigrationSpec spec, Controls controls, UnaryOperator<MigrationEntry> fence) {
        Instant now = waitForSpace(spec);
        MigrationPlan plan = planUnlessQueued(spec, now);
        return plan != null && plan.reservesCheckNames()
                ? committer.runWithSchemaLock(
                        () -> commitSubmission(epoch, spec, controls, fence, now, planUnlessQueued(spec, now)))
                : commitSubmission(epoch, spec, controls, fence, now, plan);
    }

    /** See {@link MigrationPlanner#selectForeignKeyMode}. */
    MigrationSpec selectForeignKeyMode(MigrationSpec spec, ForeignKeyMode mode) {
        return planner.selectForeignKeyMode(spec, mode);
    }

    /** Returns the time at which the wait ended. */
    private Instant waitForSpace(MigrationSpec spec) {
        planner.checkDatabase(spec.database(), spec);
        Deadline.after(SPACE_TIMEOUT)
                .waitUntil(() -> isTableMigrating(spec) || !planner.isAwaitingSpace(spec), SPACE_POLL_INTERVAL);
        return Instant.now();
    }

    /** A concurrent copy of the request may have completed the change, which a second plan would refuse. */
    private @Nullable MigrationPlan planUnlessQueued(MigrationSpec spec, Instant now) {
        if (migrations.get().findById(spec.id()).isPresent()) {
            return null;
        }
        checkStatementLength(spec);
        if (isTableMigrating(spec)) {
            planner.checkQueuedStatement(spec);
            return null;
        }
        return planner.planStart(spec, now);
    }

    private void checkStatementLength(MigrationSpec spec) {
        long length = spec.statement().length()
                + migrations.get().listUnfinished().stream()
                        .mapToLong(migration -> migration.spec().statement().length())
                        .sum();
        if (length > MAX_UNFINISHED_STATEMENTS_LENGTH) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "cannot start migration %s: the statements of the unfinished migrations need too much memory: length=%d, limit=%d; shorten it or wait for another migration"
                            .formatted(spec.id(), length, MAX_UNFINISHED_STATEMENTS_LENGTH));
        }
    }

    private CompletableFuture<@Nullable Void> commitSubmission(
            long epoch,
            MigrationSpec spec,
            Controls controls,
            UnaryOperator<MigrationEntry> fence,
            Instant now,
            @Nullable MigrationPlan plan) {
        // Without a plan the migration stays queued until its driver starts it.
        boolean isQueued = plan == null
                || plan.usesRowNumbers()
                || planner.isAwaitingCatchUp(plan)
                || planner.involvesOtherTables(spec, plan);
        MigrationEntry submission = new MigrationEntry.Submit(spec, controls, now, isQueued ? null : plan);
        MigrationEntry entry =
                plan == null ? planner.findOvertaking(spec, controls, now).orElse(submission) : submission;
        byte[] payload = fence.apply(entry).encode();
        if (!entry.includesCutOver()) {
            return committer.commitPayload(epoch, payload);
        }
        MigrationPlan heldPlan = entry.findPlan().orElseThrow();
        // A table lock can delay the hold without limit. The migration then waits in the queue, where it can be
        // cancelled.
        byte[] queuedPayload = fence.apply(new MigrationEntry.Submit(spec, controls, now, null))
                .encode();
        CompletableFuture<Boolean> isHeld = new CompletableFuture<>();
        return committer
                .runCutOver(
                        heldPlan,
                        drained -> new HoldLimit()
                                .limitWait(drained.thenApply(_ -> !planner.involvesOtherTables(spec, heldPlan)))
                                .thenCompose(held -> {
                                    isHeld.complete(held);
                                    return held ? committer.commitPayload(epoch, payload) : Futures.COMPLETED;
                                }))
                .thenCompose(_ -> isHeld.join() ? Futures.COMPLETED : committer.commitPayload(epoch, queuedPayload));
    }

    private boolean isTableMigrating(MigrationSpec spec) {
        return migrations.get().findQueueHead(spec.tableId()).isPresent();
    }
}
