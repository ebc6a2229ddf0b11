package io.quorate.migration.shadow;

import io.quorate.migration.shadow.BuildState.Stage;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Batch;
import io.quorate.store.CaptureHook;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a build that runs on the apply thread: its state, the recording of live writes, and its conflicts.
 * Methods are for the apply thread unless they say otherwise.
 */
final class Capture implements CaptureHook {
    private final BuildEnvironment environment;
    private final ChangeRecorder recorder;
    private final ConflictSet conflicts;
    private volatile BuildState state;
    /** The state in which verification passed. The build is verified while this equals {@code state}. */
    private volatile @Nullable BuildState verifiedState;

    private volatile int conflictCount;
    private volatile @Nullable RuntimeException failure;
    private boolean isCheckScheduled;
    private boolean isInstalled;

    Capture(BuildEnvironment environment, ShadowKeyspaces keyspaces, BuildState state) {
        this.environment = environment;
        this.state = state;
        conflicts = new ConflictSet(
                environment.store(),
                environment.layout(),
                keyspaces,
                environment.limits().maxConflicts());
        recorder = new ChangeRecorder(environment.layout(), keyspaces, this::addSuspect);
    }

    void install() {
        isInstalled = true;
        environment
                .store()
                .getApplier()
                .setCaptureHook(environment.plan().source().id(), this);
    }

    /** Stops recording, and deletes the state, because the shadow table no longer follows the source. */
    void uninstall(Batch batch) {
        isInstalled = false;
        verifiedState = null;
        environment
                .store()
                .getApplier()
                .setCaptureHook(environment.plan().source().id(), null);
        batch.deleteLocalMetadata(BuildState.getMetadataKey(environment.plan()));
    }

    /** Thread-safe. */
    BuildState getState() {
        return state;
    }

    /** Thread-safe. */
    boolean isVerified() {
        return failure == null && state.equals(verifiedState);
    }

    /** Thread-safe. */
    int getConflictCount() {
        return conflictCount;
    }

    /** Throws the exception with which a conflict check failed, if any. Thread-safe. */
    void checkNotFailed() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    void writeState(BuildState nextState, Batch batch) {
        if (failure == null) {
            batch.putLocalMetadata(BuildState.getMetadataKey(environment.plan()), nextState.encode());
        }
        state = nextState;
    }

    void markVerified(BuildState stateAtVerification, Batch batch) {
        checkConflicts(0, 0, batch);
        verifiedState = stateAtVerification;
    }

    @Override
    public void captureChange(Batch batch, byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after) {
        if (failure != null) {
            return;
        }
        try {
            recorder.recordChange(state, batch, primaryKey, before, after);
        } catch (RuntimeException e) {
            failBuild(e, batch);
        }
    }

    /** A failure must not stop apply. It deletes the state, so that a restart does not resume the build. */
    private void failBuild(RuntimeException cause, Batch batch) {
        failure = cause;
        batch.deleteLocalMetadata(BuildState.getMetadataKey(environment.plan()));
    }

    @Override
    public @Nullable TableDefinition getCompleteTarget() {
        return isVerified() && conflicts.isEmpty() ? environment.plan().target() : null;
    }

    void addSuspect(Suspect suspect, Batch batch) {
        conflicts.addSuspect(suspect, batch);
        if (!isCheckScheduled && (state.stage().isDeltaApplied() || suspect.kind() == Suspect.Kind.UNFIT)) {
            isCheckScheduled = true;
            var _ = environment.submitToApplyThread(taskBatch -> {
                isCheckScheduled = false;
                return checkConflicts(0, 0, taskBatch);
            });
        }
    }

    /**
     * Checks every new suspect and up to {@code recheckLimit} conflicts, and returns up to {@code resultLimit} that
     * hold. The batch must hold no row changes.
     */
    List<Conflict> checkConflicts(int recheckLimit, int resultLimit, Batch batch) {
        if (!isInstalled || failure != null) {
            return List.of();
        }
        List<Conflict> found;
        try {
            conflicts.checkNewSuspects(state.stage().isDeltaApplied(), batch);
            found = conflicts.recheckConflicts(recheckLimit, resultLimit, batch);
        } catch (RuntimeException e) {
            failBuild(e, batch);
            return List.of();
        }
        if (conflicts.pollOverflow() && state.stage() == Stage.DIRECT) {
            // Only another verification can find the dropped conflicts.
            writeState(state.enterStage(Stage.DIRECT), batch);
        }
        int previousCount = conflictCount;
        conflictCount = conflicts.getConfirmedCount();
        if ((previousCount == 0) != (conflictCount == 0)) {
            batch.runAfterWrite(environment.changeListener());
        }
        return found;
    }
}
