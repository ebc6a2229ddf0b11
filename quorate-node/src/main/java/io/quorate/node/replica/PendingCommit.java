package io.quorate.node.replica;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.CheckEntry;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An entry that this node appended as primary, and whose outcome a client awaits. Thread-safe. */
final class PendingCommit {
    private final long index;
    private final long appendNanos;

    /** Null unless the entry holds row changes. */
    private final @Nullable List<TableHeader> writtenTables;
    private final boolean isViewMarker;
    private final LongConsumer latencyRecorder;
    private final CompletableFuture<@Nullable SqlException> outcome = new CompletableFuture<>();
    private CommitService.@Nullable Callback callback;
    private volatile boolean answered;

    PendingCommit(
            long index,
            long appendNanos,
            byte[] payload,
            CommitService.Callback callback,
            LongConsumer latencyRecorder) {
        this.index = index;
        this.appendNanos = appendNanos;
        writtenTables = TableHeader.findHeaders(payload);
        isViewMarker = writtenTables == null && CheckEntry.isViewMarker(payload);
        this.callback = callback;
        this.latencyRecorder = latencyRecorder;
    }

    long getIndex() {
        return index;
    }

    CompletableFuture<@Nullable SqlException> getOutcome() {
        return outcome;
    }

    /** See {@link CheckEntry#isViewMarker}. */
    boolean isViewMarker() {
        return isViewMarker;
    }

    boolean isAnswered() {
        return answered;
    }

    /** Returns whether apply accepts the entry under {@code catalog}, and leaves that unchanged. */
    boolean isCertainToApply(Catalog catalog) {
        if (writtenTables == null) {
            return false;
        }
        for (TableHeader table : writtenTables) {
            if (!table.isCurrent(catalog)) {
                return false;
            }
        }
        return true;
    }

    synchronized void acknowledgeEarly() {
        if (callback != null && !answered) {
            recordAnswer();
            callback.acknowledgeEarly();
        }
    }

    /** Only the first call has an effect. */
    void complete(@Nullable SqlException error) {
        CommitService.Callback receiver;
        synchronized (this) {
            receiver = callback;
            callback = null;
            if (!answered && error == null) {
                recordAnswer();
            }
        }
        if (receiver != null) {
            outcome.complete(error);
            receiver.complete(error);
        }
    }

    private void recordAnswer() {
        answered = true;
        latencyRecorder.accept(System.nanoTime() - appendNanos);
    }
}
