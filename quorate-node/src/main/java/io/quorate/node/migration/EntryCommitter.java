package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.migration.MigrationPlan;
import io.quorate.replication.LogEntry;
import io.quorate.schema.TableChange;
import io.quorate.sql.session.SqlEngine;
import io.quorate.transaction.HoldKind;
import io.quorate.transaction.TableHold;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits DDL and migration entries. No method blocks, and futures fail with {@code SqlException}. Thread-safe. */
final class EntryCommitter {
    private static final Executor AFTER_LARGE_COMMIT_TIMEOUT =
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

    /** Leaves room for the envelope of the entry. */
    private static final int MAX_PAYLOAD_BYTES = LogEntry.MAX_PAYLOAD_BYTES - (1 << 20);

    interface HeldAction {
        CompletableFuture<@Nullable Void> runWhileHeld(CompletableFuture<?> drained);
    }

    private final CommitService commitService;
    private final Supplier<SqlEngine> engine;
    private final @Nullable String account;

    EntryCommitter(CommitService commitService, Supplier<SqlEngine> engine) {
        this(commitService, engine, null);
    }

    private EntryCommitter(CommitService commitService, Supplier<SqlEngine> engine, @Nullable String account) {
        this.account = account;
        this.commitService = commitService;
        this.engine = engine;
    }

    /** Returns a committer whose entries record {@code sqlAccount}. */
    EntryCommitter withAccount(String sqlAccount) {
        return new EntryCommitter(commitService, engine, sqlAccount);
    }

    /** Completes once the entry is committed and applied on this node. */
    CompletableFuture<@Nullable Void> commitPayload(long epoch, byte[] payload) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            return CompletableFuture.failedFuture(new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The change is too large for the log: size=%d, limit=%d bytes"
                            .formatted(payload.length, MAX_PAYLOAD_BYTES)));
        }
        return CommitService.adaptCallback(account, callback -> commitService.submit(epoch, payload, callback));
    }

    /** Completes once a majority has confirmed that this node is still the primary of {@code epoch}. */
    CompletableFuture<@Nullable Void> confirmPrimary(long epoch) {
        return CommitService.adaptCallback(callback -> commitService.confirmRead(epoch, callback));
    }

    /** Completes once the commits that a table has in progress are applied or have failed. Delays no write. */
    CompletableFuture<@Nullable Void> awaitCommits(long tableId) {
        return engine.get().awaitCommits(tableId);
    }

    /** See {@link SqlEngine#runWithSchemaLock}. */
    CompletableFuture<@Nullable Void> runWithSchemaLock(Supplier<CompletableFuture<@Nullable Void>> action) {
        return engine.get().runWithSchemaLock(action);
    }

    /** Like {@link #runCutOver} for an {@code action} that no open transaction survives, and that may reset the table's counter. */
    CompletableFuture<@Nullable Void> runWithWritesHeld(long tableId, HeldAction action) {
        return runWithWritesHeld(tableId, true, action);
    }

    CompletableFuture<@Nullable Void> runWithWritesHeld(long tableId, boolean resetsCounter, HeldAction action) {
        return runWhenDrained(
                tableId, () -> engine.get().holdWrites(tableId), RelatedTables.NONE, resetsCounter, action);
    }

    /**
     * Holds the writes to the table of {@code plan}, and lets open transactions continue if their rows stay valid. {@code
     * action} gets a future that completes once the earlier writes are applied. The hold ends with its result.
     */
    CompletableFuture<@Nullable Void> runCutOver(MigrationPlan plan, HeldAction action) {
        return runCutOver(plan, RelatedTables.NONE, action);
    }

    /** Also holds the {@code related} tables. */
    CompletableFuture<@Nullable Void> runCutOver(MigrationPlan plan, RelatedTables related, HeldAction action) {
        long tableId = plan.source().id();
        boolean resetsCounter = plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
        boolean keepsRows = plan.getMethod() == MigrationPlan.Method.METADATA
                && !resetsCounter
                && new TableChange(plan.source(), plan.target())
                        .listAddedForeignKeys()
                        .isEmpty();
        return runWhenDrained(
                tableId,
                () -> keepsRows
                        ? engine.get().holdCommits(tableId)
                        : engine.get().holdWrites(tableId),
                related,
                resetsCounter,
                action);
    }

    /**
     * Like {@link #runCutOver} for a build, but {@code action} gets a future that completes once the earlier writes are
     * submitted. After its success the hold lasts until they have ended, because their pending rows have the old layout.
     */
    CompletableFuture<@Nullable Void> runPipelinedCutOver(MigrationPlan plan, HeldAction action) {
        return runWithHold(
                () -> engine.get().holdWrites(plan.source().id()),
                plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT),
                hold -> action.runWhileHeld(hold.getSubmitted()).thenCompose(_ -> hold.getDrained()));
    }

    private CompletableFuture<@Nullable Void> runWhenDrained(
            long migratedTableId,
            Supplier<TableHold> holdOpener,
            RelatedTables related,
            boolean resetsCounter,
            HeldAction action) {
        return runWithHold(holdOpener, resetsCounter, hold -> {
            List<TableHold> holds = new ArrayList<>();
            related.parentIds()
                    .forEach(tableId ->
                            holds.add(engine.get().holdRelatedTable(tableId, HoldKind.SCHEMA_CHANGE, migratedTableId)));
            related.dependentIds()
                    .forEach(tableId -> holds.add(
                            engine.get().holdRelatedTable(tableId, HoldKind.METADATA_CHANGE, migratedTableId)));
            CompletableFuture<?>[] drains = Stream.concat(Stream.of(hold), holds.stream())
                    .map(TableHold::getDrained)
                    .toArray(CompletableFuture<?>[]::new);
            return action.runWhileHeld(CompletableFuture.allOf(drains))
                    .whenComplete((_, _) -> holds.forEach(TableHold::close));
        });
    }

    /** A large transaction is applied before the hold begins, so that the held writes do not wait for it. */
    private CompletableFuture<@Nullable Void> runWithHold(
            Supplier<TableHold> holdOpener,
            boolean resetsCounter,
            Function<TableHold, CompletableFuture<@Nullable Void>> action) {
        TableHold largeCommits = engine.get().holdLargeCommits();
        return largeCommits
                .getDrained()
                .thenCompose(_ -> {
                    // LOCK TABLES can delay the holds without limit.
                    AFTER_LARGE_COMMIT_TIMEOUT.execute(largeCommits::close);
                    TableHold hold = holdOpener.get();
                    return action.apply(hold).whenComplete((_, failure) -> {
                        if (resetsCounter && failure == null) {
                            hold.discardAutoIncrementCounter();
                        }
                        hold.close();
                    });
                })
                .whenComplete((_, _) -> largeCommits.close());
    }
}
