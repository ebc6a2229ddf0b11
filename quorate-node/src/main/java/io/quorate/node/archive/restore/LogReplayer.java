package io.quorate.node.archive.restore;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.importer.ImportPayloads;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.node.account.AccountRegistry;
import io.quorate.node.archive.SettingsRecord;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.ArchivedEntry;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.SegmentCodec;
import io.quorate.node.archive.format.Timeline;
import io.quorate.node.event.EventReplicator;
import io.quorate.node.identity.GroupNameRecord;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.Applier;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies archived entries to a store with the handlers and the builds of a node. The calling thread is the apply thread.
 * Migrations keep their logged controls: pausing one here would make apply reject its cut-over.
 */
final class LogReplayer implements ApplyExecutor, AutoCloseable {
    private static final int PREFETCH_COUNT = 4;
    private static final int BATCH_BYTES = 2 << 20;
    private static final int MAX_BATCH_ENTRY_COUNT = 16_384;
    private static final long TASK_POLL_MILLIS = 10;

    private final Store store;
    private final Applier applier;
    private final LocalBuilds builds;
    private final RestoreProgress progress;
    private final Deadline deadline;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    private long lastEpoch;
    private int batchEntryCount;

    LogReplayer(Store store, RestoreContext context, Path buildDirectory) {
        this.store = store;
        progress = context.progress();
        deadline = context.deadline();
        applier = store.getApplier();
        builds = new LocalBuilds(store, this, new Pacer(), buildDirectory, () -> {});
        StoredMigrations.register(store, builds, _ -> {});
        AccountRegistry.open(store, context.credentials());
        ImportPayloads.registerHandler(store);
        GroupNameRecord.open(store);
        EventReplicator.registerHandler(store, context.group());
        SettingsRecord.open(store);
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(Function<Batch, T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        // As on a node, a task that throws ends apply.
        tasks.add(() -> result.complete(applier.runTask(task)));
        return result;
    }

    /** Returns the epoch of the last replayed entry, or 0. */
    long getLastEpoch() {
        return lastEpoch;
    }

    /** Returns once the store serves exactly the entries of {@code point}. */
    void replayLog(Archive archive, Timeline.Window window, RestorePoint point) {
        progress.startPhase(
                "replay",
                "entries",
                Math.min(point.lastIndex(), window.getLastIndex())
                        - window.base().index());
        Iterator<ObjectName.Segment> names = window.segments().iterator();
        Queue<CompletableFuture<Iterator<ArchivedEntry>>> downloads = new ArrayDeque<>();
        boolean isReached = false;
        while (!isReached && (names.hasNext() || !downloads.isEmpty())) {
            while (names.hasNext() && downloads.size() < PREFETCH_COUNT) {
                ObjectName.Segment name = names.next();
                downloads.add(CompletableFuture.supplyAsync(
                        () -> SegmentCodec.readSegment(archive, name), Thread::startVirtualThread));
            }
            try {
                isReached = replaySegment(downloads.remove().join(), point);
            } catch (CompletionException e) {
                throw e.getCause() instanceof OperationException cause ? cause : e;
            }
        }
        finishBatch();
        while (store.hasStagedWrites()) {
            waitForBuild();
        }
        progress.finishPhase();
    }

    /** Returns whether the segment has an entry after {@code point}. */
    private boolean replaySegment(Iterator<ArchivedEntry> entries, RestorePoint point) {
        while (entries.hasNext()) {
            ArchivedEntry archived = entries.next();
            long index = archived.entry().index();
            if (!point.includesEntry(index, archived.readCommitTimeMicros())) {
                return true;
            }
            if (index >= applier.getCurrentIndex()) {
                applyEntry(archived);
                if (++batchEntryCount >= MAX_BATCH_ENTRY_COUNT
                        || applier.getBatch().getSizeBytes() >= BATCH_BYTES) {
                    finishBatch();
                }
            }
        }
        return false;
    }

    private void applyEntry(ArchivedEntry archived) {
        LogEntry entry = archived.entry();
        lastEpoch = entry.epoch();
        if (entry.kind() != EntryKind.DATA) {
            applier.skipEntry(entry.index());
            return;
        }
        ApplyResult result = applier.apply(entry.index(), entry.payload());
        while (result instanceof ApplyResult.Blocked) {
            waitForBuild();
            result = applier.apply(entry.index(), entry.payload());
        }
        ArchivedEntry.Outcome outcome =
                result instanceof ApplyResult.Rejected ? ArchivedEntry.Outcome.REJECTED : ArchivedEntry.Outcome.APPLIED;
        if (archived.outcome() != ArchivedEntry.Outcome.UNKNOWN && archived.outcome() != outcome) {
            throw OperationException.ofFailure(
                    "the replay differs from the group's history at index=%d: result=%s, expected %s"
                            .formatted(entry.index(), result, archived.outcome()));
        }
        // A build that has the processors alone ends sooner than one whose staged writes must be merged.
        while (store.hasStagedWrites()) {
            waitForBuild();
        }
    }

    private void finishBatch() {
        applier.writeBatch();
        progress.addProgress(batchEntryCount);
        batchEntryCount = 0;
        for (int count = tasks.size(); count > 0; count--) {
            tasks.remove().run();
        }
        RestoreContext.checkDeadline(deadline);
    }

    private void waitForBuild() {
        finishBatch();
        builds.findBlockedCutOver().ifPresent(cutOver -> {
            ShadowProgress build = cutOver.report().progress();
            if (cutOver.report().isFailed()) {
                throw OperationException.ofFailure("cannot repeat the migration that cut over at index=%d: %s"
                        .formatted(cutOver.logIndex(), build));
            }
            progress.reportWait(() ->
                    "rewrite(cut_over_index=%d, %d%%)".formatted(cutOver.logIndex(), (int) (100 * build.fraction())));
        });
        try {
            Optional.ofNullable(tasks.poll(TASK_POLL_MILLIS, TimeUnit.MILLISECONDS))
                    .ifPresent(Runnable::run);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw OperationException.ofFailure("interrupted during the replay", e);
        }
    }

    @Override
    public void close() {
        builds.close();
    }
}
