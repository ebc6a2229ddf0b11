package io.quorate.node.migration;

import io.quorate.migration.MigrationPlan;
import io.quorate.sql.CommitService;
import io.quorate.sql.SqlEngine;
import io.quorate.sql.TableHold;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits DDL and migration entries. No method blocks, and futures fail with {@code SqlException}. Thread-safe. */
final class EntryCommitter {
    private final CommitService commitService;
    private final Supplier<SqlEngine> engine;

    EntryCommitter(CommitService commitService, Supplier<SqlEngine> engine) {
        this.commitService = commitService;
        this.engine = engine;
    }

    /** Completes once the entry is committed and applied on this node. */
    CompletableFuture<@Nullable Void> commitPayload(long epoch, byte[] payload) {
        return CommitService.adaptCallback(callback -> commitService.submit(epoch, payload, callback));
    }

    /** Completes once a majority has confirmed that this node is still the primary of {@code epoch}. */
    CompletableFuture<@Nullable Void> confirmPrimary(long epoch) {
        return CommitService.adaptCallback(callback -> commitService.confirmRead(epoch, callback));
    }

    /** Holds new writes to the tables, runs {@code action} once their pending writes are applied, and releases them. */
    CompletableFuture<@Nullable Void> runWithWritesHeld(
            List<Long> tableIds, Supplier<CompletableFuture<@Nullable Void>> action) {
        return runWhenDrained(
                tableIds.stream()
                        .map(tableId -> engine.get().holdWrites(tableId))
                        .toList(),
                action);
    }

    /** Like {@link #runWithWritesHeld}, but lets open transactions continue if their rows stay valid under {@code plan}. */
    CompletableFuture<@Nullable Void> runCutOver(
            MigrationPlan plan, Supplier<CompletableFuture<@Nullable Void>> action) {
        long tableId = plan.source().id();
        return plan.getMethod() == MigrationPlan.Method.METADATA
                        && !plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT)
                ? runWhenDrained(List.of(engine.get().holdCommits(tableId)), action)
                : runWithWritesHeld(List.of(tableId), action);
    }

    private static CompletableFuture<@Nullable Void> runWhenDrained(
            List<TableHold> holds, Supplier<CompletableFuture<@Nullable Void>> action) {
        return CompletableFuture.allOf(holds.stream().map(TableHold::getDrained).toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> action.get())
                .whenComplete((_, _) -> holds.forEach(TableHold::close));
    }
}
