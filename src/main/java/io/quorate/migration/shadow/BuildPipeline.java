package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.migration.shadow.BuildState.Stage;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.platform.Directories;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.VerificationView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Takes one attempt through its phases on the calling thread. After a restart, each phase skips its completed tasks.
 */
final class BuildPipeline implements AutoCloseable {
    private static final long CONFLICT_POLL_NANOS = MILLISECONDS.toNanos(20);
    private static final String VERIFICATION_PREFIX = "verify-";
    private static final int CONFLICTS_PER_CHECK = 50;

    /** A drop stalls apply briefly, so it waits until a prompt cut-over is unlikely. */
    private static final long DELTA_RETENTION_NANOS = MILLISECONDS.toNanos(5000);

    private final BuildContext context;
    private final BuildEnvironment environment;
    private final Capture capture;

    private final ExecutorService flushExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("backfill-flush").daemon().factory());
    private boolean isDeltaDropped;

    BuildPipeline(BuildContext context) {
        this.context = context;
        environment = context.environment();
        capture = context.capture();
    }

    /** Builds the shadow table and keeps it ready. Ends only with an exception, on cancellation or failure. */
    void run() throws IOException {
        // Until the start of capture is durable, a crash discards the work.
        Future<?> captureFlush = startFlush();
        List<Backfill.Segment> segments = new Backfill(context, captureFlush).scanTable();
        context.progress().startPhase(Phase.MERGE);
        CatchUp catchUp = new CatchUp(context, this::startFlush);
        catchUp.sealFirstGeneration();
        new PartLoader(context, captureFlush).loadParts(segments);
        context.progress().startPhase(Phase.CATCH_UP);
        context.tasks().awaitReplay();
        catchUp.applyDelta();
        while (true) {
            waitUntilVerificationIsDue();
            context.progress().startPhase(Phase.VERIFY);
            verifyShadowTable();

            context.progress().startPhase(Phase.READY);
        }
    }

    @Override
    public void close() {

        flushExecutor.close();
    }

    private void verifyShadowTable() throws IOException {
        // Read on the apply thread, so that the flush and the view are certain to include this state.
        BuildState state = environment.callOnApplyThread(_ -> capture.getState());
        String name = VERIFICATION_PREFIX + state.stepId();
        Path checkpoint = context.tasks().getDirectory().resolve("checkpoint");
        if (!context.tasks().isCompleted(name) && compareTables(name, checkpoint)) {
            context.tasks().runStep(name, _ -> {});
        }
        boolean hasPassed = context.tasks().isCompleted(name);
        environment.runOnApplyThread(batch -> {
            if (hasPassed) {
                capture.markVerified(state, batch);
            } else {
                capture.writeState(state.enterStage(Stage.DIRECT), batch);
            }
        });
        if (hasPassed) {
            Directories.deleteRecursively(checkpoint);
        } else {
            deleteSupersededCheckpoint(checkpoint);
        }
    }

    private void deleteSupersededCheckpoint(Path checkpoint) {
        // A restart must not return to the state that uses the checkpoint.
        environment.store().flush();
        Directories.deleteRecursively(checkpoint);
    }

    /** Also makes the current state durable, because readiness must survive a crash. */
    private boolean compareTables(String name, Path checkpoint) throws IOException {
        ShadowKeyspaces keyspaces = context.keyspaces();
        // A restart discards the work on a snapshot, so every later verification uses a checkpoint and can resume.
        boolean isFirstVerification =
                context.tasks().listResults(VERIFICATION_PREFIX).isEmpty();
        if (isFirstVerification
                && keyspaces.source().estimateBytes() <= context.limits().maxSnapshotVerificationBytes()) {
            CompletableFuture<Long> flush = startFlush();
            ReadView readView = context.openReadView();
            try (VerificationView view = new VerificationView.OfSnapshot(readView);
                    Verification verification =
                            new Verification(context, view, VERIFICATION_PREFIX + UUID.randomUUID())) {
                boolean hasPassed = verification.compareTables();
                flush.join();
                return hasPassed;
            }
        }
        context.tasks().runStep(name + "-checkpoint", _ -> {
            if (Files.exists(checkpoint)) {
                deleteSupersededCheckpoint(checkpoint);
            }
            environment.store().createCheckpoint(checkpoint);
        });
        List<Keyspace> verified = Stream.concat(
                        Stream.of(keyspaces.source(), keyspaces.conflicts()), keyspaces.parts().stream())
                .toList();
        try (VerificationView view = new VerificationView.OfCheckpoint(checkpoint, verified);
                Verification verification = new Verification(context, view, name)) {
            return verification.compareTables();
        }
    }

    /** Removes resolved conflicts until there are none and the shadow table is not verified. */
    private void waitUntilVerificationIsDue() {
        environment.runOnApplyThread(batch -> capture.checkConflicts(0, 0, batch));
        if (capture.getConflictCount() > 0) {
            context.progress().startPhase(Phase.READY);
        }
        long startNanos = System.nanoTime();
        while (capture.isVerified() || capture.getConflictCount() > 0) {
            capture.checkNotFailed();
            if (!isDeltaDropped && capture.isVerified() && System.nanoTime() - startNanos > DELTA_RETENTION_NANOS) {
                context.keyspaces().firstDelta().drop();
                context.keyspaces().laterDelta().drop();
                isDeltaDropped = true;
            }
            int previousCount = capture.getConflictCount();
            if (previousCount > 0) {
                environment.runOnApplyThread(
                        batch -> capture.checkConflicts(CONFLICTS_PER_CHECK, CONFLICTS_PER_CHECK, batch));
            }
            environment.throttle().sleep(capture.getConflictCount() < previousCount ? 0 : CONFLICT_POLL_NANOS);
        }
        capture.checkNotFailed();
    }

    private CompletableFuture<Long> startFlush() {
        return CompletableFuture.supplyAsync(environment.store()::flush, flushExecutor);
    }
}
