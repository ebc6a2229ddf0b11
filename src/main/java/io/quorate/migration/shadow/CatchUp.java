package io.quorate.migration.shadow;

import io.quorate.migration.shadow.BuildState.Stage;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.StoreException;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.ChangeSink;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the delta to the backfilled shadow table, and switches capture to direct writes.
 *
 * <p>Each round seals a generation of the delta and ingests it as table files, while the next generation receives the
 * live writes. The apply thread copies the last, small generation itself, between its batches.
 */
final class CatchUp {
    private static final int DRAIN_STEP_BYTES = 32 << 10;

    private final BuildContext context;
    private final BuildEnvironment environment;
    private final Capture capture;
    private final Supplier<CompletableFuture<?>> flushStarter;
    private @Nullable CompletableFuture<?> firstGenerationFlush;

    CatchUp(BuildContext context, Supplier<CompletableFuture<?>> flushStarter) {
        this.flushStarter = flushStarter;
        this.context = context;
        environment = context.environment();
        capture = context.capture();
    }

    /** Seals generation 0 if it is large, so that its flush, which sorts it, overlaps with the caller's next work. */
    void sealFirstGeneration() throws IOException {
        BuildState state = capture.getState();
        if (state.stage() == Stage.DELTA && state.generation() == 0 && !canDrainGeneration(0)) {
            writeState(state.sealGeneration());
            firstGenerationFlush = flushStarter.get();
        }
    }

    void applyDelta() throws IOException {
        if (capture.getState().stage() == Stage.DELTA) {
            mergeGenerations();
            writeState(capture.getState().enterStage(Stage.DRAINING));
        }
        if (capture.getState().stage() == Stage.DRAINING) {
            drainLastGeneration();
            writeState(capture.getState().enterStage(Stage.REPAIRING));
        }
        if (capture.getState().stage() == Stage.REPAIRING) {
            if (context.layout().hasKeyOwners()) {
                new CollisionRepair(context).repairVacatedKeys();
            }
            writeState(capture.getState().enterStage(Stage.DIRECT));
        }
    }

    private void mergeGenerations() throws IOException {
        if (capture.getState().generation() > 0) {
            mergeSealedGeneration(capture.getState());
        }
        while (!canDrainGeneration(capture.getState().generation())) {
            writeState(capture.getState().sealGeneration());
            mergeSealedGeneration(capture.getState());
        }
    }

    /** The limit doubles with each round, so the rounds end even if they do not shrink. */
    private boolean canDrainGeneration(int generation) throws IOException {
        if (generation == 0) {
            // Each step of a drain would sort this generation's memtable again.
            return context.keyspaces().firstDelta().estimateKeyCount()
                    <= context.limits().maxDrainEntries() / 8;
        }
        long remainingEntries = context.limits().maxDrainEntries() << generation;
        try (ReadView view = context.openReadView();
                EntryCursor delta = KeyspaceView.of(view, context.keyspaces().laterDelta())
                        .openCursor(DeltaFormat.getRange(generation))) {
            while (remainingEntries >= 0 && delta.advance()) {
                remainingEntries--;
            }
        }
        return remainingEntries >= 0;
    }

    private void mergeSealedGeneration(BuildState state) throws IOException {
        Keyspace sealed = context.keyspaces().getDelta(state.generation() - 1);
        BulkReader reader = new BulkReader(
                environment.store(),
                sealed,
                state.generation() == 1 ? flushFirstGeneration() : new CompletableFuture<>());
        String prefix = "delta-" + state.stepId() + "-";
        List<List<CompletableFuture<List<Path>>>> jobsByPart = new ArrayList<>();
        for (Part part : context.layout().parts()) {
            String name = prefix + part.number();
            List<KeyRange> ranges =
                    context.planRanges(name, sealed, DeltaFormat.getRange(state.generation() - 1, part.number()));
            jobsByPart.add(context.workers()
                    .submitAll(
                            ranges,
                            (number, range) ->
                                    context.copyRange(name + "-" + number, reader, range, DeltaFormat::copyChange)));
        }
        for (Part part : context.layout().parts()) {
            context.ingestFiles(
                    prefix + part.number(), part, context.workers().awaitConcatenation(jobsByPart.get(part.number())));
        }
    }

    /** Also keeps a restart from sealing and merging the largest generation again. Later ones are read from memory. */
    private Future<?> flushFirstGeneration() {
        CompletableFuture<?> flush = Objects.requireNonNullElseGet(firstGenerationFlush, flushStarter);
        flush.join();
        return flush;
    }

    /** A direct write removes its key from the delta, so repeating the drain after a restart is harmless. */
    private void drainLastGeneration() {
        for (Part part : context.layout().parts()) {
            Optional<KeyRange> remainder =
                    Optional.of(DeltaFormat.getRange(capture.getState().generation(), part.number()));
            while (remainder.isPresent()) {
                KeyRange range = remainder.get();
                remainder = environment.callOnApplyThread(
                        batch -> drainEntries(context.keyspaces().getKeyspace(part), range, batch));
            }
        }
    }

    /** Copies the first entries of {@code range} into {@code batch}, and returns the rest of the range. */
    private Optional<KeyRange> drainEntries(Keyspace target, KeyRange range, Batch batch) {
        ChangeSink sink = new ChangeSink.OfBatch(batch, target);
        Keyspace deltaKeyspace = context.keyspaces().getDelta(capture.getState().generation());
        try (ReadView view = context.openReadView();
                EntryCursor delta = KeyspaceView.of(view, deltaKeyspace).openCursor(range)) {
            while (delta.advance()) {
                if (batch.getSizeBytes() >= DRAIN_STEP_BYTES) {
                    return Optional.of(new KeyRange(delta.copyKey(), range.end()));
                }
                DeltaFormat.copyChange(delta, sink);
            }
            return Optional.empty();
        } catch (IOException e) {
            throw new StoreException("cannot drain the delta into " + target, e);
        }
    }

    private void writeState(BuildState state) {
        environment.runOnApplyThread(batch -> capture.writeState(state, batch));
    }
}
