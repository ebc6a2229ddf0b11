package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Applier;
import io.quorate.store.Batch;
import io.quorate.store.CaptureHook;
import io.quorate.store.Keyspace;
import io.quorate.store.LayoutConversion;
import io.quorate.store.PendingCheck;
import io.quorate.store.ReadView;
import io.quorate.store.ReplyBarrier;
import io.quorate.store.Store;
import io.quorate.store.bulk.BulkReader;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a build that runs on the apply thread: its state, the recording of live writes, its digests and its
 * conflicts. Methods are for the apply thread unless they say otherwise.
 */
final class Capture implements CaptureHook {
    /** Bounds the time for which one check of suspects or conflicts holds up apply. */
    static final int MAX_CHECKS_PER_STEP = 1024;

    /** Bounds the checks that a confirmation of readiness makes. It covers the bulk writes between two steps. */
    static final int MAX_READY_BACKLOG = 16 * MAX_CHECKS_PER_STEP;

    private static final long MAX_REDUCTION_PROCESSOR_NANOS =
            Duration.ofSeconds(1).toNanos();

    private final BuildEnvironment environment;
    private final ShadowKeyspaces keyspaces;
    private final Applier applier;
    private final ChangeRecorder recorder;
    private final ConflictSet conflicts;
    private final DigestComparison digests;
    private final WriteVerifier verifier;
    private final OverwriteDetector overwriteDetector;
    private final String stateKey;
    private final EvaluationBudget evaluationBudget;

    /** The changes beyond the budget of their entry, and all later ones until the queue is empty. */
    private final StoredQueue<DeferredChange> deferredChanges;

    private final DrainBudget drainBudget = new DrainBudget();
    private final Consumer<Capture> deferralListener;
    private final RowEntries oldEntries;
    private final RowEntries newEntries;
    private final Map<Keyspace, BulkReader> readers = new HashMap<>();
    private final BulkReader sourceReader;
    private BuildState state;

    /** The state as of the last written batch. */
    private volatile BuildState visibleState;

    private volatile boolean verified;
    private volatile int conflictCount;
    private volatile @Nullable RuntimeException failure;
    private long changeCount;

    /** False while the ingested files can be ahead of the applied index. */
    private boolean isCurrent;

    /** Starts recording. The batch must hold no row changes. {@code deferralListener} must schedule {@link #recordDeferredChanges}. */
    Capture(
            BuildEnvironment environment,
            ShadowKeyspaces keyspaces,
            BuildState state,
            Consumer<Capture> deferralListener) {
        this.deferralListener = deferralListener;
        this.environment = environment;
        this.keyspaces = keyspaces;
        this.state = state;
        visibleState = state;
        Store store = environment.store();
        ShadowLayout layout = environment.layout();
        applier = store.getApplier();
        verifier = new WriteVerifier(layout, keyspaces, () -> this.state);
        conflicts = new ConflictSet(
                store, layout, keyspaces, verifier, environment.limits().maxConflicts());
        overwriteDetector = new OverwriteDetector(store, layout, keyspaces);
        stateKey = BuildState.getMetadataKey(layout.plan());
        digests = new DigestComparison(store, layout);
        recorder = new ChangeRecorder(layout, keyspaces, conflicts::addSuspect);
        evaluationBudget = new EvaluationBudget(layout.plan(), applier::recordProgress);
        oldEntries = new RowEntries(layout);
        newEntries = new RowEntries(layout);
        sourceReader = new BulkReader(store, keyspaces.source());
        readers.put(keyspaces.source(), sourceReader);
        Stream.concat(keyspaces.parts().stream(), keyspaces.identicalIndexes().stream())
                .distinct()
                .forEach(keyspace ->
                        readers.put(keyspace, new BulkReader(store, keyspace, verifier.createTracker(keyspace))));
        try (ReadView view = store.openLatestView()) {
            deferredChanges = new StoredQueue<>(
                    view,
                    keyspaces.conflicts(),
                    DeferredChange.QUEUE_PREFIX,
                    (_, value) -> DeferredChange.decode(value));
        }
        applier.setCaptureHook(layout.plan().source().id(), this);
        if (hasDeferredChanges()) {
            deferralListener.accept(this);
        }
    }

    /** Keeps a restart from resuming the build of {@code plan}. */
    static void deleteState(ShadowPlan plan, Batch batch) {
        Stream.of(BuildState.getMetadataKey(plan), BuildState.getDefaultMetadataKey(plan))
                .distinct()
                .forEach(stateKey -> {
                    batch.deleteLocalMetadata(stateKey);
                    batch.deleteLocalMetadata(DigestComparison.getMetadataKey(stateKey));
                });
    }

    /** Stops recording, and deletes the state, because the shadow table no longer follows the source. */
    void uninstall(Batch batch) {
        failBuild(new CancellationException("the build has ended"), batch);
        applier.setCaptureHook(environment.plan().source().id(), null);
        readers.values().forEach(BulkReader::close);
        verifier.stopTracking();
    }

    /** Thread-safe. */
    BuildState getState() {
        return visibleState;
    }

    /** Thread-safe. */
    BulkReader getReader(Keyspace keyspace) {
        return requireNonNull(readers.get(keyspace));
    }

    /** Thread-safe. */
    Collection<BulkReader> listReaders() {
        return readers.values();
    }

    /** Returns whether the shadow table is verified, and one call can confirm that it has no conflict. Thread-safe. */
    boolean isReady() {
        return verified
                && !hasDeferredChanges()
                && conflictCount == 0
                && conflicts.getQueuedCount() <= MAX_READY_BACKLOG;
    }

    /** Returns the number of queued suspects that can be checked. Thread-safe. */
    long getBacklog() {
        return listCheckableQueues().stream().mapToLong(SuspectQueue::getLength).sum();
    }

    /** Thread-safe. */
    int getConflictCount() {
        return conflictCount;
    }

    /** Thread-safe. */
    boolean isConflictSetFull() {
        return conflictCount >= environment.limits().maxConflicts();
    }

    /** Thread-safe. */
    List<SuspectQueue> listCheckableQueues() {
        return conflicts.listCheckableQueues(visibleState);
    }

    /** Thread-safe. */
    long getAddedRowCount() {
        return digests.getAddedRowCount();
    }

    /** Thread-safe. */
    boolean hasFailed() {
        return failure != null;
    }

    /** Throws the exception with which recording or a check failed, if any. Thread-safe. */
    void checkNotFailed() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    /**
     * Continues from the manifest, which can be ahead of the flushed state, and returns its unmerged results. After a
     * restart this must precede log replay, which then records the changes to those ranges again.
     */
    List<TaskResult> restoreTasks(List<TaskResult> results, CompletedWork work, Batch batch) {
        List<TaskResult> unmerged = new ArrayList<>();
        runStep(batch, () -> {
            try (ReadView view = environment.store().openLatestView()) {
                for (Part part : environment.layout().parts()) {
                    IngestCheck.checkPart(
                            part,
                            keyspaces.getKeyspace(part),
                            state.getDirectFrontier(part.number()),
                            results,
                            work.getDirectory(),
                            view);
                }
            }
            unmerged.addAll(digests.restoreTasks(results, work));
            writeState(state.includeWork(work), batch);
        });
        return unmerged;
    }

    /** Records that apply has passed the log index of every task in the manifest. */
    void markCurrent(Batch batch) {
        isCurrent = true;
        runStep(batch, () -> publishConflictCount(batch));
    }

    /** Records the changes to the range of {@code task} from now on, and returns the view that it must read. */
    ReadView startTask(Task task, Batch batch) {
        ReadView view = environment.store().openLatestView();
        runStep(batch, () -> {
            writeState(state.startTask(task), batch);
            digests.startTask(task, view.getAppliedIndex());
        });
        return view;
    }

    /** Ends the oldest open task, which the manifest must record. */
    void mergeResult(TaskResult result, Batch batch) {
        runStep(batch, () -> {
            digests.mergeResult(result);
            addSuspects(result.suspects(), batch);
            environment.layout().parts().forEach(digests::checkPart);
        });
    }

    /** {@code drainStep} completes more keys of a part in {@code batch}, and returns their frontier. Returns whether a further step is possible and required to reach {@code limit}. */
    boolean advanceDirectFrontier(int partNumber, Frontier limit, Supplier<Frontier> drainStep, Batch batch) {
        runStep(batch, () -> {
            Frontier direct = drainStep.get();
            verifier.expectDrain(partNumber, direct, environment.store());
            writeState(state.advanceDirectFrontier(partNumber, direct), batch);
        });
        return failure == null && limit.isAheadOf(state.getDirectFrontier(partNumber));
    }

    /** Returns whether every part matches the source and had no conflict at some call. The batch must be written. */
    boolean confirmVerified(Batch batch) {
        if (confirmNoConflicts(batch) && digests.isComplete()) {
            runStep(batch, () -> {
                environment.layout().parts().forEach(digests::checkPart);
                verified = true;
            });
        }
        return verified;
    }

    @Override
    public void captureChange(Batch batch, byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after) {
        changeCount++;
        if (failure != null || !state.captured().coversKey(primaryKey)) {
            return;
        }
        try {
            long logIndex = applier.getCurrentIndex();
            drainBudget.countCapturedChange(logIndex);
            if (!hasDeferredChanges() && !evaluationBudget.isExhausted(logIndex)) {
                recordChange(logIndex, primaryKey, before, after, batch);
            } else {
                deferChange(new DeferredChange(logIndex, primaryKey, before, after), batch);
            }
        } catch (RuntimeException e) {
            failBuild(e, batch);
        }
    }

    private void deferChange(DeferredChange change, Batch batch) {
        drainBudget.countAddedChange(!hasDeferredChanges());
        deferredChanges.addValue(change.encode(), batch);
        deferralListener.accept(this);
    }

    /** Thread-safe. */
    boolean hasDeferredChanges() {
        return deferredChanges.getLength() > 0 && failure == null;
    }

    /** Records the oldest deferred changes for a bounded time. The batch must be written. */
    void recordDeferredChanges(Batch batch) {
        drainBudget.startStep();
        runStep(batch, () -> {
            try (ReadView view = environment.store().openLatestView()) {
                do {
                    DeferredChange change = deferredChanges.listOldest(view, 1).getFirst();
                    recordChange(change.logIndex(), change.primaryKey(), change.before(), change.after(), batch);
                    deferredChanges.removeBefore(deferredChanges.getHeadPosition() + 1, batch);
                    drainBudget.countRecordedChange();
                } while (hasDeferredChanges() && drainBudget.canContinueStep(batch.getSizeBytes()));
            }
            drainBudget.finishStep();
        });
        if (!hasDeferredChanges()) {
            drainBudget.startPause();
            batch.runAfterWrite(environment.changeListener());
        }
    }

    private void recordChange(
            long logIndex, byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after, Batch batch) {
        RowEntries removed = convertImage(logIndex, -1, primaryKey, before, oldEntries);
        RowEntries added = convertImage(logIndex, 1, primaryKey, after, newEntries);
        if (after != null && added == null) {
            conflicts.addSuspect(Suspect.forUnfitRow(primaryKey), batch);
        }
        overwriteDetector.checkChange(state, primaryKey, removed, added);
        recorder.recordChange(state, removed, added, batch);
        verifier.expectChange(removed, added);
        oldEntries.releaseRow();
        newEntries.releaseRow();
        verifier.checkWrites();
    }

    @Override
    public void finishBatch(Batch batch) {
        overwriteDetector.finishBatch();
        runStep(batch, verifier::checkWrites);
        if (failure != null) {
            return;
        }
        // The digests come from the same row images as the recorded changes, so only the store's count shows a missed
        // one.
        if (changeCount == sourceReader.getChangeCount()) {
            digests.writeChanges(batch);
        } else {
            failBuild(
                    new IllegalStateException("capture missed a write: change_count=%d, expected %d"
                            .formatted(changeCount, sourceReader.getChangeCount())),
                    batch);
        }
    }

    @Override
    public long reserveReplyDelay() {
        return failure == null ? evaluationBudget.reserveReplyDelay() : 0;
    }

    @Override
    public @Nullable ReplyBarrier createReplyBarrier(int commitChangeCount) {
        // The first change of an entry never starts the queue.
        boolean mayBeDeferred = hasDeferredChanges() || (commitChangeCount > 1 && evaluationBudget.isEnabled());
        return mayBeDeferred ? () -> drainBudget.awaitRelease(commitChangeCount) : null;
    }

    @Override
    public @Nullable TableDefinition getCompleteTarget() {
        return isReady() ? environment.plan().target() : null;
    }

    @Override
    public @Nullable LayoutConversion findCheapConversion() {
        ShadowPlan plan = environment.plan();
        return RowExpressions.ofChange(plan.source(), plan.target(), plan.conversionVersion())
                        .isEmpty()
                ? new LayoutConversion(plan.source(), plan.target(), plan::createConverter)
                : null;
    }

    @Override
    public @Nullable PendingCheck createPendingCheck() {
        return conflicts.isEmpty() ? null : conflicts.createPendingCheck();
    }

    /** Returns whether the shadow table is verified, and has no suspect left. */
    boolean isComplete() {
        return verified && !hasDeferredChanges() && conflicts.isEmpty();
    }

    void addSuspects(List<Suspect> suspects, Batch batch) {
        suspects.forEach(suspect -> conflicts.addSuspect(suspect, batch));
    }

    /** Returns true only if no suspect holds at the applied index. The batch must be written, and is afterwards. */
    boolean confirmNoConflicts(Batch batch) {
        if (conflictCount == 0 && conflicts.getQueuedCount() <= MAX_READY_BACKLOG) {
            checkSuspectsWhile(() -> getBacklog() > 0, batch);
        }
        return conflicts.isEmpty();
    }

    /** Checks suspects for a bounded time, until at most {@code maxBacklog} remain or one is a conflict. The batch must be written. */
    void reduceBacklog(long maxBacklog, Batch batch) {
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long endNanos = clock.getCurrentThreadCpuTime() + MAX_REDUCTION_PROCESSOR_NANOS;
        checkSuspectsWhile(() -> getBacklog() > maxBacklog && clock.getCurrentThreadCpuTime() < endNanos, batch);
    }

    private void checkSuspectsWhile(BooleanSupplier condition, Batch batch) {
        while (canCheckSuspects() && failure == null && conflictCount == 0 && condition.getAsBoolean()) {
            checkOldestSuspects(batch);
            applier.recordProgress();
        }
    }

    /** The batch must be written, and is afterwards. */
    void checkOldestSuspects(Batch batch) {
        for (SuspectQueue queue : listCheckableQueues()) {
            List<SuspectQueue.Element> elements = new ArrayList<>();
            runCheck(batch, () -> {
                try (ReadView view = environment.store().openLatestView()) {
                    elements.addAll(queue.listOldest(view, MAX_CHECKS_PER_STEP));
                }
            });
            if (!elements.isEmpty()) {
                checkQueued(queue, elements, elements.getLast().position() + 1, batch);
                applier.writeBatch();
            }
        }
    }

    /** See {@link ConflictSet#checkQueued}. */
    void checkQueued(SuspectQueue queue, List<SuspectQueue.Element> elements, long endPosition, Batch batch) {
        runCheck(batch, () -> conflicts.checkQueued(queue, elements, endPosition, state, batch));
    }

    /** See {@link ConflictSet#recheckConflicts}. */
    List<Conflict> recheckConflicts(int checkLimit, int resultLimit, Batch batch) {
        List<Conflict> found = new ArrayList<>();
        runCheck(batch, () -> found.addAll(conflicts.recheckConflicts(checkLimit, resultLimit, state, batch)));
        return found;
    }

    /** Returns the entries of {@code image} after adding them to the digests, or null if it is absent or does not fit. */
    private @Nullable RowEntries convertImage(
            long logIndex, int sign, byte[] primaryKey, byte @Nullable [] image, RowEntries entries) {
        if (image == null) {
            return null;
        }
        evaluationBudget.startImage(logIndex, image.length);
        boolean fits = entries.convertRow(primaryKey, image) == null;
        evaluationBudget.finishImage();
        if (!fits) {
            return null;
        }
        digests.recordImage(sign, primaryKey, entries, logIndex);
        return entries;
    }

    private boolean canCheckSuspects() {
        return isCurrent && !hasDeferredChanges();
    }

    private void runCheck(Batch batch, Runnable check) {
        if (canCheckSuspects()) {
            runStep(batch, () -> {
                check.run();
                publishConflictCount(batch);
            });
        }
    }

    /** Runs {@code step} unless the build has failed. An exception fails the build, because it must not stop apply. */
    private void runStep(Batch batch, Runnable step) {
        if (failure == null) {
            try {
                step.run();
            } catch (RuntimeException e) {
                failBuild(e, batch);
            }
        }
    }

    private void failBuild(RuntimeException cause, Batch batch) {
        failure = cause;
        verified = false;
        drainBudget.releaseReplies();
        deleteState(environment.plan(), batch);
    }

    private void writeState(BuildState nextState, Batch batch) {
        batch.putLocalMetadata(stateKey, nextState.encode());
        state = nextState;
        batch.runAfterWrite(() -> visibleState = nextState);
    }

    private void publishConflictCount(Batch batch) {
        int previousCount = conflictCount;
        conflictCount = conflicts.getConfirmedCount();
        if ((previousCount == 0) != (conflictCount == 0)) {
            batch.runAfterWrite(environment.changeListener());
        }
    }
}
