package io.quorate.node.migration;

import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Stage;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes an instant change that could not overtake at its submission, once it is next behind a running build
 * (journal/overtaking.md). Only the migration thread calls {@link #advanceQueue}.
 */
final class QueuedOvertaker {
    private static final Logger LOG = LoggerFactory.getLogger(QueuedOvertaker.class);

    private final MigrationDriver.Services services;
    private final long epoch;
    private final HoldLimit holdLimit = new HoldLimit();
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);

    /** The first two migrations of the queue, if the second cannot overtake the first. */
    private @Nullable List<Migration> refusedPair;

    QueuedOvertaker(MigrationDriver.Services services, long epoch) {
        this.services = services;
        this.epoch = epoch;
    }

    void handleStepDown() {
        holdLimit.cancelWaits();
    }

    /** {@code queue} has the unfinished migrations of one table. */
    void advanceQueue(List<Migration> queue) {
        if (queue.size() < 2
                || !attempt.isDone()
                || !(queue.getFirst().stage() instanceof Stage.Running)
                || queue.subList(0, 2).equals(refusedPair)) {
            return;
        }
        Migration next = queue.get(1);
        MigrationEntry entry = services.planner()
                .findOvertaking(queue.getFirst(), next.spec(), next.controls(), Instant.now())
                .orElse(null);
        if (entry == null) {
            refusedPair = queue.subList(0, 2);
            return;
        }
        attempt = commitOvertaking(next, entry).whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.info("migration {} did not overtake and will try again: {}", next.getId(), failure.getMessage());
            }
        });
    }

    private CompletableFuture<?> commitOvertaking(Migration migration, MigrationEntry entry) {
        MigrationPlan plan = entry.findPlan().orElseThrow();
        EntryCommitter committer = services.committer();
        return holdLimit
                .prepareHold(() -> committer.awaitCommits(plan.source().id()))
                .thenAccept(mayHold -> MigrationDriver.checkAttempt(mayHold, migration))
                .thenCompose(_ -> committer.runCutOver(
                        plan,
                        drained -> holdLimit
                                .limitWait(drained.thenApply(
                                        _ -> !services.planner().involvesOtherTables(migration.spec(), plan)))
                                .thenCompose(isHeld -> {
                                    MigrationDriver.checkAttempt(isHeld, migration);
                                    return committer.commitPayload(epoch, entry.encode());
                                })));
    }
}
