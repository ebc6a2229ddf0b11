package io.quorate.node.migration;

import io.quorate.cluster.Deadline;
import io.quorate.migration.Controls;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.sql.runtime.ExecutionControl;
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

    private final Supplier<Migrations> migrations;
    private final MigrationPlanner planner;
    private final EntryCommitter committer;

    MigrationSubmitter(Supplier<Migrations> migrations, MigrationPlanner planner, EntryCommitter committer) {
        this.migrations = migrations;
        this.planner = planner;
        this.committer = committer;
    }

    /**
     * Completes once the submission is applied. A migration that need not queue is planned first, on the calling
     * thread, so that an invalid change throws {@code SqlException} and leaves no record.
     */
    CompletableFuture<@Nullable Void> submitMigration(long epoch, MigrationSpec spec, Controls controls) {
        return submitMigration(epoch, spec, controls, UnaryOperator.identity());
    }

    /** {@code fence} wraps the entry; see {@link RolloutFences#runFenced}. */
    CompletableFuture<@Nullable Void> submitMigration(
            long epoch, MigrationSpec spec, Controls controls, UnaryOperator<MigrationEntry> fence) {
        planner.checkDatabase(spec.database(), spec);
        Deadline.after(SPACE_TIMEOUT)
                .waitUntil(() -> isTableMigrating(spec) || !planner.isAwaitingSpace(spec), SPACE_POLL_INTERVAL);
        Instant now = Instant.now();
        boolean mustQueue = isTableMigrating(spec);
        MigrationPlan plan = mustQueue ? null : planner.planStart(spec, now);
        // Without a plan the migration stays queued until its driver starts it.
        MigrationEntry.Submit entry =
                new MigrationEntry.Submit(spec, controls, now, plan == null || plan.usesRowNumbers() ? null : plan);
        byte[] payload = fence.apply(entry).encode();
        if (plan == null || !entry.includesCutOver()) {
            return committer.commitPayload(epoch, payload);
        }
        // A table lock can delay the hold without limit. The migration then waits in the queue, where it can be
        // cancelled.
        byte[] queuedPayload = fence.apply(new MigrationEntry.Submit(spec, controls, now, null))
                .encode();
        CompletableFuture<Boolean> isHeld = new CompletableFuture<>();
        return committer
                .runCutOver(
                        plan,
                        drained -> new HoldLimit()
                                .limitWait(drained.thenApply(_ -> true))
                                .thenCompose(held -> {
                                    isHeld.complete(held);
                                    return held ? committer.commitPayload(epoch, payload) : ExecutionControl.COMPLETED;
                                }))
                .thenCompose(_ ->
                        isHeld.join() ? ExecutionControl.COMPLETED : committer.commitPayload(epoch, queuedPayload));
    }

    private boolean isTableMigrating(MigrationSpec spec) {
        return migrations.get().findQueueHead(spec.tableId()).isPresent();
    }
}
