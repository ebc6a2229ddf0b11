package io.quorate.migration.shadow;

import static io.quorate.migration.shadow.DeltaFormat.KEY_PREFIX_BYTES;
import static io.quorate.migration.shadow.DeltaFormat.VALUE_PREFIX_BYTES;

import io.quorate.migration.shadow.BuildState.Stage;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.EntryCursor;
import io.quorate.migration.sort.KeyRange;
import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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

    CatchUp(BuildContext context) {
        this.context = context;
        environment = context.environment();
        capture = context.capture();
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
                EntryCursor delta = new KeyspaceCursor(
                        KeyspaceView.of(view, context.keyspaces().laterDelta()), DeltaFormat.getRange(generation))) {
            while (remainingEntries >= 0 && delta.advance()) {
                remainingEntries--;
            }
        }
        return remainingEntries >= 0;
    }

    private void mergeSealedGeneration(BuildState state) throws IOException {
        Keyspace sealed = context.keyspaces().getDelta(state.generation() - 1);
        if (state.generation() == 1) {
            // Sorts the largest generation, and keeps a restart from sealing and merging it again.
            environment.store().flush();
        }
        String prefix = "delta-" + state.stepId() + "-";
        List<List<CompletableFuture<List<Path>>>> jobsByPart = new ArrayList<>();
        for (Part part : context.layout().parts()) {
            String name = prefix + part.number();
            List<KeyRange> ranges =
                    context.planRanges(name, sealed, DeltaFormat.getRange(state.generation() - 1, part.number()));
            jobsByPart.add(context.workers()
                    .submitAll(ranges, (number, range) -> exportRange(name + "-" + number, sealed, range)));
        }
        for (Part part : context.layout().parts()) {
            List<Path> files = context.workers().awaitAll(jobsByPart.get(part.number())).stream()
                    .flatMap(List::stream)
                    .toList();
            context.ingestFiles(prefix + part.number(), part, files);
        }
    }

    private List<Path> exportRange(String name, Keyspace sealed, KeyRange range) throws IOException {
        return context.readFilePaths(context.tasks().runTask(name, (meter, result) -> {
            try (ReadView view = context.openReadView();
                    EntryCursor delta = KeyspaceView.of(view, sealed).openCursor(range);
                    TableFileWriter writer = context.createFileWriter(name)) {
                while (delta.advance()) {
                    int keyLength = delta.getKeyLength() - KEY_PREFIX_BYTES;
                    if (DeltaFormat.isTombstone(delta)) {
                        writer.addTombstone(delta.getArray(), KEY_PREFIX_BYTES, keyLength);
                    } else {
                        writer.addEntry(
                                delta.getArray(),
                                KEY_PREFIX_BYTES,
                                keyLength,
                                delta.getKeyLength() + VALUE_PREFIX_BYTES,
                                delta.getValueLength() - VALUE_PREFIX_BYTES);
                    }
                    meter.recordEntry(delta.getValueLength());
                }
                writer.finish(result);
            }
        }));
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
        try (ReadView view = context.openReadView();
                EntryCursor delta = new KeyspaceCursor(
                        KeyspaceView.of(
                                view,
                                context.keyspaces().getDelta(capture.getState().generation())),
                        range)) {
            while (delta.advance()) {
                if (batch.getSizeBytes() >= DRAIN_STEP_BYTES) {
                    return Optional.of(new KeyRange(delta.copyKey(), range.end()));
                }
                byte[] array = delta.getArray();
                int keyLength = delta.getKeyLength() - KEY_PREFIX_BYTES;
                if (DeltaFormat.isTombstone(delta)) {
                    batch.delete(target, array, KEY_PREFIX_BYTES, keyLength);
                } else {
                    batch.put(
                            target,
                            array,
                            KEY_PREFIX_BYTES,
                            keyLength,
                            array,
                            delta.getKeyLength() + VALUE_PREFIX_BYTES,
                            delta.getValueLength() - VALUE_PREFIX_BYTES);
                }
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
