package io.quorate.node.migration;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.MigrationController;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.shadow.Conflict;
import io.quorate.node.migration.ForeignKeyValidation.State;
import io.quorate.store.ReadView;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the batches of a {@link ForeignKeyValidation} on the primary, under the controls of its migration and the node's {@link Pacer}. Thread-safe. */
final class PacedValidation {
    private static final Logger LOG = LoggerFactory.getLogger(PacedValidation.class);

    private static final Duration BATCH_DURATION = Duration.ofMillis(20);
    private static final Duration IDLE_DELAY = Duration.ofMillis(20);
    private static final Duration BLOCKED_DELAY = Duration.ofMillis(250);
    private static final int LIMITED_BATCHES_PER_SECOND = 20;

    /** Bounds the time for which the last batch extends the cut-over's hold. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(100);

    /** Bounds the work that a new primary repeats. */
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

    /** The log entries that make a checkpoint worthwhile after the scan. A checkpoint is itself an entry. */
    private static final int ENTRIES_PER_CHECKPOINT = 1000;

    /** A batch reads table files, and so blocks its thread. */
    private static final Executor NEW_THREAD =
            task -> Thread.ofPlatform().daemon().name("foreign-key-validation").start(task);

    private final MigrationDriver.Services services;
    private final Function<MigrationEntry, CompletableFuture<?>> committer;
    private final Migration migration;
    private final int keyCount;

    // Guarded by this object's monitor.
    private final ForeignKeyValidation validation;
    private Deadline nextCheckpoint = Deadline.after(CHECKPOINT_INTERVAL);
    private long checkpointIndex;
    private long checkpointEntryCount;

    private volatile State state = State.UNREADABLE;
    private volatile boolean isScanComplete;
    private volatile boolean hasCaughtUp;
    private volatile long scannedEntryCount;
    private volatile List<Conflict> orphans = List.of();

    /** Only the migration thread uses it. */
    private CompletableFuture<?> runningBatch = Futures.COMPLETED;

    private PacedValidation(
            MigrationDriver.Services services,
            Migration migration,
            Stage.Running build,
            Function<MigrationEntry, CompletableFuture<?>> committer) {
        this.services = services;
        this.migration = migration;
        this.committer = committer;
        keyCount = migration.spec().listValidatedKeys(build.plan()).size();
        validation = new ForeignKeyValidation(
                migration.spec(),
                build,
                services.replica()::createCommittedReader,
                services.migrations().findNumberingKey(migration.getId()));
    }

    /** Returns null unless {@code migration} is running and has a key to validate. */
    static @Nullable PacedValidation createIfNeeded(
            MigrationDriver.Services services,
            Migration migration,
            Function<MigrationEntry, CompletableFuture<?>> committer) {
        return migration.stage() instanceof Stage.Running build && migration.validatesForeignKeys()
                ? new PacedValidation(services, migration, build, committer)
                : null;
    }

    /** Starts the next batch, if the last one and its delay have ended. Call it on the migration thread. */
    void advanceValidation(Controls controls) {
        if (!runningBatch.isDone() || controls.paused()) {
            return;
        }
        runningBatch = Futures.COMPLETED
                .thenComposeAsync(_ -> runBatch(controls.maxRowsPerSecond()), NEW_THREAD)
                .exceptionallyCompose(failure -> {
                    LOG.warn(
                            "migration {}: a batch of its foreign key validation failed and will be repeated",
                            migration.getId(),
                            failure);
                    return createDelay(CHECKPOINT_INTERVAL);
                });
        var _ = runningBatch.thenRun(services.stepRequester());
    }

    /** Returns a future that completes when the next batch may start. */
    private synchronized CompletableFuture<Boolean> runBatch(long maxRowsPerSecond) {
        long startNanos = System.nanoTime();
        long previousCount = scannedEntryCount;
        long maxEntryCount =
                maxRowsPerSecond == 0 ? Long.MAX_VALUE : Math.max(1, maxRowsPerSecond / LIMITED_BATCHES_PER_SECOND);
        try (ReadView view = services.store().openReadView()) {
            recordState(validation.runBatch(view, maxEntryCount, Deadline.after(BATCH_DURATION)));
            writeCheckpointIfDue(view.getAppliedIndex());
        } catch (SqlException e) {
            return rollBack(e.getCode(), String.valueOf(e.getMessage()));
        }
        if (state == State.BLOCKED) {
            return migration.spec().waitOnConflict()
                    ? createDelay(BLOCKED_DELAY)
                    : rollBack(orphans.getFirst().code(), MigrationController.describeConflict(orphans.getFirst()));
        }
        if (state != State.INCOMPLETE) {
            return createDelay(IDLE_DELAY);
        }
        return createDelay(chargeBatch(
                services.builds().getPacer(),
                scannedEntryCount - previousCount,
                maxRowsPerSecond,
                startNanos,
                System.nanoTime()));
    }

    /** Returns the delay after a batch that has scanned {@code entryCount} entries. Its time includes the waits for the disk. */
    static Duration chargeBatch(Pacer pacer, long entryCount, long maxRowsPerSecond, long startNanos, long endNanos) {
        if (entryCount <= 0) {
            // The log must be read at its own rate.
            return Duration.ofMillis(1);
        }
        long batchNanos = endNanos - startNanos;
        long limitedNanos =
                maxRowsPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(entryCount) / maxRowsPerSecond - batchNanos;
        return Duration.ofNanos(Math.max(pacer.chargeWork(batchNanos, endNanos), limitedNanos));
    }

    private void recordState(State result) {
        orphans = validation.listOrphans();
        scannedEntryCount = validation.getScannedEntryCount();
        isScanComplete = validation.isScanComplete();
        hasCaughtUp = result == State.VALID
                || result == State.AWAITING_LOG
                || (hasCaughtUp && isScanComplete && result != State.BLOCKED);
        state = result;
    }

    private CompletableFuture<Boolean> rollBack(ErrorCode code, String reason) {
        return committer
                .apply(new MigrationEntry.Rollback(migration.getId(), migration.attempt(), Instant.now(), code, reason))
                .handle((_, _) -> true)
                .thenCompose(_ -> createDelay(BLOCKED_DELAY));
    }

    private void writeCheckpointIfDue(long appliedIndex) {
        byte[] checkpoint = nextCheckpoint.isExpired() ? validation.encodeCheckpoint() : null;
        if (checkpoint == null) {
            return;
        }
        nextCheckpoint = Deadline.after(CHECKPOINT_INTERVAL);
        if (scannedEntryCount != checkpointEntryCount || appliedIndex - checkpointIndex >= ENTRIES_PER_CHECKPOINT) {
            checkpointEntryCount = scannedEntryCount;
            checkpointIndex = appliedIndex;
            var _ = committer.apply(
                    new MigrationEntry.NumberingCheckpoint(migration.getId(), migration.attempt(), checkpoint));
        }
    }

    private static CompletableFuture<Boolean> createDelay(Duration delay) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Completes with whether the keys hold at the applied index. The caller holds the writes to the child and its parents. */
    CompletableFuture<Boolean> confirmValid() {
        return CompletableFuture.supplyAsync(this::checkRemainingChanges, NEW_THREAD);
    }

    private synchronized boolean checkRemainingChanges() {
        Deadline deadline = Deadline.after(CONFIRMATION_TIMEOUT);
        try (ReadView view = services.store().openReadView()) {
            // An entry can be applied before this node's own disk has it.
            return deadline.waitUntil(
                            () -> {
                                recordState(validation.runBatch(view, 0, deadline));
                                return (state != State.INCOMPLETE && state != State.AWAITING_LOG) || !isScanComplete;
                            },
                            Duration.ofMillis(1))
                    && state == State.VALID;
        }
    }

    /** Returns the orphans that block the migration. */
    List<Conflict> listOrphans() {
        return migration.spec().waitOnConflict() ? orphans : List.of();
    }

    /** Returns the number of the table's rows, once the scan is complete and if they have not changed meanwhile. */
    long countRows() {
        return scannedEntryCount / keyCount;
    }

    /** Returns nothing if the cut-over may be attempted. */
    Optional<String> findWaitReason() {
        return hasCaughtUp
                ? Optional.empty()
                : Optional.of(
                        scannedEntryCount == 0 && state == State.UNREADABLE
                                ? "the foreign keys are validated once the primary's build is ready"
                                : "validating the foreign keys: scanned_entries=" + scannedEntryCount);
    }
}
