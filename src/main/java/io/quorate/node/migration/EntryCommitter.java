package io.quorate.node.migration;

import io.quorate.sql.CommitService;
import io.quorate.sql.TableHold;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits DDL and migration entries. No method blocks, and futures fail with {@code SqlException}. Thread-safe. */
final class EntryCommitter {
    private final CommitService commitService;
    private final LongFunction<TableHold> writeGate;

    EntryCommitter(CommitService commitService, LongFunction<TableHold> writeGate) {
        this.commitService = commitService;
        this.writeGate = writeGate;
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
        List<TableHold> holds = tableIds.stream().map(writeGate::apply).toList();
        return CompletableFuture.allOf(holds.stream().map(TableHold::getDrained).toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> action.get())
                .whenComplete((_, _) -> holds.forEach(TableHold::close));
    }
}
